package relayer

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Config is the configuration file of `arbiter relayer`.
type Config struct {
	Genesis config.Path `toml:"genesis" comment:"Genesis file of the deployment."`
	connect.Endpoints
	l1.Location
	MaxFeePerGas config.Amount   `toml:"max_fee_per_gas" comment:"Highest price of one unit of gas. Above it, the relayer waits."`
	RootReserve  config.Amount   `toml:"root_reserve" comment:"Balance that is kept for roots. Below it, the relayer sends no payouts and is not ready."`
	PollInterval config.Duration `toml:"poll_interval" comment:"Time between comparisons of the arbiter with L1. Keep it well below L1's block time."`
	StallTimeout config.Duration `toml:"stall_timeout" comment:"Time without progress on waiting work after which the relayer is not ready."`
	service.Settings
	Key keys.File `toml:"key" comment:"Key that pays for the L1 transactions. It needs ETH and has no rights. Give each relayer its own."`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config {
	return Config{
		MaxFeePerGas: config.Amount(protocol.NewAmount(500 * params.GWei)),
		RootReserve:  config.Amount(protocol.NewAmount(params.Ether / 10)),
		PollInterval: config.Duration(time.Second),
		StallTimeout: config.Duration(5 * time.Minute),
	}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	const minimum, maximum = config.Duration(10 * time.Millisecond), config.Duration(24 * time.Hour)
	return errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		c.Endpoints.Validate(),
		l1.CheckURL("l1_url", c.L1URL),
		config.CheckRequired("max_fee_per_gas", c.MaxFeePerGas),
		config.CheckRange("poll_interval", c.PollInterval, minimum, maximum),
		config.CheckRange("stall_timeout", c.StallTimeout, minimum, maximum),
		c.Key.Validate("key"),
	)
}
