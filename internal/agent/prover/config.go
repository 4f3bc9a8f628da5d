package prover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/agent/proposer"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Config is the prover's configuration file.
type Config struct {
	proposer.Config
	DataDir       config.Path      `toml:"data_dir" comment:"Directory of the finished receipts. Losing it costs only the time to compute them again."`
	RewardAddress protocol.Address `toml:"reward_address" comment:"Recipient of the prover's share of forfeited bonds. Its key need not be on this host."`
	Executors     []string         `toml:"executors" comment:"host:port of every executor."`
	JobTimeout    config.Duration  `toml:"job_timeout" comment:"How long one job may take, including its wait for a slot that another prover uses."`
	Validity      bool             `toml:"validity" comment:"Prove every epoch, so that it resolves before its window ends. This costs one proof per segment of every epoch."`
	TLS           pki.Files        `toml:"tls" comment:"Certificate with the role prover, for the executors."`
}

// DefaultConfig returns the values of the fields that a file omits.
//
// Validity gains finality after ceil(S / C) proving times instead of one window. It is off because it keeps the
// executors busy without any dispute. Turn it on if they prove an epoch faster than the rollup produces one.
// See journal/prover-schedule.md.
func DefaultConfig() Config {
	return Config{JobTimeout: config.Duration(10 * time.Minute)}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	err := errors.Join(
		c.Config.Validate(),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckRequired("reward_address", c.RewardAddress),
		config.CheckRequired("executors", len(c.Executors)),
		config.CheckRange("job_timeout", c.JobTimeout, config.Duration(time.Second), config.Duration(24*time.Hour)),
		c.TLS.Validate("tls"),
	)
	for index, address := range c.Executors {
		err = errors.Join(err, config.CheckAddress("executors", address))
		if slices.Contains(c.Executors[:index], address) {
			err = errors.Join(err, fmt.Errorf("executors lists %q twice", address))
		}
	}
	return err
}
