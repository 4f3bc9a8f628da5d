package proposer

import (
	"context"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/protocol"
)

const auditInterval = 500 * time.Millisecond

// AuditAccount checks periodically that the arbiter still holds the bond and every acknowledged proposal.
func (p *Proposer) AuditAccount(ctx context.Context) error {
	for ticks := time.Tick(auditInterval); agent.Receive(ctx, ticks); {
		err := p.auditProposals(ctx)
		if err != nil && ctx.Err() == nil {
			p.Logger.Warn("the account was not checked", "error", err)
		}
	}
	return nil
}

// auditProposals notices proposals that a restore has lost or a revocation has orphaned.
func (p *Proposer) auditProposals(ctx context.Context) error {
	// In this order of reads, concurrent proposals and resolutions can only make the account look larger.
	view, _ := p.Tracker.Watch()
	account, err := p.readAccount(ctx)
	if err != nil || view.ResolvedEpoch+account.PendingProposals >= view.BackedEpoch {
		return err
	}
	summary, err := p.Arbiter.GetSummary(ctx)
	if err == nil && summary.ResolvedEpoch+account.PendingProposals < view.BackedEpoch {
		p.Logger.Warn("acknowledged proposals are no longer pending",
			"pending_proposals", uint64(account.PendingProposals),
			"expected", uint64(view.BackedEpoch-summary.ResolvedEpoch))
		p.Tracker.Reset()
	}
	return err
}

// checkInitialBond also accepts a balance that only an elimination or a later rise of the bond has made too small, so
// that a prover can be restarted and go on proving.
func (p *Proposer) checkInitialBond(ctx context.Context) error {
	account, err := p.readAccount(ctx)
	if err != nil || account.Eliminated || account.Balance.Cmp(p.Domain.Bond) >= 0 || account.PendingProposals > 0 {
		return err
	}
	shortfall := p.checkBalance(account.Balance, p.GetParameters().Bond)
	if view, _ := p.Tracker.Watch(); shortfall == nil || view.Rules.GovernanceCount == 0 {
		return shortfall
	}
	for record, err := range client.IterateItems(ctx, p.Arbiter.GetGovernance, 0) {
		if err != nil {
			return fmt.Errorf("read the earlier bonds: %w", err)
		}
		if record.Effect != nil && account.Balance.Cmp(record.Effect.Parameters.Bond) >= 0 {
			return nil
		}
	}
	return shortfall
}

func (p *Proposer) checkNotEliminated() error {
	if !p.isEliminated.Load() {
		return nil
	}
	return protocol.Errorf(protocol.ReasonEliminated,
		"account %s has been eliminated: check the rollup nodes and the executors, then bond a new key",
		p.Signer.Address())
}

// readAccount records the balance, and whether the identity is eliminated.
func (p *Proposer) readAccount(ctx context.Context) (protocol.Account, error) {
	account, err := p.Arbiter.GetAccount(ctx, p.Signer.Address())
	if err != nil {
		return account, fmt.Errorf("read account %s: %w", p.Signer.Address(), err)
	}
	wasEliminated := p.isEliminated.Swap(account.Eliminated)
	if account.Eliminated && !wasEliminated {
		p.Logger.Error("no further claim can be backed", "error", p.checkNotEliminated())
	}
	p.balance.Store(&account.Balance)
	view, _ := p.Tracker.Watch()
	shortfall := p.checkBalance(account.Balance, findHighestBond(view.Rules))
	wasUnderfunded := p.isUnderfunded.Swap(shortfall != nil)
	if shortfall != nil && !wasUnderfunded {
		p.Logger.Warn("the balance is below the bond in force or a scheduled one", "error", shortfall)
	}
	return account, nil
}

func (p *Proposer) checkBalance(balance, bond protocol.Amount) error {
	if balance.Cmp(bond) >= 0 {
		return nil
	}
	return protocol.Errorf(protocol.ReasonInsufficientBond,
		"account %s has a balance of %s and needs a deposit of at least the bond, %s",
		p.Signer.Address(), balance, bond)
}

// findHighestBond returns the largest of the bond in force and those of the pending changes.
func findHighestBond(rules *protocol.Rules) protocol.Amount {
	bond := rules.Parameters.Bond
	for _, record := range rules.PendingChanges {
		if record.Change != nil && record.Change.Bond.Cmp(bond) > 0 {
			bond = record.Change.Bond
		}
	}
	return bond
}
