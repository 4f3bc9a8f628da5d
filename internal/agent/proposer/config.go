package proposer

import (
	"errors"

	"arbiter/internal/agent"
	"arbiter/internal/platform/keys"
)

// Config is the proposer's configuration file. The prover's embeds it.
type Config struct {
	agent.Config
	Key keys.File `toml:"key" comment:"Key of the bonded identity. Use it for no other proposals."`
}

// DefaultConfig returns the values of the fields that a file omits.
func DefaultConfig() Config { return Config{} }

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error { return errors.Join(c.Config.Validate(), c.Key.Validate("key")) }
