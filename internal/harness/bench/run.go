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
	"arbiter/internal/harness/bench/timetable"
	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// slowAckDuration is the time from which the log has an acknowledgement, to compare with the services' logs.
const slowAckDuration = 100 * time.Millisecond

// runner holds the state of one run.
type runner struct {
	Scenario
	cluster *cluster.Cluster
	seed    adversary.Seed
	// chain and seals are the rollup's own. They end with the EpochCount measured epochs, which start at firstEpoch.
	chain      agent.Chain
	seals      cluster.Seals
	firstEpoch protocol.Uint64
	// initial is the state of a remote deployment before the run.
	initial protocol.Summary
	// sealTimes holds, for each measured epoch that the deployment seals itself, a time before its window started.
	sealTimes []time.Time
	lastRound *round

	// collection has run collector since collectionTime.
	collector      *timetable.Collector
	collection     *cluster.Background
	collectionTime time.Time

	recorder *recorder
	// The custodian's connection also carries the queries that steer the run, because junk cannot starve it.
	custodian, sequencer recordedClient
	// probeReaders are bonded, and loadReaders anonymous. Either can be empty.
	probeReaders, loadReaders cluster.Connections
	// attackers maps each dishonest identity to the first epoch of its round.
	attackers map[protocol.Address]protocol.Uint64
	// deadlines maps the first epoch of each round to the deadline of its correct claim.
	deadlines   map[protocol.Uint64]protocol.Uint64
	junk        *junk.Generator
	mix         *loadProcess
	deliveries  *deliveries
	withdrawals []withdrawalload.Withdrawal
	// frozen holds the processes of a lost host.
	frozen []*devnet.Process
	// jobCounts has one element for each run of a prover process.
	jobCounts []cluster.JobCounts

	violations                                         measure.Violations
	honestAcks, honestReads, honestConnects, loadReads measure.Latencies
	firstProposals, newClients                         measure.Latencies
	report                                             Report
}

// Run starts a cluster, runs the scenario and stops the cluster. An error means that the run could not be made;
// misbehavior of the cluster is in the report's violations.
func Run(ctx context.Context, scenario Scenario) (*Report, error) {
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	scenario.AttackedEpochs = max(1, scenario.AttackedEpochs)
	scenario.Depth = max(scenario.Depth, scenario.AttackedEpochs)
	scenario.EpochCount = scenario.Depth * scenario.Rounds
	scenario.deriveWithdrawalEpoch()
	r := &runner{
		Scenario: scenario, seed: adversary.NewSeed(scenario.Seed), recorder: newRecorder(),
		attackers: map[protocol.Address]protocol.Uint64{}, deadlines: map[protocol.Uint64]protocol.Uint64{},
		collection: cluster.NewBackground(ctx),
	}
	openCluster := r.startCluster
	if r.isRemote() {
		openCluster = r.attachCluster
	}
	err := openCluster(ctx)
	if r.cluster != nil {
		defer r.cluster.Close()
	}
	defer r.collection.Stop()
	defer r.stopJunk()
	if err != nil {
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

func (r *runner) getLastEpoch() protocol.Uint64 {
	return r.firstEpoch + protocol.Uint64(r.EpochCount) - 1
}

func (r *runner) startCluster(ctx context.Context) error {
	r.MaxExtraProposals = r.RootsPerIdentity
	floodTime, err := estimateFloodTime(ctx, r.Scenario)
	if err != nil {
		return fmt.Errorf("time the flood on a scratch cluster: %w", err)
	}
	r.deriveDurations(floodTime)
	r.Logger.Info("starting the cluster", "window", r.Window, "proof_cost", r.ProofCost)
	r.HasAgents = true
	r.HasRollup = true
	r.cluster, err = cluster.Start(ctx, r.Options)
	if err != nil {
		return err
	}
	r.startCollector(ctx)
	r.custodian = r.connectClient(0, r.cluster.Custodian)
	r.sequencer = r.connectClient(0, r.cluster.Sequencer)
	r.firstEpoch = 1
	if r.SealsOwnEpochs() {
		return r.startHosts(ctx)
	}
	if len(r.Loads) > 0 {
		r.firstEpoch = 2 // prepareHistory uses epoch 1.
	}
	if err := r.produceEpochs(ctx); err != nil {
		return err
	}
	if len(r.Loads) > 0 {
		if err := r.prepareHistory(ctx); err != nil {
			return fmt.Errorf("prepare the history that the mix reads: %w", err)
		}
	}
	return r.startHonestParties(ctx)
}

// produceEpochs starts the rollup, and reads its claims and seals up to the last measured epoch.
func (r *runner) produceEpochs(ctx context.Context) (err error) {
	if r.OpGeth == nil {
		err = r.cluster.StartRollup(ctx, r.getLastEpoch())
	} else {
		err = r.cluster.StartOpGeth(ctx, r.OpGeth.GethBinary, r.Logger)
	}
	if err != nil {
		return err
	}
	startTime := time.Now()
	r.chain = r.cluster.NewGenesisChain()
	r.seals, err = r.cluster.ExtendChain(ctx, &r.chain, r.getLastEpoch())
	if r.OpGeth != nil {
		transactionCount := len(r.seals) * cluster.FullBlocksPerEpoch * r.OpGeth.TransactionsPerBlock
		r.report.RollupTxPerSecond = int(float64(transactionCount) / time.Since(startTime).Seconds())
	}
	return err
}

func (r *runner) startHonestParties(ctx context.Context) error {
	services := []deployment.Service{deployment.Bridge}
	if !r.NoProposer {
		services = append(services, deployment.Proposer)
	}
	if !r.hasLateProver() {
		services = append(services, deployment.Prover)
	}
	if err := r.cluster.StartServices(ctx, services...); err != nil {
		return err
	}
	return errors.Join(r.startWorkers(ctx), r.sequencer.Connect(ctx), r.connectReaders(ctx))
}

func (r *runner) measureRounds(ctx context.Context) error {
	background := cluster.NewBackground(ctx)
	defer background.Stop()
	if err := r.startSubscribers(ctx, background); err != nil {
		return err
	}
	background.Go(r.measureResources)
	err := r.runRounds(ctx)
	if err == nil && r.Withdrawals > 0 && r.report.ResolvedEpochs > 0 {
		r.measurePayments(ctx)
	}
	r.stopJunk()
	err = errors.Join(err, r.stopMix())
	if err != nil {
		return err
	}
	background.Go(r.probeReads)
	service.Sleep(ctx, r.Cooldown)
	background.Stop()
	r.fillReport(ctx)
	r.lastRound.reportTimeTable(ctx)
	return nil
}

func (r *runner) runRounds(ctx context.Context) error {
	measured := r.chain.Claims[len(r.chain.Claims)-r.EpochCount:]
	for index := 0; index < r.Rounds && r.report.ResolvedEpochs == index*r.Depth; index++ {
		round := &round{runner: r, claims: measured[index*r.Depth:][:r.Depth]}
		round.hasRestart = r.RestartAgents && index == r.Rounds/2
		r.lastRound = round
		if err := round.runRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// submitHonestly records the time until all submissions are answered, and returns the first failure.
func (r *runner) submitHonestly(ctx context.Context, sender recordedClient, submissions ...*protocol.Submission) error {
	start := time.Now()
	err := cluster.SubmitAll(ctx, sender, submissions...)
	duration := time.Since(start)
	r.honestAcks.Record(duration)
	if duration > slowAckDuration {
		r.Logger.Info("an acknowledgement was slow", "duration", duration, "error", err)
	}
	return err
}

func (r *runner) fillReport(ctx context.Context) {
	report := &r.report
	for _, process := range r.frozen {
		r.cluster.KillProcess(process)
	}
	r.collectAgentMetrics(ctx)
	report.ExecutorSlots, report.ProofsComputed = r.cluster.ReadExecutorMetrics(ctx)
	report.IsRemote = r.isRemote()
	report.MaxSealToProposalMs = r.firstProposals.GetMaxMs()
	report.MaxNewClientMs = r.newClients.GetMaxMs()
	report.MaxHonestAckMs = max(report.MaxAgentAckMs, r.honestAcks.GetMaxMs())
	report.MaxHonestReadMs = r.honestReads.GetMaxMs()
	report.MaxHonestConnectMs = r.honestConnects.GetMaxMs()
	report.ReadP99Ms = r.loadReads.GetQuantileMs(0.99)
	report.WindowMs = measure.ToMilliseconds(r.Window)
	report.ProofCostMs = measure.ToMilliseconds(r.ProofCost)
}
