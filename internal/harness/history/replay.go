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

// replaySubmissions applies the final list of submissions to the model, and returns false if the two disagree.
//
// The list fixes the order of all states, so linearizability needs no search: each operation takes the earliest
// state that explains it and that is not before the state of any operation that ended before it started.
func (c *checker) replaySubmissions() bool {
	for epoch, root := range c.roots.items {
		// Streams and local reads can be late, but must not show a root before it has resolved.
		firstDelivery := &Call{Method: "the first delivery of a root", End: root.firstSeen, Result: []byte(formatJSON(root.value))}
		c.addOperation(firstDelivery, PromiseOneRoot, func() bool { return epoch <= c.model.getResolvedEpoch() })
	}
	slices.SortStableFunc(c.operations, func(a, b operation) int { return cmp.Compare(a.Start, b.Start) })
	for _, result := range c.results.listValues() {
		if result.TimeMs < c.model.nowMs {
			c.reportViolation(PromiseWindow, "arbiter time falls from %d ms to %d ms at sequence %d", c.model.nowMs, result.TimeMs, result.Sequence)
		}
		c.advanceTime(result.TimeMs)
		if !c.replaySubmission(result) {
			return false
		}
	}
	c.advanceTime(c.lastSummary.NowMs)
	c.failOperationsBefore(never)
	return true
}

func (c *checker) advanceTime(timeMs protocol.Uint64) {
	for c.linearizeOperations(); c.model.resolveNext(timeMs); {
		c.linearizeOperations()
	}
}

func (c *checker) replaySubmission(result protocol.Result) bool {
	w := c.writes[result.ID]
	if w == nil {
		c.reportViolation(PromiseRules, "no client sent the listed submission %s", formatJSON(result))
		return false
	}
	if w.isReplayed {
		c.reportViolation(PromiseEqualRetries, "a submission took effect a second time: %s", formatJSON(result))
		return false
	}
	if reason := c.model.findRejection(w.Identified); reason != "" {
		c.reportViolation(getRulePromise(w), "%s was accepted, expected %s", formatJSON(result), reason)
		return false
	}
	if w.earliestEffect == never {
		c.reportViolation(PromiseRefusalIsFinal, "%s took effect, but every attempt was refused", formatJSON(result))
	} else {
		c.failOperationsBefore(w.earliestEffect)
	}
	w.isReplayed = true
	if expected := c.model.applySubmission(w.Identified, result.TimeMs); result != expected {
		c.reportViolation(getRulePromise(w), "result is %s, expected %s", formatJSON(result), formatJSON(expected))
	}
	return true
}

// linearizeOperations removes each operation that matches the model and follows no remaining one in real time.
func (c *checker) linearizeOperations() {
	var unmatched []operation
	earliestEnd, index := never, 0
	for ; index < len(c.operations) && c.operations[index].Start <= earliestEnd; index++ {
		if next := c.operations[index]; next.matchesModel() {
			c.report.LinearizedCalls++
		} else {
			unmatched, earliestEnd = append(unmatched, next), min(earliestEnd, next.End)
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
		c.reportViolation(failed.promise, "%s matches no state during the call; the last such state has sequence %d and epoch %d",
			failed.Call, c.model.sequence, c.model.getResolvedEpoch())
		c.operations = slices.Delete(c.operations, index, index+1)
		c.linearizeOperations()
		index = 0
	}
}
