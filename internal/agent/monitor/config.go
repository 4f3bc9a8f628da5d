package monitor

import (
	"errors"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// Config is the monitor's configuration file.
type Config struct {
	agent.Config
	l1.Location
	DataDir        config.Path     `toml:"data_dir" comment:"Directory of the alerts that outlast a restart."`
	Interval       config.Duration `toml:"interval" comment:"Time between two runs of each check."`
	MaxExcessDelay config.Duration `toml:"max_excess_delay" comment:"Time past the window that counts as a stall."`
	Key            keys.File       `toml:"key" comment:"Pauses the bridge. The parameter monitors must list its address."`
}

// DefaultConfig returns the values of the fields that a file omits.
func DefaultConfig() Config {
	return Config{
		DataDir: "data", Interval: config.Duration(time.Second), MaxExcessDelay: config.Duration(5 * time.Minute),
	}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	var keyError error
	if c.Key != (keys.File{}) {
		keyError = c.Key.Validate("key")
	}
	return errors.Join(
		c.Config.Validate(),
		keyError,
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckRange("interval", c.Interval, config.Duration(10*time.Millisecond), config.Duration(time.Hour)),
		config.CheckRange("max_excess_delay", c.MaxExcessDelay, 0, config.Duration(protocol.MaxWindow)),
	)
}
