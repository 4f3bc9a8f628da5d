package devnet

import (
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/finalizer"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// configureFinalizer makes a devnet's finalizers pay every withdrawal, at any price: their ETH is free.
func configureFinalizer(c *finalizer.Config) {
	c.MinValue = config.Amount{}
	c.MaxFeePerGas = config.Amount(protocol.NewAmount(500 * params.GWei))
	c.DailyFeeLimit = config.Amount(protocol.AmountFromBytes([32]byte{20: 1})) // About 300 million ETH.
	c.PollInterval = config.Duration(L1Schedule.Interval / 10)
}
