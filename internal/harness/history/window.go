package history

import (
	"cmp"
	"slices"
	"time"

	"arbiter/protocol"
)

const (
	// maxOutageAdvance is the most that arbiter time may advance during one outage.
	maxOutageAdvance = time.Second
	// clockResolution covers the rounding of two arbiter times to milliseconds.
	clockResolution = 2 * time.Millisecond
)

// clockSample is a state change with its arbiter time, and bounds on the real time at which it got that time.
type clockSample struct {
	sequence, timeMs protocol.Uint64
	earliest, latest time.Duration
}

// listClockSamples returns the acknowledged writes and the resolutions, in the order in which they took effect.
func (c *checker) listClockSamples() (samples []clockSample) {
	for _, w := range c.acknowledged {
		samples = append(
			samples,
			clockSample{w.result.Sequence, w.result.TimeMs, w.earliestEffect, w.acknowledgement.End},
		)
	}
	for _, resolved := range c.model.resolved[1:] {
		if root, ok := c.roots.items[resolved.epoch]; ok && c.findLossWindow(root.firstSeen) == nil {
			samples = append(samples, clockSample{resolved.resolvedSequence, resolved.resolvedMs, 0, root.firstSeen})
		}
	}
	slices.SortStableFunc(samples, func(a, b clockSample) int { return cmp.Compare(a.sequence, b.sequence) })
	return samples
}

// measureClockBudget returns the most that arbiter time may have advanced between the start of the run and instant.
func (c *checker) measureClockBudget(instant time.Duration) time.Duration {
	budget := instant
	for _, outage := range c.periods[PeriodOutage] {
		budget -= max(0, min(instant, outage.End)-outage.Start-maxOutageAdvance)
	}
	return budget
}

// checkWindows requires that arbiter time never advances faster than its budget between any two samples. It is enough
// to compare each sample with the earlier one at which arbiter time was furthest behind the budget.
func (c *checker) checkWindows() {
	var earlier *clockSample
	var largestLag time.Duration
	for _, sample := range c.listClockSamples() {
		arbiterTime := time.Duration(sample.timeMs) * time.Millisecond
		if excess := arbiterTime + largestLag - c.measureClockBudget(
			sample.latest,
		); earlier != nil &&
			excess > clockResolution {
			c.reportViolation(
				PromiseWindow,
				"arbiter time went from %d ms to %d ms between %s and %s, which is %s more than the outages permit",
				earlier.timeMs,
				sample.timeMs,
				earlier.earliest,
				sample.latest,
				excess,
			)
			earlier = nil
		}
		if lag := c.measureClockBudget(sample.earliest) - arbiterTime; earlier == nil || lag > largestLag {
			earlier = &sample
			largestLag = lag
		}
	}
}
