package history

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"time"

	"arbiter/protocol"
)

// observedList collects what all clients have seen of one numbered list, whose items never change.
type observedList[T any] struct {
	itemName string
	promise  Promise
	items    map[protocol.Uint64]observation[T]
	// paged holds the numbers that were in a page of the list, as opposed to another kind of response.
	paged map[protocol.Uint64]bool
	// gaps are the ranges in which a restore may have left numbers without an item.
	gaps []gap
}

type gap struct{ first, last protocol.Uint64 }

// isMissing reports whether a gap explains the absence of number.
func (l observedList[T]) isMissing(number protocol.Uint64) bool {
	_, isObserved := l.items[number]
	return !isObserved && l.skipGap(number) != number
}

// skipGap returns the first number after the gap that contains number, or else number.
func (l observedList[T]) skipGap(number protocol.Uint64) protocol.Uint64 {
	for _, skipped := range l.gaps {
		if skipped.first <= number && number <= skipped.last {
			number = skipped.last + 1
		}
	}
	return number
}

type observation[T any] struct {
	// value and source are from the latest observation.
	value     T
	source    string
	firstSeen time.Duration
}

type lists struct {
	roots        observedList[protocol.Root]
	events       observedList[protocol.Event]
	results      observedList[protocol.Result]
	deposits     observedList[protocol.DepositRecord]
	payouts      observedList[protocol.Payout]
	eliminations observedList[protocol.Elimination]
	releases     observedList[protocol.ReleaseRecord]
	rules        observedList[protocol.Rules]
	stateHashes  observedList[protocol.Hash]
}

func newObservedList[T any](itemName string, promise Promise) observedList[T] {
	return observedList[T]{itemName, promise, map[protocol.Uint64]observation[T]{}, map[protocol.Uint64]bool{}, nil}
}

func newLists() lists {
	return lists{
		roots:        newObservedList[protocol.Root]("the root of epoch", PromiseOneRoot),
		events:       newObservedList[protocol.Event]("event", PromiseStreams),
		results:      newObservedList[protocol.Result]("submission", PromiseDurability),
		deposits:     newObservedList[protocol.DepositRecord]("deposit", PromiseConservation),
		payouts:      newObservedList[protocol.Payout]("payout", PromisePayouts),
		eliminations: newObservedList[protocol.Elimination]("elimination", PromisePayouts),
		releases:     newObservedList[protocol.ReleaseRecord]("release", PromiseReleasedOnce),
		rules:        newObservedList[protocol.Rules]("configuration version", PromiseRules),
		stateHashes:  newObservedList[protocol.Hash]("the state hash at index", PromiseStateHash),
	}
}

// observeItem reports an item that differs from an earlier observation of the same number.
func (l observedList[T]) observeItem(c *checker, number protocol.Uint64, value T, source string, seen time.Duration) {
	if earlier, ok := l.items[number]; ok {
		seen = min(seen, earlier.firstSeen)
		if !reflect.DeepEqual(value, earlier.value) {
			c.reportViolation(l.promise, "%s %d is %s from %s, but %s from %s",
				l.itemName, number, formatJSON(value), source, formatJSON(earlier.value), earlier.source)
		}
	}
	l.items[number] = observation[T]{value, source, seen}
}

func (l observedList[T]) listValues() []T {
	values := make([]T, 0, len(l.items))
	for _, number := range slices.Sorted(maps.Keys(l.items)) {
		values = append(values, l.items[number].value)
	}
	return values
}

// checkNumbers requires that exactly the numbers from first to last were observed.
func (l observedList[T]) checkNumbers(c *checker, first, last protocol.Uint64) bool {
	for number := l.skipGap(first); number <= last; number = l.skipGap(number + 1) {
		if _, ok := l.items[number]; !ok {
			c.reportViolation(
				PromiseCompleteHistory,
				"no client read %s %d of a list that ends at %d",
				l.itemName,
				number,
				last,
			)
			return false
		}
	}
	for number, item := range l.items {
		if number < first || number > last {
			c.reportViolation(
				PromiseCompleteHistory,
				"%s %d was seen at %s, but the last summary ends at %d",
				l.itemName,
				number,
				item.firstSeen,
				last,
			)
			return false
		}
	}
	return true
}

func (c *checker) checkCompleteness() bool {
	last := c.lastSummary
	if len(c.acknowledged) == 0 || last.ResolvedEpoch == 0 || len(c.periods[PeriodLoad]) == 0 {
		c.reportViolation(
			PromiseCompleteHistory,
			"expected a load period, an acknowledged write, and a summary with a resolved epoch",
		)
		return false
	}
	// Acknowledgements alone can fill c.results, but do not show that the cluster kept the submissions.
	expectedCount := last.SubmissionCount
	for _, skipped := range c.results.gaps {
		for number := skipped.first; number <= skipped.last; number++ {
			if c.results.isMissing(number) {
				expectedCount--
			}
		}
	}
	if pagedCount := protocol.Uint64(len(c.results.paged)); pagedCount < expectedCount {
		c.reportViolation(
			PromiseCompleteHistory,
			"pages of the list of submissions held %d items, expected %d",
			pagedCount,
			expectedCount,
		)
	}
	return !slices.Contains([]bool{
		c.roots.checkNumbers(c, 0, last.ResolvedEpoch),
		c.events.checkNumbers(c, 1, last.EventCount),
		c.results.checkNumbers(c, 1, last.SubmissionCount),
		c.deposits.checkNumbers(c, 1, last.DepositCount),
		c.payouts.checkNumbers(c, 1, last.PayoutCount),
		c.eliminations.checkNumbers(c, 1, last.Ledger.EliminatedCount),
		c.releases.checkNumbers(c, 1, last.ReleaseCount),
	}, false)
}

func (c *checker) checkLoad() {
	achieved := c.report.Load
	required := c.header.Load
	if achieved.ReleasedWithdrawals < required.ReleasedWithdrawals ||
		achieved.BatchedReleases < required.BatchedReleases ||
		achieved.MaxPendingEpochs < required.MaxPendingEpochs ||
		achieved.MaxPendingClaims < required.MaxPendingClaims ||
		achieved.JunkSentPerMinute < required.JunkSentPerMinute ||
		achieved.Receipts < required.Receipts ||
		achieved.CorrectWorkerTasks < required.CorrectWorkerTasks ||
		achieved.WrongWorkerTasks < required.WrongWorkerTasks {
		c.reportViolation(PromiseCompleteHistory, "the load reached %+v, expected at least %+v", achieved, required)
	}
}

// compareMultisets reports each item that occurs a different number of times in actual and in expected.
func compareMultisets[T any](c *checker, promise Promise, actual, expected []T) {
	counts := map[string][2]int{}
	for side, items := range [][]T{actual, expected} {
		for _, item := range items {
			key := formatJSON(item)
			count := counts[key]
			count[side]++
			counts[key] = count
		}
	}
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		if count := counts[key]; count[0] != count[1] {
			c.reportViolation(promise, "%T %s occurs %d times, expected %d", *new(T), key, count[0], count[1])
		}
	}
}

// formatJSON formats a wire type, whose encoding cannot fail.
func formatJSON(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}
