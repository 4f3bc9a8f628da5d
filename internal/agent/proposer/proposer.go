// Package proposer backs the correct claim of every sealed epoch, parents first.
package proposer

import (
	"context"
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
	Signer *protocol.Signer

	// backedEpoch is the last epoch up to which each correct claim is resolved or backed by Signer.
	backedEpoch atomic.Uint64
	// lossDetected asks for all pending claims to be proposed again.
	lossDetected chan struct{}

	mutex      sync.Mutex
	maxAckTime time.Duration
}

// Run runs a proposer until ctx ends or its identity has no bond.
func Run(ctx context.Context, config Config, runtime *service.Runtime) error {
	p, err := Connect(ctx, config, runtime)
	if err != nil {
		return err
	}
	defer p.Arbiter.Close()
	return p.Run(ctx, p.CheckReadiness, p.ProposeClaims, p.AuditProposals)
}

// Connect returns an error with the reason insufficient_bond or eliminated if the identity can't propose.
// The caller runs ProposeClaims and AuditProposals, and closes Proposer.Arbiter.
func Connect(ctx context.Context, config Config, runtime *service.Runtime) (*Proposer, error) {
	signer, err := config.Key.Load()
	if err != nil {
		return nil, err
	}
	connection, err := agent.Connect(ctx, config.Config, signer, runtime)
	if err != nil {
		return nil, err
	}
	p := &Proposer{Agent: connection, Signer: signer, lossDetected: make(chan struct{}, 1)}
	if _, err := p.getBondedAccount(ctx); err != nil {
		p.Arbiter.Close()
		return nil, err
	}
	p.AddGauge("arbiter_agent_backed_epoch", "Last epoch whose correct claim this agent has backed.",
		func() float64 { return float64(p.backedEpoch.Load()) })
	p.AddGauge("arbiter_agent_max_ack_seconds", "Longest time from the first send of a submission to its final answer.",
		func() float64 { return p.recordAckTime(0).Seconds() })
	return p, nil
}

func (p *Proposer) getBondedAccount(ctx context.Context) (protocol.Account, error) {
	account, err := p.Arbiter.GetAccount(ctx, p.Signer.Address())
	switch {
	case err != nil:
		err = fmt.Errorf("read account %s: %w", p.Signer, err)
	case account.Eliminated:
		err = protocol.Errorf(protocol.ReasonEliminated, "account %s has been eliminated: check the rollup node, then bond a new key", p.Signer)
	case account.Balance.Cmp(p.Domain.Bond) < 0:
		err = protocol.Errorf(protocol.ReasonInsufficientBond,
			"account %s has a balance of %s and needs a deposit of at least the bond, %s", p.Signer, account.Balance, p.Domain.Bond)
	}
	return account, err
}

// CheckReadiness returns nil if the correct claim of every sealed epoch is resolved or backed.
func (p *Proposer) CheckReadiness() error {
	view, _ := p.Tracker.Watch()
	if backedEpoch := max(protocol.Uint64(p.backedEpoch.Load()), view.ResolvedEpoch); backedEpoch < view.SealedEpoch {
		return fmt.Errorf("%d of %d sealed epochs are backed", backedEpoch, view.SealedEpoch)
	}
	return nil
}

// SubmitAll signs the submissions and sends them in order, without waiting for each result.
func (p *Proposer) SubmitAll(ctx context.Context, submissions ...*protocol.Submission) ([]client.Outcome, error) {
	for _, submission := range submissions {
		if _, err := p.Domain.Sign(submission, p.Signer); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	outcomes := p.Arbiter.SubmitAll(ctx, submissions)
	p.recordAckTime(time.Since(start))
	return outcomes, nil
}

// recordAckTime returns the longest recorded time.
func (p *Proposer) recordAckTime(ackTime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxAckTime = max(p.maxAckTime, ackTime)
	return p.maxAckTime
}
