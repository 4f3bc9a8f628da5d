// Package chaos injects seeded faults into a cluster of real processes under load, and records its history.
//
// The seed fixes the order, targets and durations of the faults, and the workload's choices. It does not fix how the
// operating system schedules the processes, so two runs of one seed have different histories.
package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
)

// Run returns the history of one run. A cluster that crashes or does not recover is a failure in the history, and
// no error.
func Run(ctx context.Context, options Options) (*history.History, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	selected, err := selectSchedules(&options)
	if err != nil {
		return nil, err
	}
	c, err := openCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	var remote *remoteRun
	if options.isRemote() {
		selected = nil
		remote, err = c.startRemoteRun(ctx)
	}
	if err == nil {
		err = c.startProcesses(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	c.recordFailure(c.runPhases(ctx, selected, remote))
	c.recordFailure(c.readFinalStates(ctx))
	c.recordFailure(c.close())
	c.logUsage()
	return c.recorder.BuildHistory(c.newHeader()), ctx.Err()
}

func (c *cluster) startProcesses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	// The rollup seals epochs before the agents have started.
	endNoProver := c.recorder.BeginPeriod(history.Period{Kind: history.PeriodNoProver})
	defer endNoProver()
	if len(c.hosts) > len(c.replicas) {
		if err := c.addNonVoter(ctx); err != nil {
			return err
		}
	}
	if err := c.Start(ctx, deployment.Services...); err != nil {
		return err
	}
	return c.startHonestWorkers(ctx)
}

func (c *cluster) newHeader() history.Header {
	header := history.Header{Seed: c.options.Seed, Genesis: c.Domain.Genesis, ProofTime: c.options.getProofTime()}
	for _, voter := range c.replicas {
		header.Signers = append(header.Signers, voter.Signer)
	}
	for _, agent := range c.listBondedAgents() {
		header.HonestAccounts = append(header.HonestAccounts, agent.Signer)
	}
	if c.options.HasCombinedAttack {
		header.Load = combinedLoad
	}
	header.Hold = bridgeHold
	header.Load.ReleasedWithdrawals = 1
	header.Load.BatchedReleases = 1
	if c.options.hasWorkers() {
		header.Load.Receipts, header.Load.CorrectWorkerTasks = 1, 1
		if kinds := c.options.FaultKinds; len(kinds) == 0 || slices.Contains(kinds, lieKind) {
			header.Load.WrongWorkerTasks = 1
		}
	}
	return header
}

// runPhases injects the faults under load, settles some epochs without faults, and reads the final state.
func (c *cluster) runPhases(ctx context.Context, selected [][]fault, remote *remoteRun) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	w := c.newWorkload()
	newInjector := func(label any) *injector {
		random := adversary.NewSeed(c.options.Seed).Derive("faults", label).NewRandom()
		return &injector{workload: w, ctx: ctx, abort: abort, random: random}
	}
	stopWorkload := w.startClients(ctx)
	stopSampling := w.sampleProvers(ctx)
	end := time.Now().Add(c.options.Duration)
	if !c.options.isNewDeployment() {
		newInjector("upgrade").upgradeProcesses()
	}
	if remote != nil {
		remote.followOperator(newInjector("remote"))
	}
	var injectors sync.WaitGroup
	for index, faults := range selected {
		injectors.Go(func() { newInjector(index).runSchedule(faults, end) })
	}
	injectors.Wait()

	final := newInjector("final")
	final.endWithdrawals()
	final.settleLastEpochs()
	final.readFinalWithdrawals()
	proverRuns := stopSampling()
	stopWorkload()
	final.withdrawHonestBonds()
	final.checkJobCounts(proverRuns)
	return context.Cause(ctx)
}
