package proposer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

const (
	// maxCheckpointsPerBatch bounds the proposals in flight to 1 MiB.
	maxCheckpointsPerBatch = 32 << 10
	maxClaimsPerBatch      = 512
	auditInterval          = time.Second
)

// ProposeClaims backs each claim of the correct chain as soon as it is known, until ctx ends.
func (p *Proposer) ProposeClaims(ctx context.Context) error {
	batchSize := min(maxClaimsPerBatch, maxCheckpointsPerBatch/p.Domain.SegmentCount())
	var backoff agent.Backoff
	for ctx.Err() == nil {
		view, changed := p.Tracker.Watch()
		claims := view.Chain.GetClaimsAfter(protocol.Uint64(p.backedEpoch.Load()))
		if len(claims) == 0 || len(p.lossDetected) > 0 {
			select {
			case <-p.lossDetected:
				p.backedEpoch.Store(0)
			case <-changed:
			case <-ctx.Done():
			}
		} else if err := p.proposeBatch(ctx, claims[:min(len(claims), batchSize)]); err != nil && ctx.Err() == nil {
			p.Logger.Warn("proposal failed and will be retried", "error", err)
			backoff.Wait(ctx)
		} else {
			backoff.Reset()
		}
	}
	return nil
}

// proposeBatch advances backedEpoch over the leading claims that need no further proposal.
func (p *Proposer) proposeBatch(ctx context.Context, claims []*agent.Claim) error {
	ctx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
	defer cancel()
	submissions := make([]*protocol.Submission, len(claims))
	for index, claim := range claims {
		// A repeated nonce would return the first result, even if that proposal has been orphaned since.
		submissions[index] = &protocol.Submission{
			Propose: &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints, Nonce: protocol.Uint64(rand.Uint64())},
		}
	}
	outcomes, err := p.SubmitAll(ctx, submissions...)
	if err != nil {
		return err
	}
	for index, outcome := range outcomes {
		reason := protocol.GetReason(outcome.Err)
		if outcome.Err != nil && reason != protocol.ReasonAlreadyProposed && reason != protocol.ReasonEpochResolved {
			return fmt.Errorf("epoch %d: %w", claims[index].Epoch, outcome.Err)
		}
		p.backedEpoch.Store(uint64(claims[index].Epoch))
	}
	last := claims[len(claims)-1]
	p.Logger.Info("backed the correct claims", "first_epoch", uint64(claims[0].Epoch), "last_epoch", uint64(last.Epoch), "last_claim_id", last.ID)
	return nil
}

// AuditProposals checks periodically that the arbiter still holds the bond and every acknowledged proposal.
// A retry can reorder a batch, so that a child is accepted on another identity's copy of its parent, and is orphaned
// with that copy before the own proposal of the parent arrives.
func (p *Proposer) AuditProposals(ctx context.Context) error {
	for ticks := time.Tick(auditInterval); agent.Receive(ctx, ticks); {
		// In this order of reads, concurrent proposals and resolutions can only make the account look larger.
		backedEpoch := protocol.Uint64(p.backedEpoch.Load())
		account, err := p.getBondedAccount(ctx)
		if err != nil {
			return err
		}
		summary, err := p.Arbiter.GetSummary(ctx)
		if err == nil && summary.ResolvedEpoch+account.PendingProposals < backedEpoch && len(p.lossDetected) == 0 {
			p.Logger.Warn("acknowledged proposals are no longer pending", "pending_proposals", uint64(account.PendingProposals),
				"expected", uint64(backedEpoch-summary.ResolvedEpoch))
			p.lossDetected <- struct{}{}
		}
	}
	return nil
}
