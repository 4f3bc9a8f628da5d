// Package chaos injects seeded faults into a cluster of real processes under load, and records its history.
//
// The seed fixes the order, targets and durations of the faults, and the workload's choices. It does not fix how the
// operating system schedules the processes, so two runs of one seed have different histories.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
)

// Options describes one run.
type Options struct {
	Seed uint64
	// ReplicaCount is 3 or 5.
	ReplicaCount int
	// Duration is the least time for which faults are injected. A run also lasts until it has injected every kind.
	Duration time.Duration
	// FaultKinds is a subset of ListFaultKinds, or empty for all.
	FaultKinds []string
	// Binary is the arbiter program, which runs the rollup and the agents.
	Binary string
	// HostCommand, followed by "--config FILE", starts a process that calls RunHost.
	HostCommand []string
	// Directory is empty, and receives the processes' data and logs.
	Directory string
	Logger    *slog.Logger
}

// Run returns the history of one run. A cluster that crashes or does not recover is a failure in the history, and
// no error.
func Run(ctx context.Context, options Options) (*history.History, error) {
	if options.ReplicaCount != 3 && options.ReplicaCount != 5 {
		return nil, fmt.Errorf("replicas is %d, expected 3 or 5", options.ReplicaCount)
	}
	selected, err := selectSchedules(options.FaultKinds)
	if err != nil {
		return nil, err
	}
	c, err := openCluster(options)
	if err != nil {
		return nil, err
	}
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := c.Start(startContext, deployment.Node, deployment.Rollup, deployment.Executor, deployment.Proposer, deployment.Prover); err != nil {
		return nil, errors.Join(err, c.close())
	}
	c.recordFailure(c.runPhases(ctx, options, selected))
	c.recordFailure(c.close())

	header := history.Header{Seed: options.Seed, Genesis: c.Domain.Genesis, Signers: c.GetNetwork().Signers, ProofTime: proofTime}
	for _, agent := range slices.Concat(c.proposers, c.provers) {
		header.HonestAccounts = append(header.HonestAccounts, agent.Signer)
	}
	return c.recorder.BuildHistory(header), ctx.Err()
}

// runPhases injects the faults under load, settles some epochs without faults, and reads the final state.
func (c *cluster) runPhases(ctx context.Context, options Options, selected [][]fault) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	newInjector := func(label any) *injector {
		return &injector{cluster: c, ctx: ctx, abort: abort, random: adversary.NewSeed(options.Seed).Derive("faults", label).NewRandom()}
	}
	stopWorkload := c.startWorkload(ctx, options.Seed)
	end := time.Now().Add(options.Duration)
	var injectors sync.WaitGroup
	for index, faults := range selected {
		injectors.Go(func() { newInjector(index).runSchedule(faults, end) })
	}
	injectors.Wait()

	final := newInjector("final")
	final.settleLastEpochs()
	stopWorkload()
	final.withdrawHonestBonds()
	for _, h := range c.replicas {
		final.waitUntil(h.readFinalState)
	}
	return context.Cause(ctx)
}
