package history

import (
	"cmp"
	"slices"
	"time"

	"arbiter/protocol"
)

// operation is a call that must appear to take effect at one instant between its start and its end.
type operation struct {
	*Call
	promise Promise
	// matchesModel reports whether the model's present state explains the response.
	matchesModel func() bool
}

func (c *checker) addOperation(call *Call, promise Promise, matchesModel func() bool) {
	c.operations = append(c.operations, operation{call, promise, matchesModel})
}

func (o observation[T]) describeFirstRead() *Call {
	return &Call{
		Method:  "the first read",
		Replica: "any replica",
		End:     o.firstSeen,
		Result:  []byte(formatJSON(o.value)),
	}
}

// replaySubmissions applies the final list of submissions to the model, and returns false if the two disagree.
//
// The list fixes the order of all states, so linearizability needs no search: each operation takes the earliest
// state that explains it and that is not before the state of any operation that ended before it started.
func (c *checker) replaySubmissions() bool {
	// Streams and local reads can be late, but must show nothing before it exists.
	for epoch, root := range c.roots.items {
		if c.findLossWindow(root.firstSeen) != nil {
			continue // The restored cluster may resolve it again.
		}
		c.addOperation(
			root.describeFirstRead(),
			PromiseOneRoot,
			func() bool { return epoch <= c.model.getResolvedEpoch() },
		)
	}
	for _, rules := range c.rules.items {
		c.addOperation(rules.describeFirstRead(), PromiseRules, func() bool { return c.model.hasRules(rules.value) })
	}
	slices.SortStableFunc(c.operations, func(a, b operation) int { return cmp.Compare(a.Start, b.Start) })
	entryTimes := c.listEntryTimes()
	restores := c.restores
	advanceTime := func(timeMs protocol.Uint64) {
		for len(entryTimes) > 0 && entryTimes[0] < timeMs {
			c.applyEntryTime(entryTimes[0])
			entryTimes = entryTimes[1:]
		}
		c.applyEntryTime(timeMs)
	}
	// replayRestores applies those whose archive ends before sequence.
	replayRestores := func(sequence protocol.Uint64) bool {
		for ; len(restores) > 0 && restores[0].Archived.SubmissionCount < sequence; restores = restores[1:] {
			if advanceTime(restores[0].Archived.NowMs); !c.replayRestore(restores[0]) {
				return false
			}
		}
		return true
	}
	for _, result := range c.results.listValues() {
		if !replayRestores(result.Sequence) {
			return false
		}
		if result.Sequence <= c.model.sequence {
			continue // The restore has applied it.
		}
		if result.TimeMs < c.model.nowMs {
			c.reportViolation(
				PromiseWindow,
				"arbiter time falls from %d ms to %d ms at sequence %d",
				c.model.nowMs,
				result.TimeMs,
				result.Sequence,
			)
		}
		advanceTime(result.TimeMs)
		if !c.replaySubmission(result) {
			return false
		}
	}
	if !replayRestores(c.lastSummary.SubmissionCount + 1) {
		return false
	}
	advanceTime(c.lastSummary.NowMs)
	c.failOperationsBefore(never)
	return true
}

// listEntryTimes returns the times of the log entries that resolved an epoch. They decide whether a parameter change
// that is due at about the same time came first.
func (c *checker) listEntryTimes() (times []protocol.Uint64) {
	for _, event := range c.events.listValues() {
		if event.Kind == protocol.EventResolved {
			times = append(times, event.TimeMs)
		}
	}
	return times
}

func (c *checker) applyEntryTime(timeMs protocol.Uint64) {
	c.latestTimeMs = timeMs
	c.linearizeOperations()
	for c.model.applyTimeStep(timeMs) {
		c.linearizeOperations()
	}
}

func (c *checker) replaySubmission(result protocol.Result) bool {
	w := c.writes[result.ID]
	if w == nil {
		c.reportViolation(PromiseRules, "no client sent the listed submission %s", formatJSON(result))
		return false
	}
	if c.model.isRetry(w.ID) {
		c.reportViolation(PromiseEqualRetries, "a submission took effect a second time: %s", formatJSON(result))
		return false
	}
	if reason := c.model.findRejection(w.Identified, result.TimeMs); reason != "" {
		c.reportViolation(getRulePromise(w), "%s was accepted, expected %s", formatJSON(result), reason)
		return false
	}
	if w.earliestEffect == never {
		c.reportViolation(PromiseRefusalIsFinal, "%s took effect, but every attempt was refused", formatJSON(result))
	} else {
		c.failOperationsBefore(w.earliestEffect)
	}
	expected := c.model.applySubmission(w.Identified, result.TimeMs)
	c.report.MaxPendingClaims = max(c.report.MaxPendingClaims, len(c.model.pending))
	c.report.MaxPendingEpochs = max(c.report.MaxPendingEpochs, len(c.model.seals)-int(c.model.getResolvedEpoch()))
	if result != expected {
		c.reportViolation(getRulePromise(w), "result is %s, expected %s", formatJSON(result), formatJSON(expected))
	}
	return true
}

// linearizeOperations removes each operation that matches the model and follows no remaining one in real time.
func (c *checker) linearizeOperations() {
	var unmatched []operation
	earliestEnd := never
	index := 0
	for ; index < len(c.operations) && c.operations[index].Start <= earliestEnd; index++ {
		if next := c.operations[index]; next.matchesModel() {
			c.report.LinearizedCalls++
		} else {
			unmatched = append(unmatched, next)
			earliestEnd = min(earliestEnd, next.End)
		}
	}
	c.operations = c.operations[index-len(unmatched):]
	copy(c.operations, unmatched)
}

// failOperationsBefore reports the remaining operations that ended before limit. No later state existed by then.
func (c *checker) failOperationsBefore(limit time.Duration) {
	for index := 0; index < len(c.operations) && c.operations[index].Start < limit; {
		failed := c.operations[index]
		if failed.End >= limit {
			index++
			continue
		}
		c.reportViolation(
			failed.promise,
			"%s matches no state during the call; the last such state has sequence %d and epoch %d",
			failed.Call,
			c.model.sequence,
			c.model.getResolvedEpoch(),
		)
		c.operations = slices.Delete(c.operations, index, index+1)
		c.linearizeOperations()
		index = 0
	}
}
