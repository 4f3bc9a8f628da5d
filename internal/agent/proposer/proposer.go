// Package proposer backs the correct claim of every sealed epoch, parents first.
package proposer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Proposer is a bonded agent. A prover is a Proposer with further tasks.
type Proposer struct {
	*agent.Agent
	Signer protocol.DigestSigner

	// balance is that of the last read of the account.
	balance atomic.Pointer[protocol.Amount]
	// isUnderfunded is set while the balance is below the bond in force or a scheduled one.
	isUnderfunded atomic.Bool
	isEliminated  atomic.Bool

	mutex      sync.Mutex
	maxAckTime time.Duration
}

// Run runs a proposer until ctx ends. An elimination, which one replica can report falsely, only makes it unready.
func Run(ctx context.Context, config Config, runtime *service.Runtime) error {
	p, err := Connect(ctx, config, runtime)
	if err != nil {
		return err
	}
	defer p.Close()
	return p.Run(ctx, p.CheckReadiness, p.ProposeClaims, p.AuditAccount)
}

// Connect returns an error with the reason insufficient_bond if the identity is neither bonded nor eliminated.
// The caller runs ProposeClaims and AuditAccount, and calls Close.
func Connect(ctx context.Context, config Config, runtime *service.Runtime) (*Proposer, error) {
	signer, err := config.Key.Open(ctx, runtime)
	if err != nil {
		return nil, err
	}
	connection, err := agent.New(config.Config, signer, runtime)
	if err != nil {
		return nil, err
	}
	p := &Proposer{Agent: connection, Signer: signer}
	p.Arbiter.Preconnect()
	err = p.Connect(ctx)
	if err == nil {
		err = p.checkInitialBond(ctx)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	p.AddEpochGauge("arbiter_agent_backed_epoch", "Last epoch whose correct claim is resolved or backed by this agent.",
		func(view agent.View) protocol.Uint64 { return view.BackedEpoch })
	p.AddGauge("arbiter_agent_max_ack_seconds", "Longest time from the first send of a submission to its final answer.",
		func() float64 { return p.recordAckTime(0).Seconds() })
	p.AddGauge("arbiter_agent_underfunded", "1 if the balance is below the bond in force or a scheduled bond.",
		func() float64 {
			if p.isUnderfunded.Load() {
				return 1
			}
			return 0
		})
	return p, nil
}

// CheckReadiness returns nil if the correct claim of every sealed epoch is resolved or backed, and the next can be.
func (p *Proposer) CheckReadiness() error {
	view, _ := p.Tracker.Watch()
	switch {
	case p.isEliminated.Load():
		return p.checkNotEliminated()
	case errors.Is(view.Err, agent.ErrDiverged):
		return view.Err
	case view.Refusal != nil:
		return view.Refusal
	case view.BackedEpoch < view.SealedEpoch:
		return fmt.Errorf("%d of %d sealed epochs are backed", view.BackedEpoch, view.SealedEpoch)
	}
	return p.checkBalance(*p.balance.Load(), view.Rules.Parameters.Bond)
}

// SubmitAll signs the submissions and sends them in order, without waiting for each result.
// A replica that delays them is bypassed.
func (p *Proposer) SubmitAll(ctx context.Context, submissions ...*protocol.Submission) ([]client.Outcome, error) {
	if err := p.Domain.SignAll(ctx, p.Signer, submissions...); err != nil {
		return nil, err
	}
	startTime := time.Now()
	outcomes := p.Arbiter.SubmitAll(ctx, submissions)
	p.recordAckTime(time.Since(startTime))
	return outcomes, nil
}

// recordAckTime returns the longest recorded time.
func (p *Proposer) recordAckTime(ackTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxAckTime = max(p.maxAckTime, ackTime)
	return p.maxAckTime
}
