package history

import (
	"cmp"
	"slices"
	"time"

	"arbiter/protocol"
)

// delayChecker measures how long each epoch took, on a history that the model has replayed.
type delayChecker struct {
	*checker
	// excluded holds, by start, the periods in which a fault stops all commits or no prover runs. The first add to the
	// delay bound by the protocol's rule on time, and the second are outside the promise's assumptions.
	excluded []Period
	// proposals holds, for each epoch, the proposals of its resolved claim by honest agents.
	proposals map[protocol.Uint64][]protocol.Result
	// attackers holds, for each epoch, the identities that backed another claim than the resolved one.
	attackers map[protocol.Uint64]map[protocol.Address]bool
}

// checkDelays bounds the two parts of each epoch's delay: from the seal to the honest proposal, and from there to the
// root.
func (c *checker) checkDelays() {
	d := delayChecker{
		checker:   c,
		excluded:  c.listExcludedPeriods(),
		proposals: map[protocol.Uint64][]protocol.Result{},
		attackers: map[protocol.Uint64]map[protocol.Address]bool{},
	}
	var seals, revocations []protocol.Result
	for _, result := range c.results.listValues() {
		isResolved := result.Epoch <= c.model.getResolvedEpoch()
		switch {
		case c.model.undone[result.Sequence]:
		case result.Kind == protocol.KindSeal && !isResolved:
			c.reportViolation(PromiseDelayBound, "epoch %d was sealed and never resolved", result.Epoch)
		case result.Kind == protocol.KindSeal:
			seals = append(seals, result)
		case result.Kind == protocol.KindPropose && isResolved:
			d.indexProposal(result)
		case result.Kind == protocol.KindGovernance:
			if revocation := c.writes[result.ID].Governance.Revoke; revocation != nil && revocation.Compromised {
				revocations = append(revocations, result)
			}
		}
	}
	for _, seal := range seals {
		if restore := d.findLastRestore(seal); restore != nil {
			d.checkDelayAfterRestore(seal, restore)
			continue
		}
		d.checkProposalDelay(seal, d.findProposalFrom(seal.Epoch, seal))
		// A revocation as compromised orphans the claim, which the agents must then propose again.
		opening := seal
		for _, revocation := range revocations {
			if seal.Sequence < revocation.Sequence &&
				revocation.Sequence <= c.model.resolved[seal.Epoch].resolvedSequence {
				opening = revocation
			}
		}
		proposal := d.findProposalFrom(seal.Epoch, opening)
		if opening != seal {
			d.checkProposalDelay(opening, proposal)
		}
		d.checkResolutionDelay(seal, proposal)
	}
}

// findLastRestore returns nil unless the epoch of seal was pending in an archive that was restored.
func (d *delayChecker) findLastRestore(seal protocol.Result) *restoreState {
	for _, restore := range slices.Backward(d.restores) {
		if seal.Sequence <= restore.Archived.SubmissionCount && seal.Epoch > restore.Archived.ResolvedEpoch {
			return restore
		}
	}
	return nil
}

// checkDelayAfterRestore is checkProposalDelay and checkResolutionDelay from the start of the restored voters, because
// a restore starts the windows again, and can orphan the honest claim.
func (d *delayChecker) checkDelayAfterRestore(seal protocol.Result, restore *restoreState) {
	end := d.roots.items[seal.Epoch].firstSeen
	if end < restore.RestoredAt {
		return
	}
	opening := seal
	opening.Sequence = restore.Restored.SubmissionCount
	window, attackers := d.inspectPendingEpochs(opening)
	delay := d.measureCounted(restore.StartedAt, end)
	limit := ResumeLimit + window + time.Duration(1+max(1, len(attackers)))*d.header.ProofTime
	d.recordMargin(CheckDeliveryAfterRestore, restore.StartedAt, delay, limit)
	if delay > limit {
		d.reportViolation(PromiseDelayBound,
			"epoch %d was restored at %s and delivered at %s: %s outside outages, limit %s for %d attackers",
			seal.Epoch, restore.StartedAt, end, delay, limit, len(attackers))
	}
}

// findProposalFrom returns the epoch's first honest proposal after opening, or opening if there is none.
func (d *delayChecker) findProposalFrom(epoch protocol.Uint64, opening protocol.Result) protocol.Result {
	for _, proposal := range d.proposals[epoch] {
		if proposal.Sequence > opening.Sequence {
			return proposal
		}
	}
	return opening
}

func (c *checker) listExcludedPeriods() []Period {
	excluded := slices.DeleteFunc(c.listStalls(), func(stall Period) bool {
		return stall.End-stall.Start < minStallDuration || !c.overlapsFault(stall.Start, stall.End)
	})
	excluded = append(excluded, c.periods[PeriodNoProver]...)
	slices.SortFunc(excluded, func(a, b Period) int { return cmp.Compare(a.Start, b.Start) })
	return excluded
}

func (c *checker) overlapsFault(start, end time.Duration) bool {
	return measureOverlap(c.periods[PeriodFault], start, end) > 0
}

func (d *delayChecker) indexProposal(result protocol.Result) {
	if result.ClaimID != d.model.resolved[result.Epoch].id {
		if d.attackers[result.Epoch] == nil {
			d.attackers[result.Epoch] = map[protocol.Address]bool{}
		}
		d.attackers[result.Epoch][result.Sender] = true
		return
	}
	if slices.Contains(d.header.HonestAccounts, result.Sender) {
		d.proposals[result.Epoch] = append(d.proposals[result.Epoch], result)
	}
}

// measureCounted returns the time from start to end outside the excluded periods.
func (d *delayChecker) measureCounted(start, end time.Duration) time.Duration {
	return measureOverlap(subtractPeriods(Period{Start: start, End: end}, d.excluded), start, end)
}

// findCommitTime returns the first time at which a client knew of the submission or of a later one.
func (d *delayChecker) findCommitTime(result protocol.Result) time.Duration {
	// acknowledged is in the order of the acknowledgements.
	for _, w := range d.acknowledged {
		if w.result.Sequence >= result.Sequence {
			return w.acknowledgement.End
		}
	}
	return d.results.items[result.Sequence].firstSeen
}

// checkProposalDelay allows one P from the first sending of the submission that opens an epoch to the commit of the
// honest proposal. A fault can cut both senders off from the majority, so their failover then gets ResumeLimit more.
func (d *delayChecker) checkProposalDelay(opening, proposal protocol.Result) {
	start := d.writes[opening.ID].firstSent
	end := d.findCommitTime(proposal)
	limit := d.header.ProofTime
	check := CheckProposal
	if d.overlapsFault(start, end) {
		limit += ResumeLimit
		check = CheckProposalDuringFault
	}
	delay := d.measureCounted(start, end)
	d.recordMargin(check, start, delay, limit)
	d.report.MaxProposalDelayMs = max(d.report.MaxProposalDelayMs, delay.Milliseconds())
	if delay > limit {
		d.reportViolation(PromiseHonestProposal,
			"epoch %d was opened by a %s (sent at %s, committed at %s) and proposed (sent at %s, committed at %s): "+
				"%s outside outages, limit %s", proposal.Epoch, opening.Kind, start, d.findCommitTime(opening),
			d.writes[proposal.ID].firstSent, end, delay, limit)
	}
}

// checkResolutionDelay requires W + N x P from the honest proposal, twice. In arbiter time it ends at the resolution,
// and N counts only the attackers that were still bonded. In real time it ends when a client has the certified root,
// and N counts all attackers of the pending epochs, and at least one, because no delivery is instant.
func (d *delayChecker) checkResolutionDelay(seal, proposal protocol.Result) {
	window, attackers := d.inspectPendingEpochs(seal)
	start := d.findCommitTime(proposal)
	end := d.roots.items[seal.Epoch].firstSeen
	delay := d.measureCounted(start, end)
	d.report.MaxExcessDelayMs = max(d.report.MaxExcessDelayMs, (delay - window).Milliseconds())
	limit := window + time.Duration(max(1, len(attackers)))*d.header.ProofTime
	d.recordMargin(CheckDelivery, start, delay, limit)
	if delay > limit {
		d.reportViolation(PromiseDelayBound,
			"epoch %d was proposed at %s and delivered at %s: %s outside outages, limit %s for %d attackers",
			seal.Epoch, start, end, delay, limit, len(attackers))
	}

	for _, elimination := range d.model.eliminations {
		if elimination.Sequence < proposal.Sequence {
			delete(attackers, elimination.Account)
		}
	}
	excludedTime := max(0, end-start) - delay
	arbiterDelay := toDuration(d.model.resolved[seal.Epoch].resolvedMs-proposal.TimeMs) - excludedTime
	limit = window + time.Duration(len(attackers))*d.header.ProofTime
	// Without an attacker, the rules resolve an epoch exactly at this limit.
	if len(attackers) > 0 || arbiterDelay > limit {
		d.recordMargin(CheckResolution, start, arbiterDelay, limit)
	}
	if arbiterDelay > limit {
		d.reportViolation(PromiseDelayBound,
			"epoch %d was proposed at %s and resolved after %s of arbiter time outside outages, "+
				"limit %s for %d bonded attackers", seal.Epoch, start, arbiterDelay, limit, len(attackers))
	}
}

// inspectPendingEpochs returns the longest window and the attackers of the epochs that a seal left unresolved.
func (d *delayChecker) inspectPendingEpochs(seal protocol.Result) (time.Duration, map[protocol.Address]bool) {
	var window time.Duration
	attackers := map[protocol.Address]bool{}
	for epoch := seal.Epoch; d.model.resolved[epoch].resolvedSequence >= seal.Sequence; epoch-- {
		window = max(window, toDuration(d.model.resolved[epoch].windowMs))
		for attacker := range d.attackers[epoch] {
			attackers[attacker] = true
		}
	}
	return window, attackers
}

func toDuration(milliseconds protocol.Uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
