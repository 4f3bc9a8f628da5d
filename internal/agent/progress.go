package agent

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

const maxSealsPerQuery = 256

func (t *Tracker) getPosition() position {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.position
}

// observeSummary takes a linearizable summary and the tracker's position from before its request. A summary that is
// behind that position shows a restore; one that was only overtaken in flight does not.
func (t *Tracker) observeSummary(summary protocol.Summary, requestPosition position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case summary.EventCount < requestPosition.eventCount || summary.SubmissionCount < requestPosition.submissionCount:
		t.replaceHistory(summary)
	case summary.EventCount < t.position.eventCount:
		// Under load the stream overtakes most summaries, and it does not report the claims that a revocation orphans.
		t.nowMs = max(t.nowMs, summary.NowMs)
		if summary.FrozenUntilMs > t.frozenUntilMs {
			t.frozenUntilMs = summary.FrozenUntilMs
			t.discardConclusions()
		}
	case summary.SealedEpoch < t.view.SealedEpoch || summary.ResolvedEpoch < t.view.ResolvedEpoch,
		summary.ResolvedEpoch == t.view.ResolvedEpoch && summary.ResolvedClaimID != t.resolved.LastID:
		t.replaceHistory(summary)
	case summary.FrozenUntilMs != t.frozenUntilMs:
		// A revocation as compromised may have voided seals, which other ones have already replaced.
		t.replaceHistory(summary)
	default:
		t.nowMs = max(t.nowMs, summary.NowMs)
		t.position.eventCount = summary.EventCount
		t.position.submissionCount = max(t.position.submissionCount, summary.SubmissionCount)
		t.advanceProgress(summary.SealedEpoch, NewChain(summary), summary.ConfigVersion)
	}
}

// observeEvents applies the events that directly follow the tracker's position.
func (t *Tracker) observeEvents(events []protocol.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sealedEpoch := t.view.SealedEpoch
	resolved := t.resolved
	configVersion := t.configVersion
	for index := range events {
		event := &events[index]
		if event.Number != t.position.eventCount+1 {
			continue
		}
		t.position.eventCount++
		switch event.Kind {
		case protocol.EventSealed:
			sealedEpoch = event.Epoch
			t.seals[event.Epoch] = event.InputsRoot
		case protocol.EventSealsVoided:
			sealedEpoch = event.Epoch - 1
			t.discardConclusions()
		case protocol.EventResolved:
			resolved = Chain{LastEpoch: event.Epoch, LastID: event.ClaimID, LastRoot: event.Root}
		case protocol.EventConfigChanged:
			configVersion = event.ConfigVersion
		}
	}
	t.advanceProgress(sealedEpoch, resolved, configVersion)
}

// replaceHistory continues from a summary that need not extend the earlier ones. It requires the mutex.
func (t *Tracker) replaceHistory(summary protocol.Summary) {
	t.position = position{eventCount: summary.EventCount, submissionCount: summary.SubmissionCount}
	t.resolved = NewChain(summary)
	t.configVersion = summary.ConfigVersion
	t.nowMs = summary.NowMs
	t.frozenUntilMs = summary.FrozenUntilMs
	t.view.SealedEpoch = summary.SealedEpoch
	t.view.ResolvedEpoch = summary.ResolvedEpoch
	// Version 0 makes loadRules read the rules again.
	rules := *t.view.Rules
	rules.ConfigVersion = 0
	t.view.Rules = &rules
	t.discardConclusions()
}

// advanceProgress requires the mutex.
func (t *Tracker) advanceProgress(sealedEpoch protocol.Uint64, resolved Chain, configVersion protocol.Uint64) {
	view := &t.view
	if sealedEpoch == view.SealedEpoch && resolved.LastEpoch == view.ResolvedEpoch && configVersion == t.configVersion {
		return
	}
	view.SealedEpoch = sealedEpoch
	t.configVersion = configVersion
	if resolved.LastEpoch > view.ResolvedEpoch {
		t.advanceResolution(resolved)
	}
	t.extendChain()
	t.notifyWatchers()
}

// advanceResolution requires the mutex.
func (t *Tracker) advanceResolution(resolved Chain) {
	view := &t.view
	t.resolved = resolved
	view.ResolvedEpoch = resolved.LastEpoch
	deleteBefore(t.seals, resolved.LastEpoch+1)
	claim := view.Chain.FindClaim(resolved.LastEpoch)
	if claim == nil || claim.ID != resolved.LastID || claim.GetRoot() != resolved.LastRoot {
		t.discardChain()
		return
	}
	t.confirmedClaimID = claim.ID
	view.Chain.Claims = view.Chain.GetClaimsAfter(resolved.LastEpoch)
	if view.BackedEpoch < resolved.LastEpoch {
		view.BackedEpoch = resolved.LastEpoch
		view.Refusal = nil
	}
}

// loadSeals reads the seals that the chain waits for and that no event has delivered.
func (t *Tracker) loadSeals(ctx context.Context) error {
	t.mutex.Lock()
	view := t.view
	_, isKnown := t.seals[view.Chain.LastEpoch+1]
	t.mutex.Unlock()
	if isKnown || view.Chain.LastEpoch >= view.SealedEpoch {
		return nil
	}
	epochs, err := t.arbiter.getEpochs(ctx, view.Chain.LastEpoch+1, maxSealsPerQuery)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, epoch := range epochs {
		if epoch.InputsRoot != nil && t.view.Generation == view.Generation {
			t.seals[epoch.Epoch] = *epoch.InputsRoot
		}
	}
	t.extendChain()
	return nil
}

// loadRules reads the rules if the arbiter has reported a newer version than the view's.
func (t *Tracker) loadRules(ctx context.Context) error {
	t.mutex.Lock()
	expectedVersion := t.configVersion
	isCurrent := t.view.Rules.ConfigVersion >= expectedVersion
	t.mutex.Unlock()
	if isCurrent {
		return nil
	}
	rules, err := t.arbiter.getRules(ctx)
	if err != nil {
		return err
	}
	if rules.ConfigVersion < expectedVersion {
		return fmt.Errorf("the replica has configVersion %d, expected %d", rules.ConfigVersion, expectedVersion)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.view.Rules = &rules
	t.notifyWatchers()
	return nil
}
