package devnet

import (
	"time"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
)

// DefaultOptions returns a deployment with a small rollup, in which an epoch settles within seconds.
func DefaultOptions() deployment.Options {
	options := deployment.DefaultOptions()
	options.Genesis.Window = config.Duration(5 * time.Second)
	options.Bridge.Hold = config.Duration(time.Second)
	options.Rollup.EpochInterval = config.Duration(3 * time.Second)
	options.Executor.Slots = 2
	options.Executor.ProofCost = config.Duration(200 * time.Millisecond)
	return options
}
