package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// Without a majority of its nodes an agent waits, because a wrong claim forfeits its bond. This file holds the one
// exception, which only a prover makes: once a rival claim is half a window from resolving, the executors check the
// claim of each node that has answered, and the prover follows a claim whose every segment has a receipt.
//
// If the receipts are still missing shortly before the rival resolves, the prover follows a claim that none has
// refuted. That risks the bond, whereas silence would let the rival resolve unchecked.
//
// Both apply also while a prover waits for the certificate of a parent root that its nodes have pruned.

const (
	// rivalCheckInterval is the time between two searches for a rival claim while the nodes have no majority.
	rivalCheckInterval = 200 * time.Millisecond
	// The checks start W / checkLeadDivisor before a rival can resolve, and time out W / timeoutLeadDivisor before.
	checkLeadDivisor   = 2
	timeoutLeadDivisor = 8
	// minProposalLead is the time that late checks leave for the proposal.
	minProposalLead = 2 * time.Second
	// maxComparedRivals limits the reads that precede a check.
	maxComparedRivals = 8
)

// opposeRivals runs until ctx ends.
func (t *Tracker) opposeRivals(ctx context.Context) {
	if t.Executors == nil {
		return
	}
	checks := &claimChecks{
		executors: t.Executors, listRivalSegments: t.listRivalSegments, byClaimID: map[protocol.Hash]*claimCheck{},
	}
	defer checks.workers.Wait()
	for ticks := time.Tick(rivalCheckInterval); Receive(ctx, ticks); {
		for hasAdvanced := true; hasAdvanced; {
			view, chains := t.listMinorityChains()
			hasAdvanced = t.appendMinorityClaims(view, t.selectMinorityClaims(ctx, view, chains, checks))
		}
	}
}

// appendMinorityClaims extends the chain, unless it has changed since view, and reports whether it has.
func (t *Tracker) appendMinorityClaims(view View, claims []*Claim) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(claims) == 0 || t.view.Generation != view.Generation || t.view.Chain.LastID != view.Chain.LastID {
		return false
	}
	for _, claim := range claims {
		t.view.Chain.AppendSealedEpoch(claim.InputsRoot, claim.Checkpoints)
	}
	t.requireAllVotes(t.view.Chain.LastEpoch)
	t.extendChain()
	t.notifyWatchers()
	return true
}

// selectMinorityClaims returns the prefix of one of the chains that the agent must follow now, or nil.
func (t *Tracker) selectMinorityClaims(ctx context.Context, view View, chains []Chain, checks *claimChecks) []*Claim {
	checks.retainChecks(chains)
	chains = slices.DeleteFunc(chains, func(chain Chain) bool { return checks.hasVerdict(chain, verdictRefuted) })
	window := view.Rules.Parameters.Window()
	checkHorizonMs := t.getHorizonMs(window / checkLeadDivisor)
	isUnconfirmed := func(chain Chain) bool { return !checks.hasVerdict(chain, verdictConfirmed) }
	if confirmed := slices.DeleteFunc(slices.Clone(chains), isUnconfirmed); len(confirmed) > 0 {
		claims := t.findOpposingClaims(ctx, confirmed, checkHorizonMs)
		return claims[:min(len(claims), 1)]
	}
	if t.findOpposingClaims(ctx, chains, checkHorizonMs) == nil {
		return nil
	}
	isParentUnknown := errors.Is(view.Err, errParentUnconfirmed) && !t.hasNodeWithRoot(view.Chain)
	checks.startChecks(ctx, chains, isParentUnknown)
	// An executor refuses a wrong pre-root before it proves anything. Slow or absent executors refute no parent.
	if isParentUnknown && (checks.isParentRefused() || time.Since(checks.startTime) < maxComparisonTimeout) {
		return nil
	}
	// Checks that start late get about half of the remaining time.
	timeoutHorizonMs := t.getHorizonMs(min(window/timeoutLeadDivisor, minProposalLead+time.Since(checks.startTime)))
	return t.findOpposingClaims(ctx, t.selectPlausibleChains(ctx, chains), timeoutHorizonMs)
}

// hasNodeWithRoot reports whether any node has reported the last root of chain.
func (t *Tracker) hasNodeWithRoot(chain Chain) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.sources, func(s *source) bool { return s.hasLastRoot(chain) })
}

// getHorizonMs returns the arbiter time that is lead from now.
func (t *Tracker) getHorizonMs(lead time.Duration) protocol.Uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nowMs + protocol.Uint64(lead.Milliseconds())
}

// listMinorityChains returns the view, and each node's continuation of its chain. It omits the answers that the other
// nodes have not had the comparison timeout to outvote, as after a restart shortly before a deadline.
func (t *Tracker) listMinorityChains() (view View, chains []Chain) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sources {
		chain := t.view.Chain
		chain.Claims = nil
		for t.view.isVerified && chain.LastEpoch < t.view.SealedEpoch {
			epoch := chain.LastEpoch + 1
			seal, isKnown := t.seals[epoch]
			checkpoints, err := s.getCheckpoints(epoch, chain.LastRoot, seal)
			if !isKnown || err != nil || time.Since(s.epochs[epoch].readTime) < t.getComparisonTimeout() {
				break
			}
			if t.isRefutedByMajority(epoch, chain.LastRoot, seal) {
				break
			}
			chain.AppendSealedEpoch(seal, checkpoints)
		}
		if len(chain.Claims) > 0 {
			chains = append(chains, chain)
		}
	}
	return t.view, chains
}

// isRefutedByMajority reports whether a majority has another parent root or other inputs, as after a false seal.
// It requires the mutex.
func (t *Tracker) isRefutedByMajority(epoch protocol.Uint64, parentRoot, seal protocol.Hash) bool {
	return t.isTrueForMajority(func(s *source) bool {
		_, err := s.getCheckpoints(epoch, parentRoot, seal)
		return errors.Is(err, ErrOtherChain)
	})
}

// findOpposingClaims returns the shortest prefix of one of the chains whose last claim has an urgent rival, or nil.
// It searches all their epochs, because a wrong child can resolve in the same instant as its correct parent.
func (t *Tracker) findOpposingClaims(ctx context.Context, chains []Chain, horizonMs protocol.Uint64) []*Claim {
	for _, chain := range chains {
		for index, own := range chain.Claims {
			hasRival, isPending := t.searchTournament(ctx, own, horizonMs)
			if hasRival {
				return chain.Claims[:index+1]
			}
			if !isPending {
				break // The claim has no children.
			}
		}
	}
	return nil
}

// searchTournament reports whether a sibling of own could resolve by horizonMs, and if not, whether own is pending.
// Both are false after an error.
func (t *Tracker) searchTournament(
	ctx context.Context, own *Claim, horizonMs protocol.Uint64,
) (hasRival, isPending bool) {
	readCount := 0
	for claim, err := range client.IterateItems(ctx, t.listSiblings(own), 0) {
		if err != nil {
			return false, false
		}
		if readCount++; readCount > protocol.MaxListedClaims && claim.DeadlineMs > horizonMs {
			break // The remaining claims and their children are younger.
		}
		deadlineMs := claim.DeadlineMs
		if claim.NeedsEndorsement() {
			deadlineMs = claim.FallbackDeadlineMs
		}
		if claim.ID != own.ID && deadlineMs <= horizonMs {
			return true, false
		}
		isPending = isPending || claim.ID == own.ID
	}
	return false, isPending
}

func (t *Tracker) listSiblings(own *Claim) client.PageFunc[protocol.Claim] {
	return func(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Claim], error) {
		return t.arbiter.getChildClaims(ctx, own.Parent, cursor, limit)
	}
}

// listRivalSegments returns the segments at which the oldest siblings of own first differ from it. If one of them is
// correct, the receipt of its segment refutes own. An error shortens the result, which only orders the jobs.
func (t *Tracker) listRivalSegments(ctx context.Context, own *Claim) (segments []protocol.Uint64) {
	for rival, err := range client.IterateItems(ctx, t.listSiblings(own), 0) {
		if err != nil || len(segments) == maxComparedRivals {
			break
		}
		checkpoints, err := t.arbiter.getCheckpoints(ctx, rival.ID)
		if err != nil {
			break
		}
		for segment := range min(len(checkpoints), len(own.Checkpoints)) {
			if checkpoints[segment] != own.Checkpoints[segment] {
				segments = append(segments, protocol.Uint64(segment))
				break
			}
		}
	}
	return segments
}

// selectPlausibleChains returns the chains that may be followed without receipts: those that contradict no pending
// claim of another chain. So one wrong node and one dead node forfeit no bond against the correct claim.
func (t *Tracker) selectPlausibleChains(ctx context.Context, chains []Chain) []Chain {
	return slices.DeleteFunc(slices.Clone(chains), func(chain Chain) bool {
		return slices.ContainsFunc(chains, func(other Chain) bool {
			for index := range min(len(chain.Claims), len(other.Claims)) {
				if id := other.Claims[index].ID; id != chain.Claims[index].ID {
					claim, err := t.arbiter.getClaim(ctx, id)
					return err != nil || (claim != nil && claim.Status == protocol.StatusPending)
				}
			}
			return false
		})
	})
}
