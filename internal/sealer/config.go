package sealer

import (
	"errors"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
)

// Config is the configuration file of `arbiter sealer`.
type Config struct {
	Genesis config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	connect.Endpoints
	RollupURLs   []string        `toml:"rollup_urls" comment:"The chain's rollup nodes, such as op-node. An epoch is sealed once a majority of them has finalized it."`
	PollInterval config.Duration `toml:"poll_interval" comment:"Time between reads of the finalized heads."`
	service.Settings
	Key keys.File `toml:"key" comment:"Key of the arbiter's sequencer role. After a governed change, the sealer uses the matching keystore in the same directory."`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config { return Config{PollInterval: config.Duration(250 * time.Millisecond)} }

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	const minInterval, maxInterval = config.Duration(10 * time.Millisecond), config.Duration(time.Hour)
	return errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		c.Endpoints.Validate(),
		config.CheckURLs("rollup_urls", c.RollupURLs...),
		config.CheckRange("poll_interval", c.PollInterval, minInterval, maxInterval),
		c.Key.Validate("key"),
	)
}
