// Package agent is what the proposer, the prover and the monitor share: their connections, and the correct chain
// according to their own rollup nodes.
package agent

import (
	"errors"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Config is embedded in the Config of every agent.
type Config struct {
	Genesis config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	connect.Endpoints
	Signers []protocol.Address `toml:"signers,omitempty" comment:"Address of each voter. If absent, a majority of arbiter_urls must serve a certificate."`

	RollupURL  string   `toml:"rollup_url" comment:"RPC URL of a rollup node that computes the roots."`
	RollupURLs []string `toml:"rollup_urls" comment:"Further rollup nodes. A majority of all listed nodes must agree."`
	service.Settings
}

// GetRollupURLs returns rollup_url and rollup_urls as one list without duplicates.
func (c *Config) GetRollupURLs() []string {
	return opstack.RemoveDuplicateURLs(config.JoinURLs(c.RollupURL, c.RollupURLs))
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	return errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		c.Endpoints.Validate(),
		config.CheckURLs("rollup_urls or rollup_url", c.GetRollupURLs()...),
	)
}
