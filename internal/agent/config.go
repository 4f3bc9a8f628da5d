// Package agent is what the proposer, the prover and the monitor share: their connections, and the correct chain
// according to their own rollup node.
package agent

import (
	"errors"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
)

// Config is embedded in the Config of every agent.
type Config struct {
	Genesis     config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	ArbiterURLs []string    `toml:"arbiter_urls" comment:"RPC URL of every replica, nearest first."`
	ArbiterCA   config.Path `toml:"arbiter_ca" comment:"CA certificate for https in arbiter_urls. An empty value selects the system's root certificates."`
	RollupURL   string      `toml:"rollup_url" comment:"RPC URL of a rollup node that you trust. It decides which roots are correct."`
	service.Settings
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	return errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		config.CheckURLs("arbiter_urls", c.ArbiterURLs...),
		config.CheckURLs("rollup_url", c.RollupURL),
	)
}
