package proposer

import (
	"context"
	"fmt"
	"math/rand/v2"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/protocol"
)

const (
	// maxCheckpointsPerBatch bounds the proposals in flight to 1 MiB.
	maxCheckpointsPerBatch = 32 << 10
	maxClaimsPerBatch      = 512
)

// ProposeClaims backs each claim of the correct chain as soon as it is known, until ctx ends.
func (p *Proposer) ProposeClaims(ctx context.Context) error {
	batchSize := min(maxClaimsPerBatch, maxCheckpointsPerBatch/p.Domain.SegmentCount())
	backoff := agent.NewBackoff()
	for ctx.Err() == nil {
		view, changed := p.Tracker.Watch()
		claims := view.Chain.GetClaimsAfter(view.BackedEpoch)
		if len(claims) == 0 {
			agent.Receive(ctx, changed)
			continue
		}
		claims = claims[:min(len(claims), batchSize)]
		if view.Refusal != nil {
			claims = claims[:1]
		}
		backedCount, err := p.proposeBatch(ctx, claims)
		p.Tracker.RecordBacking(view.Generation, view.BackedEpoch+protocol.Uint64(backedCount), selectRefusal(err))
		if backedCount > 0 {
			backoff.Reset()
			last := claims[backedCount-1]
			p.Logger.Info("backed the correct claims",
				"first_epoch", uint64(claims[0].Epoch), "last_epoch", uint64(last.Epoch), "last_claim_id", last.ID)
		}
		if err != nil && ctx.Err() == nil {
			if view.Refusal == nil {
				p.Logger.Warn("proposal failed and will be retried", "error", err)
			}
			backoff.Wait(ctx)
		}
	}
	return nil
}

// selectRefusal returns err if the same proposal will be rejected until someone else acts, and otherwise nil.
func selectRefusal(err error) error {
	switch client.GetRejection(err) {
	case protocol.ReasonEntryClosed, protocol.ReasonInsufficientBond, protocol.ReasonClaimFaulty,
		protocol.ReasonEliminated:
		return err
	default:
		return nil
	}
}

// proposeBatch returns the number of leading claims that need no further proposal.
func (p *Proposer) proposeBatch(ctx context.Context, claims []*agent.Claim) (int, error) {
	// A replica would count these proposals as junk.
	if err := p.checkNotEliminated(); err != nil {
		return 0, err
	}
	if err := p.checkBalance(*p.balance.Load(), p.GetParameters().Bond); err != nil {
		return 0, err
	}
	submissions := make([]*protocol.Submission, len(claims))
	for index, claim := range claims {
		// A repeated nonce would return the first result, even if that proposal has been orphaned since.
		nonce := protocol.Uint64(rand.Uint64())
		submissions[index] = &protocol.Submission{
			Propose: &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints, Nonce: nonce},
		}
	}
	outcomes, err := p.SubmitAll(ctx, submissions...)
	if err != nil {
		return 0, err
	}
	backedCount, err := countBackedClaims(outcomes)
	if err != nil {
		return backedCount, fmt.Errorf("epoch %d: %w", claims[backedCount].Epoch, err)
	}
	return backedCount, nil
}

// countBackedClaims counts a claim only if its answer is known to follow its parent's. Retries can reorder a batch, so
// that a child is accepted on another identity's copy of its parent, and is orphaned with that copy.
func countBackedClaims(outcomes []client.Outcome) (int, error) {
	var parentSequence protocol.Uint64
	for index, outcome := range outcomes {
		reason := client.GetRejection(outcome.Err)
		if outcome.Err != nil && reason != protocol.ReasonAlreadyProposed && reason != protocol.ReasonEpochResolved {
			return index, outcome.Err
		}
		// A rejection has sequence 0.
		if outcome.Result.Sequence < parentSequence {
			return index, nil
		}
		parentSequence = outcome.Result.Sequence
	}
	return len(outcomes), nil
}
