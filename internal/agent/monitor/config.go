package monitor

import (
	"errors"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Config is the monitor's configuration file.
type Config struct {
	agent.Config
	Interval       config.Duration `toml:"interval" comment:"Time between two runs of each check."`
	MaxExcessDelay config.Duration `toml:"max_excess_delay" comment:"How long after its seal and one window an epoch may be unresolved before it counts as stalled."`
}

// DefaultConfig returns the values of the fields that a file omits.
func DefaultConfig() Config {
	return Config{Interval: config.Duration(time.Second), MaxExcessDelay: config.Duration(5 * time.Minute)}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	return errors.Join(
		c.Config.Validate(),
		config.CheckRange("interval", c.Interval, config.Duration(10*time.Millisecond), config.Duration(time.Hour)),
		config.CheckRange("max_excess_delay", c.MaxExcessDelay, 0, config.Duration(protocol.MaxWindow)),
	)
}
