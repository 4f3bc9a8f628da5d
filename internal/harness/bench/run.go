// Package bench runs attack scenarios against a cluster of real processes, measures them and verifies the outcome.
package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// runner holds the state of one run.
type runner struct {
	Scenario
	cluster *cluster.Cluster
	seed    adversary.Seed
	// chain and seals are the rollup's own, for all epochs of the run.
	chain      agent.Chain
	seals      []protocol.Seal
	epochCount int

	recorder *recorder
	// The custodian's connection also carries the queries that steer the run, because junk cannot starve it.
	custodian, sequencer recordedClient
	// probeReaders are bonded, and loadReaders anonymous. Either can be empty.
	probeReaders, loadReaders cluster.Connections
	// attackers maps each dishonest identity to the first epoch of its round.
	attackers map[protocol.Address]protocol.Uint64
	// deadlines maps the first epoch of each round to the deadline of its correct claim.
	deadlines  map[protocol.Uint64]protocol.Uint64
	junk       *junk.Generator
	deliveries *deliveries

	violations                                         measure.Violations
	honestAcks, honestReads, honestConnects, loadReads measure.Latencies
	report                                             Report
}

// Run starts a cluster, runs the scenario and stops the cluster. An error means that the run could not be made;
// misbehavior of the cluster is in the report's violations.
func Run(ctx context.Context, scenario Scenario) (*Report, error) {
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	floodTime, err := estimateFloodTime(ctx, scenario)
	if err != nil {
		return nil, fmt.Errorf("time the flood on a scratch cluster: %w", err)
	}
	scenario.deriveDurations(floodTime)
	scenario.Logger.Info("starting the cluster", "window", scenario.Window, "proof_cost", scenario.ProofCost)
	r := &runner{
		Scenario: scenario, seed: adversary.NewSeed(scenario.Seed), recorder: newRecorder(),
		attackers: map[protocol.Address]protocol.Uint64{}, deadlines: map[protocol.Uint64]protocol.Uint64{},
	}
	r.epochCount, r.MaxExtraProposals = r.Depth*r.Rounds, r.RootsPerIdentity
	if r.cluster, err = cluster.Start(ctx, r.Options); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if err := r.startHonestParties(ctx); err != nil {
		return nil, err
	}
	if err := r.measureRounds(ctx); err != nil {
		return nil, err
	}
	r.Logger.Info("verifying the final state")
	r.verifyFinalState(ctx)
	r.report.Violations = r.violations.ListMessages()
	return &r.report, ctx.Err()
}

func (r *runner) connectClient(firstReplica int, identity *protocol.Signer) recordedClient {
	return recordedClient{Client: r.cluster.NewClient(firstReplica, identity), recorder: r.recorder}
}

func (r *runner) startHonestParties(ctx context.Context) (err error) {
	r.recorder.senders[r.cluster.Custodian.Address()] = true // The devnet deposits the agents' bonds.
	r.custodian, r.sequencer = r.connectClient(0, r.cluster.Custodian), r.connectClient(0, r.cluster.Sequencer)
	if r.chain, r.seals, err = r.cluster.StartRollup(ctx, r.Seed, r.epochCount); err != nil {
		return err
	}
	if !r.NoProposer {
		if err := r.cluster.StartServices(ctx, deployment.Proposer); err != nil {
			return err
		}
	}
	if r.Entry != EntryEarly {
		if err := r.cluster.StartServices(ctx, deployment.Prover); err != nil {
			return err
		}
	}
	return errors.Join(r.sequencer.Connect(ctx), r.connectReaders(ctx))
}

func (r *runner) measureRounds(ctx context.Context) error {
	background := cluster.NewBackground(ctx)
	defer background.Stop()
	if err := r.startSubscribers(ctx, background); err != nil {
		return err
	}
	background.Go(r.measureResources)
	err := r.runRounds(ctx)
	r.stopJunk()
	if err != nil {
		return err
	}
	background.Go(r.probeReads)
	service.Sleep(ctx, r.Cooldown)
	background.Stop()
	r.fillReport(ctx)
	return nil
}

func (r *runner) runRounds(ctx context.Context) error {
	for index := 0; index < r.Rounds && r.report.ResolvedEpochs == index*r.Depth; index++ {
		round := &round{runner: r, claims: r.chain.Claims[index*r.Depth:][:r.Depth]}
		if err := round.runRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// submitHonestly records the time until all submissions are answered, and returns the first failure.
func (r *runner) submitHonestly(ctx context.Context, sender recordedClient, submissions ...*protocol.Submission) error {
	defer r.honestAcks.RecordSince(time.Now())
	return cluster.SubmitAll(ctx, sender, submissions...)
}

func (r *runner) fillReport(ctx context.Context) {
	report := &r.report
	agents, err := r.cluster.ReadAgentMetrics(ctx)
	if err != nil {
		r.violations.Addf("an honest agent does not report its metrics: %v", err)
	}
	report.FaultProofsStarted, report.ValiditySegmentsStarted = agents.FaultProofCount, agents.ValiditySegmentCount
	report.MaxAgentAckMs = measure.ToMilliseconds(agents.MaxAck)
	report.MaxHonestAckMs = max(report.MaxAgentAckMs, r.honestAcks.GetMaxMs())
	report.MaxHonestReadMs, report.MaxHonestConnectMs = r.honestReads.GetMaxMs(), r.honestConnects.GetMaxMs()
	report.ReadP99Ms = r.loadReads.GetQuantileMs(0.99)
	report.WindowMs, report.ProofCostMs = measure.ToMilliseconds(r.Window), measure.ToMilliseconds(r.ProofCost)
	report.ExecutorSlots = r.ExecutorSlots
}
