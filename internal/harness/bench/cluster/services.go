package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

// The agents' metrics that a benchmark waits for.
const (
	BackedEpochMetric = "arbiter_agent_backed_epoch"
	FaultProofsMetric = "arbiter_prover_fault_proofs_started_total"
)

// Seals maps an epoch to its seal.
type Seals map[protocol.Uint64]protocol.Seal

// StartRollup starts an executor, and a rollup node that produces epochCount epochs at once and seals none.
func (c *Cluster) StartRollup(ctx context.Context, seed uint64, epochCount protocol.Uint64) error {
	err := deployment.EditConfig(c.GetInstances(deployment.Rollup)[0], func(settings *rollup.Config) {
		settings.Sequencer = nil
		settings.EpochInterval = 0
		settings.EpochLimit = uint64(epochCount)
		settings.Chain.Seed = seed
	})
	if err != nil {
		return err
	}
	return c.StartServices(ctx, deployment.Rollup, deployment.Executor)
}

// ExtendChain waits until the rollup has produced lastEpoch, appends the correct claims up to it, and returns their
// seals.
func (c *Cluster) ExtendChain(ctx context.Context, chain *agent.Chain, lastEpoch protocol.Uint64) (Seals, error) {
	node, err := opstack.NewFailoverClient(c.GetNetwork().GetRollupURLs(), &c.Domain.Genesis)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	err = WaitUntil(ctx, func() (bool, error) {
		safeEpoch, err := node.GetSafeEpoch(ctx)
		return safeEpoch >= lastEpoch, err
	})
	if err != nil {
		return nil, fmt.Errorf("wait for epoch %d of the rollup: %w", lastEpoch, err)
	}
	listed, err := node.GetSeals(ctx, chain.LastEpoch+1, int(lastEpoch-chain.LastEpoch))
	seals := Seals{}
	for _, seal := range listed {
		seals[seal.Epoch] = seal
	}
	for err == nil && chain.LastEpoch < lastEpoch {
		var epochs [][]protocol.Hash
		epochs, err = node.GetCheckpoints(ctx, chain.LastEpoch+1, int(lastEpoch-chain.LastEpoch))
		for _, checkpoints := range epochs {
			chain.AppendEpoch(checkpoints)
		}
	}
	return seals, err
}

// WaitForProverMetric returns once a metric of the prover has reached minimum. The prover may still be starting.
func (c *Cluster) WaitForProverMetric(ctx context.Context, name string, minimum float64) error {
	return WaitUntil(ctx, func() (bool, error) {
		value, err := measure.ReadMetric(ctx, c.Prover.GetMetricsURL(), name)
		return err == nil && value >= minimum, nil
	})
}

// AgentMetrics is what the honest agents report about themselves.
type AgentMetrics struct {
	FaultProofCount, ValiditySegmentCount int
	MaxAck                                time.Duration
}

// ReadAgentMetrics scrapes the prover, and the proposer if it has been started.
func (c *Cluster) ReadAgentMetrics(ctx context.Context) (metrics AgentMetrics, failures error) {
	readMetric := func(process *devnet.Process, name string) float64 {
		if process == nil || process.GetPID() == 0 {
			return 0
		}
		value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), name)
		failures = errors.Join(failures, err)
		return value
	}
	const maxAckName = "arbiter_agent_max_ack_seconds"
	metrics.FaultProofCount = int(readMetric(c.Prover, FaultProofsMetric))
	metrics.ValiditySegmentCount = int(readMetric(c.Prover, "arbiter_prover_validity_segments_started_total"))
	maxAckSeconds := max(readMetric(c.Prover, maxAckName), readMetric(c.Proposer, maxAckName))
	metrics.MaxAck = time.Duration(maxAckSeconds * float64(time.Second))
	return metrics, failures
}

// ReadDiskBytes returns the space allocated to the largest data directory of a replica.
func (c *Cluster) ReadDiskBytes() (largest int64) {
	for _, replica := range c.Replicas {
		largest = max(largest, measure.ReadDiskBytes(replica.GetDataDirectory()))
	}
	return largest
}

// CombineUsage returns the total CPU time and the largest peak memory of the processes.
func CombineUsage(processes []*devnet.Process) (combined devnet.Usage) {
	for _, process := range processes {
		usage := process.GetUsage()
		combined.CPUTime += usage.CPUTime
		combined.PeakRSSBytes = max(combined.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return combined
}
