package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	opGethAccountCount   = 10_000
	finalityPollInterval = 250 * time.Millisecond
)

// OpGethOptions replaces the reference rollup with three op-geth nodes, which build epochs of FullBlocksPerEpoch blocks
// as fast as they can.
type OpGethOptions struct {
	GethBinary, OpGethBinary string
	TransactionsPerBlock     int
	Seed                     uint64
}

func (o *Options) initializeDevnet(ctx context.Context, flags map[string]any) (*devnet.Devnet, error) {
	if o.OpGeth == nil {
		return devnet.Initialize(ctx, o.Binary, o.Directory, flags)
	}
	delete(flags, "epoch-interval")
	traffic := opgeth.Chain{
		ChainID: deployment.DefaultOptions().Genesis.ChainID, AccountCount: opGethAccountCount,
		TransactionsPerBlock: o.OpGeth.TransactionsPerBlock, Seed: o.OpGeth.Seed,
	}
	return devnet.InitializeWithL2(ctx, o.Binary, o.OpGeth.OpGethBinary, o.Directory, traffic, flags)
}

// StartOpGeth is StartRollup for a cluster with OpGethOptions. The chain keeps growing until Close. Its L1 has no
// contracts, and only determines finality.
func (c *Cluster) StartOpGeth(ctx context.Context, gethBinary string, logger *slog.Logger) error {
	chain, err := devnet.StartL1Chain(ctx, geth.Node{Binary: gethBinary, Directory: filepath.Join(c.Directory, "geth")})
	if err != nil {
		return err
	}
	c.L1 = &devnet.L1{L1Chain: chain}
	chain.SetSchedule(devnet.L1Schedule)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = service.WaitUntil(ctx, finalityPollInterval, func() error {
		return c.L2.FollowL1(ctx, chain.Client, protocol.Address{})
	})
	if err == nil {
		err = c.StartServices(ctx, deployment.Executor)
	}
	if err == nil {
		c.L2.StartBlocks(logger)
	}
	return err
}

// waitForOpGethSeals returns the seals that `arbiter sealer` would send, up to lastEpoch.
func (c *Cluster) waitForOpGethSeals(
	ctx context.Context, nodes *opstack.Client, chain *agent.Chain, lastEpoch protocol.Uint64,
) (seals []protocol.Seal, err error) {
	count := lastEpoch - chain.LastEpoch
	err = service.WaitUntil(ctx, finalityPollInterval, func() (err error) {
		for _, process := range c.L2.Processes {
			if !process.IsRunning() {
				return service.MarkPermanent(process.DescribeExit())
			}
		}
		seals, err = nodes.ListFinalizedSeals(ctx, chain.LastEpoch, count)
		if err == nil && len(seals) < int(count) {
			return fmt.Errorf("epoch %d is not finalized", lastEpoch)
		}
		return err
	})
	return seals, err
}
