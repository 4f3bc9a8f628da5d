// Package prover runs a proposer, and proves the faults of the claims that compete with the correct ones.
// Package schedule makes every decision; this package performs the I/O.
package prover

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/platform/service"
)

const (
	// maxEventLagMs is how far a ready prover's schedule may be behind the arbiter.
	maxEventLagMs = 1000
	pruneInterval = time.Second
)

type prover struct {
	*proposer.Proposer
	pool    *pool
	store   *receiptStore
	metrics metrics
	// status is nil until the pending claims have been loaded.
	status atomic.Pointer[schedule.Status]

	// inputs carries functions to the goroutine of runSchedule, which owns the fields below.
	inputs    chan func()
	options   schedule.Options
	schedule  *schedule.Schedule
	cancelJob map[*schedule.Job]context.CancelFunc
	workers   sync.WaitGroup
}

// Run runs a prover until ctx ends or its identity has no bond.
func Run(ctx context.Context, config Config, runtime *service.Runtime) error {
	bonded, err := proposer.Connect(ctx, config.Config, runtime)
	if err != nil {
		return err
	}
	defer bonded.Arbiter.Close()
	p := &prover{
		Proposer: bonded, inputs: make(chan func(), 64), cancelJob: map[*schedule.Job]context.CancelFunc{},
		options: schedule.Options{Genesis: &bonded.Domain.Genesis, Prover: bonded.Signer.Address(), ProvesEveryEpoch: config.Validity},
	}
	if p.store, p.options.Receipts, err = openReceiptStore(string(config.DataDir), p.Domain, config.RewardAddress); err != nil {
		return err
	}
	defer p.store.Close()
	p.pool = newPool(&config, p.Domain, p.Logger)
	defer p.pool.close()
	if err := p.pool.dialExecutors(); err != nil {
		return err
	}
	p.registerMetrics(runtime.Registry)
	return p.Run(ctx, p.checkReadiness, p.ProposeClaims, p.AuditProposals, p.pool.run, p.runSchedule, p.pruneReceipts)
}

func (p *prover) checkReadiness() error {
	switch status := p.status.Load(); {
	case status == nil:
		return errors.New("loading the pending claims")
	case status.LagMs > maxEventLagMs:
		return fmt.Errorf("the applied events are %d ms behind the arbiter", status.LagMs)
	}
	return errors.Join(p.CheckReadiness(), p.pool.checkReadiness())
}

func (p *prover) pruneReceipts(ctx context.Context) error {
	for ticks := time.Tick(pruneInterval); agent.Receive(ctx, ticks); {
		view, _ := p.Tracker.Watch()
		if err := p.store.deleteReceipts(view.ResolvedEpoch); err != nil {
			p.Logger.Warn("receipts of resolved epochs were not deleted", "error", err)
		}
	}
	return nil
}
