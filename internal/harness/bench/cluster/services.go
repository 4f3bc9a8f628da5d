package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// The agents' metrics that a benchmark waits for.
const (
	BackedEpochMetric = "arbiter_agent_backed_epoch"
	FaultProofsMetric = "arbiter_prover_fault_proofs_started_total"
)

// Seals maps an epoch to its seal.
type Seals map[protocol.Uint64]protocol.Seal

// StartRollup starts the executors, and rollup nodes that produce epochCount epochs at once and seal none.
func (c *Cluster) StartRollup(ctx context.Context, epochCount protocol.Uint64) error {
	for _, node := range c.GetProcesses(deployment.Rollup) {
		err := editConfig(node, func(keys map[string]any) {
			delete(keys, "sequencer")
			keys["epoch_interval"] = "0s"
			keys["epoch_limit"] = uint64(epochCount)
		})
		if err != nil {
			return err
		}
	}
	return c.StartServices(ctx, deployment.Rollup, deployment.Executor)
}

// prepareSequencing limits the rollup nodes to EpochCount epochs, and loads the directory earlierBlocks, if it is set.
func (c *Cluster) prepareSequencing(ctx context.Context, options *Options, earlierBlocks string) error {
	for _, process := range c.GetProcesses(deployment.Rollup) {
		err := editConfig(process, func(keys map[string]any) { keys["epoch_limit"] = options.EpochCount })
		if err != nil {
			return err
		}
	}
	if earlierBlocks == "" {
		return nil
	}
	return c.loadEarlierBlocks(ctx, options, earlierBlocks)
}

// ContinueChain restarts the rollup nodes, which then produce epochs of epochInterval without a limit.
func (c *Cluster) ContinueChain(ctx context.Context, epochInterval time.Duration) (err error) {
	for _, process := range c.GetProcesses(deployment.Rollup) {
		err = errors.Join(err, process.Stop(), editConfig(process, func(keys map[string]any) {
			keys["epoch_interval"], keys["epoch_limit"] = epochInterval.String(), 0
		}))
	}
	if err != nil {
		return err
	}
	return c.StartServices(ctx, deployment.Rollup)
}

// ExtendChain waits until the rollup has produced lastEpoch, appends the correct claims up to it, and returns their
// seals.
func (c *Cluster) ExtendChain(ctx context.Context, chain *agent.Chain, lastEpoch protocol.Uint64) (Seals, error) {
	urls := c.GetNetwork().GetRollupURLs()
	if c.L2 != nil {
		urls = c.L2.RollupURLs
	}
	node, err := connect.NewRollupClient(urls, c.GetEndpoints().ArbiterCA, &c.Domain.Genesis)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	listed, err := c.waitForSeals(ctx, node, chain, lastEpoch)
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

func (c *Cluster) waitForSeals(
	ctx context.Context, node *opstack.Client, chain *agent.Chain, lastEpoch protocol.Uint64,
) ([]protocol.Seal, error) {
	if c.L2 != nil {
		return c.waitForOpGethSeals(ctx, node, chain, lastEpoch)
	}
	// One node's safe epoch does not show that a majority has executed it, which GetSeals needs.
	err := WaitUntil(ctx, func() (bool, error) {
		safeEpoch, err := node.GetSafeEpoch(ctx)
		if err != nil || safeEpoch < lastEpoch {
			return false, err
		}
		_, err = node.GetSeals(ctx, lastEpoch, 1)
		return err == nil, nil
	})
	if err != nil {
		return nil, fmt.Errorf("wait for epoch %d of the rollup: %w", lastEpoch, err)
	}
	return node.GetSeals(ctx, chain.LastEpoch+1, int(lastEpoch-chain.LastEpoch))
}

// WaitForProverMetric returns once a metric of the prover has reached minimum. The prover may still be starting.
func (c *Cluster) WaitForProverMetric(ctx context.Context, name string, minimum float64) error {
	return WaitUntil(ctx, func() (bool, error) {
		value, err := measure.ReadMetric(ctx, c.Prover.GetMetricsURL(), name)
		return err == nil && value >= minimum, nil
	})
}

// JobCounts counts the jobs that one prover process has started.
type JobCounts struct {
	Prover                                 string
	FaultCount, ValidityCount, FailedCount int
	// MayLackEndorsement is set if there are vanguards and the prover is none, so that it may have to prove validity.
	MayLackEndorsement bool
}

// Count returns the number of jobs of both kinds.
func (j JobCounts) Count() int { return j.FaultCount + j.ValidityCount }

// AgentMetrics is what the honest agents report about themselves.
type AgentMetrics struct {
	Jobs   []JobCounts
	MaxAck time.Duration
}

// ReadAgentMetrics scrapes each of agents that has been started, unless KillProcess has ended it.
func (c *Cluster) ReadAgentMetrics(
	ctx context.Context, agents []*devnet.Process,
) (metrics AgentMetrics, failures error) {
	for _, process := range agents {
		if _, isKilled := c.killed.Load(process); isKilled || process.GetPID() == 0 {
			continue
		}
		readMetric := func(name string) float64 {
			value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), name)
			failures = errors.Join(failures, err)
			return value
		}
		maxAck := time.Duration(readMetric("arbiter_agent_max_ack_seconds") * float64(time.Second))
		metrics.MaxAck = max(metrics.MaxAck, maxAck)
		if process.Service == deployment.Prover {
			metrics.Jobs = append(metrics.Jobs, JobCounts{
				Prover:             process.Name,
				FaultCount:         int(readMetric(FaultProofsMetric)),
				ValidityCount:      int(readMetric("arbiter_prover_validity_segments_started_total")),
				FailedCount:        int(readMetric(`arbiter_prover_failures_total{action="job"}`)),
				MayLackEndorsement: len(c.Domain.Vanguards) > 0 && !slices.Contains(c.Domain.Vanguards, process.Signer),
			})
		}
	}
	return metrics, failures
}

// ReadExecutorMetrics returns the slots and the finished proofs of all running executors.
func (c *Cluster) ReadExecutorMetrics(ctx context.Context) (slotCount, proofCount int) {
	for _, process := range c.GetProcesses(deployment.Executor) {
		if process.IsRunning() {
			slots, _ := measure.ReadMetric(ctx, process.GetMetricsURL(), "arbiter_executor_slots")
			// The series is absent until the first proof.
			proofs, _ := measure.ReadMetric(ctx, process.GetMetricsURL(), `arbiter_executor_jobs_total{code="OK"}`)
			slotCount += int(slots)
			proofCount += int(proofs)
		}
	}
	return slotCount, proofCount
}

// FindScheduler returns the first executor that has pending work.
func (c *Cluster) FindScheduler(ctx context.Context) (*devnet.Process, error) {
	for _, process := range c.GetProcesses(deployment.Executor) {
		seconds, err := measure.ReadMetric(ctx, process.GetMetricsURL(), "arbiter_executor_pending_cpu_seconds")
		if err == nil && seconds > 0 {
			return process, nil
		}
	}
	return nil, errors.New("no executor has pending work")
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
