package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
)

// killAgents sends SIGKILL to the agents and the bridge, after saving the counters that they lose.
func (r *round) killAgents(ctx context.Context) {
	r.collectAgentMetrics(ctx)
	for _, process := range r.cluster.GetProcesses(deployment.Proposer, deployment.Prover, deployment.Bridge) {
		process.Kill()
	}
}

// restartProposerAndBridge times the bridge from the start of its process until it is ready.
func (r *round) restartProposerAndBridge(ctx context.Context) error {
	start := time.Now()
	err := r.cluster.Bridge.Start()
	if !r.NoProposer {
		err = errors.Join(err, r.cluster.Proposer.Start())
	}
	if err != nil {
		return err
	}
	err = r.cluster.Bridge.WaitUntilReady(ctx)
	r.report.BridgeRestartMs = measure.ToMilliseconds(time.Since(start))
	return err
}

// startProverLate times the prover from the start of its process to its first proposal, and to its first job.
func (r *round) startProverLate(ctx context.Context) error {
	start, err := r.startProvers(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	timeMetric := func(elapsedMs *float64, name string, minimum float64) {
		group.Go(func() error {
			err := r.cluster.WaitForProverMetric(ctx, name, minimum)
			*elapsedMs = measure.ToMilliseconds(time.Since(start))
			return err
		})
	}
	timeMetric(&r.report.ProverColdStartMs, cluster.BackedEpochMetric, float64(r.claims[0].Epoch))
	if r.Identities > 0 && !r.LateProver {
		timeMetric(&r.report.ProverFirstJobMs, cluster.FaultProofsMetric, 1)
	}
	return group.Wait()
}

// timeFirstProposal measures from sending the seal until the running prover has an acknowledgement of its proposal.
func (r *round) timeFirstProposal(ctx context.Context) {
	// If the round ends first, the time until then is a lower bound, which is recorded as well.
	_ = r.cluster.WaitForProverMetric(ctx, cluster.BackedEpochMetric, float64(r.claims[0].Epoch))
	r.firstProposals.RecordSince(r.sealTime)
}

// collectAgentMetrics adds the counters of the agents' current processes to the report.
func (r *runner) collectAgentMetrics(ctx context.Context) {
	r.collectMetrics(ctx, r.cluster.GetProcesses(deployment.Proposer, deployment.Prover)...)
}

func (r *runner) collectMetrics(ctx context.Context, processes ...*devnet.Process) {
	agents, err := r.cluster.ReadAgentMetrics(ctx, processes)
	if err != nil {
		r.violations.Addf("an honest agent does not report its metrics: %v", err)
	}
	r.jobCounts = append(r.jobCounts, agents.Jobs...)
	var faultCount, validityCount int
	for _, jobs := range agents.Jobs {
		faultCount = max(faultCount, jobs.FaultCount)
		validityCount = max(validityCount, jobs.ValidityCount)
		r.report.FailedJobs += jobs.FailedCount
	}
	r.report.FaultProofsStarted += faultCount
	r.report.ValiditySegmentsStarted += validityCount
	r.report.MaxAgentAckMs = max(r.report.MaxAgentAckMs, measure.ToMilliseconds(agents.MaxAck))
}
