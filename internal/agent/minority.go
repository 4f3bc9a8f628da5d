package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/protocol"
)

// Without a majority of its nodes an agent waits, because a wrong claim forfeits its bond. This file holds the one
// exception: once a rival claim is half a window from resolving, the agent follows a node that has answered. A dispute
// then lets a proof decide the epoch, whereas silence would let the rival resolve unchecked.

// rivalCheckInterval is the time between two searches for a rival claim while the nodes have no majority.
const rivalCheckInterval = 200 * time.Millisecond

// opposeRivals runs until ctx ends.
func (t *Tracker) opposeRivals(ctx context.Context) {
	for ticks := time.Tick(rivalCheckInterval); Receive(ctx, ticks); {
		view, chains := t.listMinorityChains()
		claims := t.findOpposingClaims(ctx, view, chains)
		t.mutex.Lock()
		if len(claims) > 0 && t.view.Generation == view.Generation && t.view.Chain.LastID == view.Chain.LastID {
			for _, claim := range claims {
				t.view.Chain.AppendSealedEpoch(claim.InputsRoot, claim.Checkpoints)
			}
			t.requireAllVotes(t.view.Chain.LastEpoch)
			t.extendChain()
			t.notifyWatchers()
		}
		t.mutex.Unlock()
	}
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
func (t *Tracker) findOpposingClaims(ctx context.Context, view View, chains []Chain) []*Claim {
	for nextEpoch := view.Chain.LastEpoch + 1; len(chains) > 0; {
		epochs, err := t.arbiter.getEpochs(ctx, nextEpoch, maxSealsPerQuery)
		if err != nil || len(epochs) == 0 {
			return nil
		}
		t.mutex.Lock()
		horizonMs := t.nowMs + view.Rules.Parameters.WindowMs/2
		t.mutex.Unlock()
		for _, epoch := range epochs {
			chains = selectPlausibleChains(chains, &epoch)
			for _, chain := range chains {
				if hasUrgentRival(&epoch, chain.FindClaim(epoch.Epoch).ID, horizonMs) {
					return chain.Claims[:epoch.Epoch-view.Chain.LastEpoch]
				}
			}
		}
		nextEpoch += protocol.Uint64(len(epochs))
	}
	return nil
}

// selectPlausibleChains keeps the chains that reach an epoch. If a vanguard has endorsed the claim of some, it keeps
// only those, so that one wrong node and one dead node forfeit no bond against the correct claim.
func selectPlausibleChains(chains []Chain, epoch *protocol.Epoch) []Chain {
	var all, endorsed []Chain
	for _, chain := range chains {
		own := chain.FindClaim(epoch.Epoch)
		if own == nil {
			continue
		}
		all = append(all, chain)
		if slices.ContainsFunc(epoch.Claims, func(c protocol.Claim) bool { return c.ID == own.ID && c.Endorsed }) {
			endorsed = append(endorsed, chain)
		}
	}
	if len(endorsed) > 0 {
		return endorsed
	}
	return all
}

// hasUrgentRival reports whether a claim of the epoch other than ownID could resolve by horizonMs.
func hasUrgentRival(epoch *protocol.Epoch, ownID protocol.Hash, horizonMs protocol.Uint64) bool {
	// An unlisted claim is younger than the listed ones, and may be endorsed.
	isListComplete := epoch.ClaimCount == protocol.Uint64(len(epoch.Claims))
	return slices.ContainsFunc(epoch.Claims, func(claim protocol.Claim) bool {
		deadlineMs := claim.DeadlineMs
		if isListComplete && claim.NeedsEndorsement() {
			deadlineMs = claim.FallbackDeadlineMs
		}
		return claim.ID != ownID && deadlineMs <= horizonMs
	})
}
