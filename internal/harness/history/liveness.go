package history

import (
	"cmp"
	"slices"
	"time"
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
	// The stalls of writes that were in flight together overlap, and are reported once.
	var reportedUntil time.Duration
	for _, stall := range c.listStalls() {
		for _, part := range subtractPeriods(stall, degraded) {
			duration := measureOverlap(c.periods[PeriodLoad], part.Start, part.End)
			c.recordMargin(CheckResumption, part.Start, duration, ResumeLimit)
			if duration.Milliseconds() > c.report.MaxResumeMs {
				c.report.MaxResumeMs = duration.Milliseconds()
				c.report.MaxResumeStartMs = part.Start.Milliseconds()
			}
			for _, fault := range c.periods[PeriodFault] {
				if fault.Start < part.End && part.Start < fault.End {
					longest := c.report.MaxResumeMsByFault
					longest[fault.Fault] = max(longest[fault.Fault], duration.Milliseconds())
				}
			}
			if duration > ResumeLimit && part.Start >= reportedUntil {
				reportedUntil = part.End
				c.reportViolation(
					PromiseResumption,
					"an intact majority acknowledged no new submission for %s from %s, limit %s",
					duration,
					part.Start,
					ResumeLimit,
				)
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
