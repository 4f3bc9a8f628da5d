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

// StartRollup starts an executor, and a rollup node that produces epochCount epochs at once and seals none.
// It returns their correct claims and their seals.
func (c *Cluster) StartRollup(ctx context.Context, seed uint64, epochCount int) (chain agent.Chain, seals []protocol.Seal, err error) {
	if err := deployment.EditConfig(c.GetInstances(deployment.Rollup)[0], func(settings *rollup.Config) {
		settings.Sequencer, settings.EpochInterval, settings.EpochLimit, settings.Chain.Seed = nil, 0, uint64(epochCount), seed
	}); err != nil {
		return chain, nil, err
	}
	if err := c.StartServices(ctx, deployment.Rollup, deployment.Executor); err != nil {
		return chain, nil, err
	}
	node, err := opstack.NewClient(c.GetNetwork().RollupURL, &c.Domain.Genesis)
	if err != nil {
		return chain, nil, err
	}
	defer node.Close()
	if chain, err = c.readChain(ctx, node, epochCount); err != nil {
		return chain, nil, fmt.Errorf("read %d epochs from the rollup: %w", epochCount, err)
	}
	seals, err = node.GetSeals(ctx, 1, epochCount)
	return chain, seals, err
}

func (c *Cluster) readChain(ctx context.Context, node *opstack.Client, epochCount int) (agent.Chain, error) {
	err := WaitUntil(ctx, func() (bool, error) {
		safeEpoch, err := node.GetSafeEpoch(ctx)
		return int(safeEpoch) >= epochCount, err
	})
	chain := c.NewGenesisChain()
	for err == nil && len(chain.Claims) < epochCount {
		var epochs [][]protocol.Hash
		epochs, err = node.GetCheckpoints(ctx, chain.LastEpoch+1, epochCount-len(chain.Claims))
		for _, checkpoints := range epochs {
			chain.AppendEpoch(checkpoints)
		}
	}
	return chain, err
}

// AgentMetrics is what the honest agents report about themselves.
type AgentMetrics struct {
	FaultProofCount, ValiditySegmentCount int
	MaxAck                                time.Duration
}

// ReadAgentMetrics scrapes the prover, and the proposer if it has been started.
func (c *Cluster) ReadAgentMetrics(ctx context.Context) (metrics AgentMetrics, failures error) {
	readMetric := func(process *devnet.Process, name string) float64 {
		if process.GetPID() == 0 {
			return 0
		}
		value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), name)
		failures = errors.Join(failures, err)
		return value
	}
	const maxAckName = "arbiter_agent_max_ack_seconds"
	metrics.FaultProofCount = int(readMetric(c.Prover, "arbiter_prover_fault_proofs_started_total"))
	metrics.ValiditySegmentCount = int(readMetric(c.Prover, "arbiter_prover_validity_segments_started_total"))
	metrics.MaxAck = time.Duration(max(readMetric(c.Prover, maxAckName), readMetric(c.Proposer, maxAckName)) * float64(time.Second))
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
