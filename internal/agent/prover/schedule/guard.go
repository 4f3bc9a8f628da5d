package schedule

import (
	"context"
	"slices"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/protocol"
)

// guard is what the prover knew when it planned a proof.
type guard struct {
	chain       agent.Chain
	backedEpoch protocol.Uint64
	// marginMs is the time before its deadline from which a claim counts as resolvable.
	marginMs protocol.Uint64
}

// IsSafe reports whether the proof can't release a claim other than a correct one. Only epochs that the prover does
// not back are at risk. The caller asks just before it sends the proof, because the schedule's own knowledge may be
// arbitrarily old after a pause or a partition.
func (p *Proof) IsSafe(ctx context.Context, reader Reader) (bool, error) {
	summary, err := reader.GetSummary(ctx)
	if err != nil || summary.SealedEpoch <= p.guard.backedEpoch {
		return err == nil, err
	}
	horizonMs := summary.NowMs + p.guard.marginMs
	unbacked := p.guard.chain.GetClaimsAfter(max(p.guard.backedEpoch, summary.ResolvedEpoch))
	var convicted map[protocol.Address]bool
	if len(unbacked) > 0 {
		convicted, err = p.listConvictedBackers(ctx, reader)
		if err != nil {
			return false, err
		}
	}
	for _, correct := range unbacked {
		released, err := p.findReleasedClaim(ctx, reader, correct, convicted, horizonMs)
		if err != nil || released == nil {
			return err == nil, err
		}
		if released.ID != correct.ID {
			return false, nil
		}
	}
	// Any claim of the first epoch that can't be judged may be wrong, and the oldest have the earliest deadlines.
	unjudged, err := reader.GetChildClaims(ctx, p.guard.chain.LastID, 0, protocol.MaxListedClaims)
	isResolvable := func(claim protocol.Claim) bool { return horizonMs >= claim.DeadlineMs }
	return err == nil && !slices.ContainsFunc(unjudged.Items, isResolvable), err
}

// getResolutionMs returns the time from which a claim without siblings resolves.
func getResolutionMs(claim *protocol.Claim) protocol.Uint64 {
	if claim.NeedsEndorsement() {
		return claim.FallbackDeadlineMs
	}
	if claim.Proven {
		return 0
	}
	return claim.DeadlineMs
}

// listConvictedBackers returns the identities that the proof eliminates.
func (p *Proof) listConvictedBackers(ctx context.Context, reader Reader) (map[protocol.Address]bool, error) {
	convicted := map[protocol.Address]bool{}
	var claims []protocol.Claim
	for _, t := range p.targets {
		if slices.ContainsFunc(claims, func(claim protocol.Claim) bool { return claim.ID == t.claimID }) {
			continue
		}
		claim, err := reader.GetClaim(ctx, t.claimID)
		if err != nil {
			return nil, err
		}
		if claim != nil {
			claims = append(claims, *claim)
		}
	}
	if p.dispute != nil {
		siblings, err := client.CollectItems(ctx, listChildren(reader, p.dispute.claim.Parent), 0)
		if err != nil {
			return nil, err
		}
		claims = slices.DeleteFunc(siblings, func(claim protocol.Claim) bool { return !p.convictsClaim(&claim) })
	}
	for _, claim := range claims {
		if err := completeBackers(ctx, reader, &claim); err != nil {
			return nil, err
		}
		for _, backer := range claim.Backers {
			convicted[backer] = true
		}
	}
	return convicted, nil
}

func (p *Proof) convictsClaim(claim *protocol.Claim) bool {
	if p.dispute != nil {
		return claim.Parent == p.dispute.claim.Parent && claim.ID != p.dispute.claim.ID
	}
	return slices.Contains(p.Submission.ProveFault.Targets, claim.ID)
}

// findReleasedClaim returns a claim in the tournament of correct that the proof could let resolve by horizonMs, or nil.
//
// The proof publishes its receipts, with which attackers can convict their own claims. So a wrong claim counts as
// blocked only by the correct claim, and not by wrong siblings. If it is endorsed and the correct claim is not, the
// prover can't back the latter, whose backers may be attackers too. A validity proof then decides the epoch.
func (p *Proof) findReleasedClaim(
	ctx context.Context, reader Reader, correct *agent.Claim, convicted map[protocol.Address]bool,
	horizonMs protocol.Uint64,
) (*protocol.Claim, error) {
	blocker, err := reader.GetClaim(ctx, correct.ID)
	if err != nil || (blocker != nil && blocker.Status == protocol.StatusResolved) {
		return blocker, err
	}
	blocker, err = p.predictClaim(ctx, reader, blocker, convicted)
	if err != nil {
		return nil, err
	}
	hasWrongSurvivor := false
	for claim, err := range client.IterateItems(ctx, listChildren(reader, correct.Parent), 0) {
		if err != nil {
			return nil, err
		}
		survivor, err := p.predictClaim(ctx, reader, &claim, convicted)
		switch {
		case err != nil:
			return nil, err
		case survivor == nil || survivor.ID == correct.ID:
		case blocker != nil && p.canRelyOnBlocker(blocker):
			return nil, nil
		case horizonMs >= getResolutionMs(survivor) &&
			(blocker == nil || survivor.Endorsed || !blocker.NeedsEndorsement()):
			return survivor, nil
		default:
			hasWrongSurvivor = true
		}
	}
	if blocker == nil || hasWrongSurvivor || horizonMs < getResolutionMs(blocker) {
		return nil, nil
	}
	return blocker, nil
}

// canRelyOnBlocker reports whether a correct claim counts as blocking its siblings after the proof. Without vanguards
// its backers can be anyone, and can convict themselves with a receipt of its epoch or a later one. IsSafe reaches
// the claim only if the earlier epochs resolve, so their proofs are not held for it, which would be a deadlock.
func (p *Proof) canRelyOnBlocker(blocker *protocol.Claim) bool {
	return blocker.Endorsed || blocker.Proven || (!blocker.NeedsEndorsement() && p.getEpoch() < blocker.Epoch)
}

func (p *Proof) getEpoch() protocol.Uint64 {
	if p.dispute != nil {
		return p.dispute.claim.Epoch
	}
	return p.Submission.ProveFault.Receipt.Epoch
}

// predictClaim updates claim, which may be nil, to its state after the proof. It returns nil unless that is pending.
func (p *Proof) predictClaim(
	ctx context.Context, reader Reader, claim *protocol.Claim, convicted map[protocol.Address]bool,
) (*protocol.Claim, error) {
	if claim == nil || claim.Status != protocol.StatusPending || p.convictsClaim(claim) {
		return nil, nil
	}
	if err := completeBackers(ctx, reader, claim); err != nil {
		return nil, err
	}
	claim.Proven = claim.Proven || (p.dispute != nil && claim.ID == p.dispute.claim.ID)
	if !claim.Proven && !slices.ContainsFunc(claim.Backers, func(a protocol.Address) bool { return !convicted[a] }) {
		return nil, nil
	}
	return claim, nil
}

func listChildren(reader Reader, parent protocol.Hash) client.PageFunc[protocol.Claim] {
	return func(ctx context.Context, cursor protocol.Uint64, limit int) (claimPage, error) {
		return reader.GetChildClaims(ctx, parent, cursor, limit)
	}
}
