package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// analyzeAfter analyzes input with the usual durations of the earlier epochs.
func analyzeAfter(input Input, earlier ...Input) *Timeline {
	var records []*Record
	for index := range earlier {
		records = append(records, &earlier[index].Record)
	}
	input.UsualDurations = ComputeUsualDurations(records)
	return Analyze(input)
}

func TestBacklogDefinesNoUsualDuration(t *testing.T) {
	backlog := slices.Repeat([]Input{newInput(map[Milestone]int64{LastBlock: -99 * second})}, 95)
	assert.Equal(t, CauseNone, analyzeAfter(newInput(nil), backlog...).Cause.Kind)
	backlog = append(backlog, newInput(nil), newInput(nil), newInput(nil))
	assert.Equal(t, Cause{CauseSlowRollup, "", 80 * second},
		analyzeAfter(newInput(map[Milestone]int64{LastBlock: 80 * second}), backlog...).Cause)
}

// A batcher that posts once in six hours gives each epoch any wait up to that.
func TestIrregularFinalizationIsNoDelay(t *testing.T) {
	const finalityMs, batchIntervalMs = 900 * second, 6 * 3600 * second
	random := rand.New(rand.NewPCG(1, 2))
	var epochs []Input
	for range 200 {
		epochs = append(epochs, newInput(map[Milestone]int64{Finalized: finalityMs + random.Int64N(batchIntervalMs)}))
	}
	lateCount := 0
	for index := 100; index < 200; index++ {
		if analyzeAfter(epochs[index], epochs[index-100:index]...).Cause.Kind != CauseNone {
			lateCount++
		}
	}
	assert.Zero(t, lateCount)
	stalled := newInput(map[Milestone]int64{Finalized: 2 * batchIntervalMs})
	assert.Equal(t, CauseFinalization, analyzeAfter(stalled, epochs[100:]...).Cause.Kind)
}

func TestMissingValidityProofIsADelayWhereProofsAreUsual(t *testing.T) {
	proven, unproven := newInput(map[Milestone]int64{Deadline: -580 * second}), newInput(nil)
	proven.IsProven = true
	earlier := []Input{proven, proven, proven}
	input := unproven
	input.ParentResolvedUnixMs = deadlineMs - 100*second
	input.Outages = []Outage{newOutage(ServiceExecutors, "", 0, deadlineMs)}
	assert.Equal(t, Cause{CauseExecutorOutage, "", 580 * second}, analyzeAfter(input, earlier...).Cause)
	assert.Equal(t, CauseNone, analyzeAfter(input, append(earlier, unproven, unproven, unproven)...).Cause.Kind)
}
