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
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// maxLagMs is how far a ready prover's schedule may be behind the arbiter.
	maxLagMs       = 1000
	inputQueueSize = 256
	pruneInterval  = time.Second
)

type prover struct {
	*proposer.Proposer
	pool    *pool
	store   *receiptStore
	metrics metrics
	// The pool fills these.
	endedJobs       *mailbox.Mailbox[endedJob]
	unsavedReceipts *mailbox.Mailbox[*protocol.Receipt]
	// status is nil until the first plan.
	status atomic.Pointer[schedule.Status]

	// inputs carries functions to the goroutine of runSchedule, which owns the fields below.
	inputs   chan func()
	options  schedule.Options
	schedule *schedule.Schedule
	jobs     map[*schedule.Job]*poolJob
	workers  sync.WaitGroup
}

// Run runs a prover until ctx ends. It keeps proving if its identity is eliminated.
func Run(ctx context.Context, config Config, runtime *service.Runtime) error {
	bonded, err := proposer.Connect(ctx, config.Config, runtime)
	if err != nil {
		return err
	}
	defer bonded.Close()
	p := &prover{
		Proposer: bonded, inputs: make(chan func(), inputQueueSize), jobs: map[*schedule.Job]*poolJob{},
		endedJobs: mailbox.New[endedJob](), unsavedReceipts: mailbox.New[*protocol.Receipt](),
		options: schedule.Options{
			Genesis: &bonded.Domain.Genesis, Beneficiary: config.RewardAddress, ProvesEveryEpoch: config.Validity,
		},
	}
	p.Observer = p
	p.pool = newPool(&config, p.Domain, p.getRules, p.Logger)
	p.pool.reportContradiction = p.Tracker.Rejudge
	p.Tracker.Executors = p.pool
	defer p.pool.close()
	p.store, p.options.Receipts, err = openReceiptStore(string(config.DataDir), p.Domain, p.pool.isReceiptUsable)
	if err != nil {
		return err
	}
	defer p.store.Close()
	revocations, followRevocations := p.loadRevocations(ctx, config.ArbiterURLs)
	if err := p.pool.dialExecutors(p.Signer, revocations.GetSerials); err != nil {
		return err
	}
	p.registerMetrics(runtime.Registry)
	p.loadHistory()
	return p.Run(ctx, p.checkReadiness, p.ProposeClaims, p.AuditAccount, p.pool.run, p.runSchedule,
		p.runPipeline, p.saveReceipts, p.pruneReceipts, p.saveHistory, followRevocations)
}

func (p *prover) getRules() *protocol.Rules {
	view, _ := p.Tracker.Watch()
	return view.Rules
}

func (p *prover) checkReadiness() error {
	switch status := p.status.Load(); {
	case status == nil || status.IsLoading:
		return errors.New("loading the pending claims")
	case status.LagMs > maxLagMs:
		return fmt.Errorf("the known claims are %d ms behind the arbiter", status.LagMs)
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
