package history

import (
	"cmp"
	"slices"
	"time"

	"arbiter/protocol"
)

const (
	// ResumeLimit is the time within which an intact majority must acknowledge a new submission.
	ResumeLimit = 2 * time.Second
	// minStallDuration is the shortest time without an acknowledgement that extends the delay bound.
	minStallDuration = 200 * time.Millisecond
)

// checkResumption requires, at every instant of the load that an intact majority follows for ResumeLimit, that a
// submission sent from then on is acknowledged within that limit.
func (c *checker) checkResumption() {
	degraded := c.periods[PeriodDegraded]
	slices.SortFunc(degraded, func(a, b Period) int { return cmp.Compare(a.Start, b.Start) })
	for _, stall := range c.listStalls() {
		for _, part := range subtractPeriods(stall, degraded) {
			duration := measureOverlap(c.periods[PeriodLoad], part.Start, part.End)
			if duration.Milliseconds() > c.report.MaxResumeMs {
				c.report.MaxResumeMs, c.report.MaxResumeStartMs = duration.Milliseconds(), part.Start.Milliseconds()
			}
			if duration > ResumeLimit {
				c.reportViolation(PromiseResumption, "an intact majority acknowledged no new submission for %s from %s, limit %s",
					duration, part.Start, ResumeLimit)
			}
		}
	}
}

// listStalls returns, for each acknowledged write, the period from its sending until the first acknowledgement of a
// write that was sent later. One more period starts at 0.
func (c *checker) listStalls() (stalls []Period) {
	nextAcknowledgement := never
	latestFirst := func(a, b *write) int { return cmp.Compare(b.earliestEffect, a.earliestEffect) }
	for _, w := range slices.SortedFunc(slices.Values(c.acknowledged), latestFirst) {
		stalls = append(stalls, Period{Start: w.earliestEffect, End: nextAcknowledgement})
		nextAcknowledgement = min(nextAcknowledgement, w.acknowledgement.End)
	}
	stalls = append(stalls, Period{End: nextAcknowledgement})
	slices.Reverse(stalls)
	// Of the periods with one end, the first contains the others.
	return slices.CompactFunc(stalls, func(a, b Period) bool { return a.End == b.End })
}

// subtractPeriods returns the parts of period outside the excluded periods, which are sorted by start.
func subtractPeriods(period Period, excluded []Period) (parts []Period) {
	for _, exclusion := range excluded {
		if exclusion.Start < period.End && exclusion.End > period.Start {
			parts = append(parts, Period{Start: period.Start, End: exclusion.Start})
			period.Start = exclusion.End
		}
	}
	return append(parts, period)
}

// checkDelayBound requires every sealed epoch to reach a client within W + N x P of its seal, plus one P for the
// honest proposal. Time does not count while the cluster commits nothing or no prover runs. A fault can also cut the
// agents off from the majority, so an epoch that overlaps any fault gets ResumeLimit more, once.
func (c *checker) checkDelayBound() {
	excluded := slices.DeleteFunc(c.listStalls(), func(stall Period) bool {
		return stall.End-stall.Start < minStallDuration || measureOverlap(c.periods[PeriodFault], stall.Start, stall.End) == 0
	})
	excluded = append(excluded, c.periods[PeriodNoProver]...)
	slices.SortFunc(excluded, func(a, b Period) int { return cmp.Compare(a.Start, b.Start) })
	results := c.results.listValues()
	for _, seal := range results {
		w := c.writes[seal.ID]
		if w.Seal == nil {
			continue
		}
		if w.Seal.Epoch > c.model.getResolvedEpoch() {
			c.reportViolation(PromiseDelayBound, "epoch %d was sealed and never resolved", w.Seal.Epoch)
			continue
		}
		start, end := w.firstSent, c.roots.items[w.Seal.Epoch].firstSeen
		delay := measureOverlap(subtractPeriods(Period{Start: start, End: end}, excluded), start, end)
		attackerCount := c.countAttackers(results, w.Seal.Epoch, seal.Sequence)
		bound := c.domain.Window() + time.Duration(attackerCount+1)*c.header.ProofTime
		if measureOverlap(c.periods[PeriodFault], start, end) > 0 {
			bound += ResumeLimit
		}
		if delay > bound {
			c.reportViolation(PromiseDelayBound, "epoch %d was sealed at %s and resolved at %s: %s outside outages, limit %s for %d attackers",
				w.Seal.Epoch, start, end, delay, bound, attackerCount)
		}
	}
}

// countAttackers counts the identities with a wrong claim in epoch, or in an earlier one that was unresolved at its seal.
func (c *checker) countAttackers(results []protocol.Result, epoch, sealSequence protocol.Uint64) int {
	attackers := map[protocol.Address]bool{}
	for _, result := range results {
		if result.Kind != protocol.KindPropose || result.Epoch > epoch {
			continue
		}
		if resolved := c.model.resolved[result.Epoch]; resolved.id != result.ClaimID && resolved.resolvedSequence >= sealSequence {
			attackers[result.Sender] = true
		}
	}
	return len(attackers)
}
