// Package rollupbench measures a rollup node and an executor as real processes.
package rollupbench

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"arbiter/internal/executor/witness"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

const (
	pollInterval     = 10 * time.Millisecond
	progressInterval = 5 * time.Second
	maxBlockCount    = 1 << 32
)

// Report is the result of Run.
type Report struct {
	Blocks uint64 `json:"blocks"`
	// TxPerSecond covers the time from the node's start to its last durable block.
	TxPerSecond int64 `json:"txPerSecond"`
	// PeakRSSBytes is the node's, during block production and while it serves witnesses.
	PeakRSSBytes uint64 `json:"peakRssBytes"`
	DiskBytes    int64  `json:"diskBytes"`
	// RestartMs is the time from SIGKILL to readiness.
	RestartMs float64 `json:"restartMs"`
	// LastSegment is one proof of the last segment of the first epoch. By default, none needs a longer replay in a full
	// epoch.
	LastSegment ProofReport `json:"lastSegment"`
	// AllSlots is one proof per executor slot, all at once, of segments spread over the chain.
	AllSlots ProofReport `json:"allSlots"`
	// The proofs above download their witnesses. Prefetch is an executor's download of the whole chain into its cache,
	// and AllSlotsPrefetched repeats AllSlots after it. Both are absent if the chain is too small to be prefetched.
	Prefetch             ProofReport `json:"prefetch,omitzero"`
	AllSlotsPrefetched   ProofReport `json:"allSlotsPrefetched,omitzero"`
	ExecutorPeakRSSBytes uint64      `json:"executorPeakRssBytes"`
}

// Options configures Run.
type Options struct {
	// Binary is the arbiter program. Directory is empty.
	Binary, Directory string
	// Deployment gives the chain, the executor, and upper bounds on the blocks per epoch and per segment.
	Deployment deployment.Options
	// BlockCount is rounded up to whole epochs.
	BlockCount uint64
	Logger     *slog.Logger
}

type benchmark struct {
	network        *devnet.Devnet
	node, executor *devnet.Process
	client         *opstack.Client
	lastBlock      protocol.Uint64
	logger         *slog.Logger
}

// Run produces blocks as fast as possible, kills and restarts the node, and has an executor prove some segments.
// It fails if a receipt contradicts the node's checkpoint.
func Run(ctx context.Context, options Options) (report Report, err error) {
	network, epochCount, err := openNetwork(options)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	b := &benchmark{
		network: network, node: network.GetProcesses(deployment.Rollup)[0],
		executor:  network.GetProcesses(deployment.Executor)[0],
		lastBlock: network.Domain.EpochEndBlock(protocol.Uint64(epochCount)), logger: options.Logger,
	}
	err = deployment.EditConfig(b.node.Instance, func(c *rollup.Config) {
		c.Sequencer = nil
		c.EpochInterval = 0
		c.EpochLimit = epochCount
	})
	if err != nil {
		return report, err
	}
	b.client, err = opstack.NewClient(b.node.GetRPCURL(), &network.Domain.Genesis)
	if err != nil {
		return report, err
	}
	defer b.client.Close()
	if err := b.measureNode(ctx, &report, options.Deployment.Rollup.Chain.TransfersPerBlock); err != nil {
		return report, err
	}
	witnessSize := options.Deployment.Rollup.Chain.GetBulkWitnessSize(&network.Domain.Genesis)
	err = b.measureExecutor(ctx, &report, witnessSize >= witness.MinPrefetchSize)
	report.PeakRSSBytes = b.node.GetUsage().PeakRSSBytes
	report.ExecutorPeakRSSBytes = b.executor.GetUsage().PeakRSSBytes
	return report, err
}

func openNetwork(options Options) (network *devnet.Devnet, epochCount uint64, err error) {
	genesis := &options.Deployment.Genesis
	if err := errors.Join(
		config.CheckRange("blocks", options.BlockCount, 1, maxBlockCount),
		config.CheckRange("blocks-per-epoch", genesis.BlocksPerEpoch, 1, protocol.MaxBlocksPerEpoch),
		config.CheckRange("blocks-per-segment", genesis.BlocksPerSegment, 1, protocol.MaxBlocksPerEpoch),
	); err != nil {
		return nil, 0, err
	}
	genesis.BlocksPerEpoch = min(genesis.BlocksPerEpoch, options.BlockCount)
	for genesis.BlocksPerEpoch%genesis.BlocksPerSegment != 0 {
		genesis.BlocksPerSegment--
	}
	network, err = devnet.Open(options.Binary, options.Directory, options.Deployment)
	return network, (options.BlockCount-1)/genesis.BlocksPerEpoch + 1, err
}

func (b *benchmark) measureNode(ctx context.Context, report *Report, transfersPerBlock int) error {
	start := time.Now()
	if err := b.network.Start(ctx, deployment.Rollup); err != nil {
		return err
	}
	if err := b.waitForLastBlock(ctx); err != nil {
		return err
	}
	report.Blocks = uint64(b.lastBlock)
	report.TxPerSecond = int64(float64(b.lastBlock) * float64(transfersPerBlock) / time.Since(start).Seconds())
	start = time.Now()
	b.node.Kill()
	err := b.network.Start(ctx, deployment.Rollup)
	report.RestartMs = measure.ToMilliseconds(time.Since(start))
	report.DiskBytes = measure.ReadDiskBytes(b.node.GetDataDirectory())
	return err
}

func (b *benchmark) waitForLastBlock(ctx context.Context) error {
	progress := rate.Sometimes{Interval: progressInterval}
	for ; ; time.Sleep(pollInterval) {
		status, err := b.client.GetSyncStatus(ctx)
		if err != nil {
			return errors.Join(err, b.node.DescribeExit())
		}
		if status.SafeL2.Number == uint64(b.lastBlock) {
			return nil
		}
		progress.Do(func() {
			b.logger.Info("producing blocks", "block", status.SafeL2.Number, "last_block", uint64(b.lastBlock))
		})
	}
}
