package executor

import (
	"errors"
	"strings"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
)

const (
	maxSlots     = 1024
	maxProofCost = config.Duration(24 * time.Hour)
)

// Config is the configuration file of an executor.
type Config struct {
	service.Settings
	Genesis   config.Path     `toml:"genesis" comment:"Genesis file of the deployment."`
	Listen    string          `toml:"listen" comment:"host:port that provers call, with mutual TLS."`
	RollupURL string          `toml:"rollup_url" comment:"HTTP URL of a rollup node. It need not be trusted: its data is verified."`
	Slots     int             `toml:"slots" comment:"Proofs computed at once. Each uses one core."`
	ProofCost config.Duration `toml:"proof_cost" comment:"CPU time of one proof, re-execution included."`
	Key       keys.File       `toml:"key" comment:"Key that signs receipts. The genesis lists its address."`
	TLS       pki.Files       `toml:"tls" comment:"Certificate with the executor role."`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config {
	return Config{Listen: "127.0.0.1:9600", Slots: 1, ProofCost: config.Duration(20 * time.Second)}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	var schemeErr error
	if strings.HasPrefix(strings.ToLower(c.RollupURL), "ws") {
		schemeErr = errors.New("rollup_url is a WebSocket URL, expected http or https")
	}
	return errors.Join(
		schemeErr,
		config.CheckRequired("genesis", c.Genesis),
		config.CheckAddress("listen", c.Listen),
		config.CheckURLs("rollup_url", c.RollupURL),
		config.CheckRange("slots", c.Slots, 1, maxSlots),
		config.CheckRange("proof_cost", c.ProofCost, 0, maxProofCost),
		c.Key.Validate("key"),
		c.TLS.Validate("tls"),
	)
}
