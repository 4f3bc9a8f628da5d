package dashboard

import (
	"crypto/tls"
	"errors"

	"arbiter/internal/platform/config"
)

// Config is the [dashboard] table of a replica's configuration file. Every key is optional.
type Config struct {
	ReplicaURLs []string `toml:"replica_urls" comment:"Dashboards that the page links to when this replica fails."`
	BridgeURLs  []string `toml:"bridge_urls" comment:"Bridges in which the page looks up holds and releases."`
	RollupURLs  []string `toml:"rollup_urls" comment:"Rollup nodes in which the page looks up transactions."`
	// RollupTLS verifies those nodes. The replica sets it.
	RollupTLS *tls.Config `toml:"-"`
}

// Validate returns an error that names each invalid field.
func (c Config) Validate() error {
	return errors.Join(
		checkOptionalURLs("dashboard.replica_urls", c.ReplicaURLs),
		checkOptionalURLs("dashboard.bridge_urls", c.BridgeURLs),
		checkOptionalURLs("dashboard.rollup_urls", c.RollupURLs),
	)
}

func checkOptionalURLs(key string, urls []string) error {
	if len(urls) == 0 {
		return nil
	}
	return config.CheckURLs(key, urls...)
}
