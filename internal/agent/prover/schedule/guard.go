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
		survivor, err := p.findLoneSurvivor(ctx, reader, correct.Parent, convicted)
		switch {
		case err != nil:
			return false, err
		case survivor == nil || horizonMs < getResolutionMs(survivor):
			return true, nil
		case survivor.ID != correct.ID:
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

// findLoneSurvivor returns the only child of parent that the proof leaves pending, or nil if it leaves none or several.
func (p *Proof) findLoneSurvivor(
	ctx context.Context, reader Reader, parent protocol.Hash, convicted map[protocol.Address]bool,
) (survivor *protocol.Claim, err error) {
	for claim, err := range client.IterateItems(ctx, listChildren(reader, parent), 0) {
		if err != nil {
			return nil, err
		}
		claim.Proven = claim.Proven || (p.dispute != nil && claim.ID == p.dispute.claim.ID)
		if err := completeBackers(ctx, reader, &claim); err != nil {
			return nil, err
		}
		keepsBacker := slices.ContainsFunc(claim.Backers, func(a protocol.Address) bool { return !convicted[a] })
		if p.convictsClaim(&claim) || (!keepsBacker && !claim.Proven) {
			continue
		}
		if survivor != nil {
			return nil, nil
		}
		survivor = &claim
	}
	return survivor, nil
}

func listChildren(reader Reader, parent protocol.Hash) client.PageFunc[protocol.Claim] {
	return func(ctx context.Context, cursor protocol.Uint64, limit int) (claimPage, error) {
		return reader.GetChildClaims(ctx, parent, cursor, limit)
	}
}
