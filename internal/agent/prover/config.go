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

	DataDir config.Path `toml:"data_dir" comment:"Directory of the finished receipts. Lost ones are computed again."`

	RewardAddress protocol.Address `toml:"reward_address" comment:"Recipient of the prover's share of forfeited bonds."`

	Executors []string `toml:"executors" comment:"host:port of every executor."`

	JobTimeout config.Duration `toml:"job_timeout" comment:"Time without progress after which a job is restarted."`

	Validity bool `toml:"validity" comment:"Prove every segment, so that an epoch resolves soon after its seal."`

	TLS pki.Files `toml:"tls" comment:"Certificate with the role prover. Omit it to use open executors as a guest."`
}

func (c *Config) hasCertificate() bool { return c.TLS != pki.Files{} }

// DefaultConfig returns the values of the fields that a file omits.
//
// Validity gains finality seconds after the seal instead of one window. It is off because it costs S proofs
// for every epoch, disputed or not. Turn it on if the executors prove an epoch faster than the rollup produces one.
// See journal/pipelined-validity.md.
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
	)
	if c.hasCertificate() {
		err = errors.Join(err, c.TLS.Validate("tls"))
	}
	for index, address := range c.Executors {
		err = errors.Join(err, config.CheckAddress("executors", address))
		if slices.Contains(c.Executors[:index], address) {
			err = errors.Join(err, fmt.Errorf("executors lists %q twice", address))
		}
	}
	return err
}
