package recorder

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/timeline"
	"arbiter/protocol"
)

func analyzeEpoch(h *history, epoch uint64, nowUnixMs int64) *timeline.Timeline {
	return timeline.Analyze(timeline.Input{Record: h.getRecord(h.entries[epoch], nowUnixMs), NowUnixMs: nowUnixMs})
}

func TestPartitionedReplicaReportsAGapAndNoOutage(t *testing.T) {
	const startUnixMs, endUnixMs = 1_000_000, 1_060_000
	for name, test := range map[string]struct {
		stateAfter     replicaState
		expectedCauses []timeline.CauseKind
	}{
		"the others have continued": {newState(10_000, 10_000, 1, 1), []timeline.CauseKind{"none", "none"}},
		"the others were down": {
			newState(1500, 10_000, 1, 0), []timeline.CauseKind{"lost_majority", "rollup_outage"},
		},
	} {
		h := openRecorder(t, t.TempDir(), Config{}).history
		h.applyState(newState(0, 10_000, 1, 0), startUnixMs)
		h.setDown(timeline.ServiceRollup, "", true, startUnixMs)
		h.setDown(timeline.ServiceMajority, "node-2", true, startUnixMs+500)
		h.setDown(timeline.ServiceMajority, "", false, endUnixMs)
		h.applyState(test.stateAfter, endUnixMs)
		h.setDown(timeline.ServiceRollup, "", false, endUnixMs+2500)
		for index, expected := range test.expectedCauses {
			assert.Equal(t, expected, analyzeEpoch(h, uint64(index+1), endUnixMs+2500).Cause.Kind, name)
		}
	}
}

func TestStepOfTheWallClockIsNoDelay(t *testing.T) {
	const startUnixMs = 1 << 40
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		h := openRecorder(t, t.TempDir(), Config{}).history
		h.markObservation("node-1", startUnixMs)
		h.applyState(newState(0, 10_000, 1, 0), startUnixMs)
		nowUnixMs := startUnixMs + step.Milliseconds()
		h.observeClockOffset(step)
		h.markObservation("node-1", nowUnixMs)
		h.applyState(newState(50, 10_000, 1, 0), nowUnixMs)
		h.setDown(timeline.ServiceRecorder, "node-1", false, nowUnixMs)
		h.applyState(newState(10_000, 10_000, 1, 1), nowUnixMs+10_000)
		assert.Empty(t, analyzeEpoch(h, 1, nowUnixMs+10_000).Causes, step)
	}
}

func TestEpochThatARollbackHasReopenedIsRecordedAgain(t *testing.T) {
	directory := t.TempDir()
	r := openRecorder(t, directory, Config{})
	addWorkerTasks(r, newTasks(recordLateEpoch(r), 5)...)
	r.saveChanges()
	r.discardLostEpochs(1)
	require.Len(t, r.findTimeline(1, false).Tasks, 5)

	r = openRecorder(t, directory, Config{})
	r.discardLostEpochs(0)
	r.history.applyState(newState(0, 10_000, 1, 0), time.Now().UnixMilli())
	result := r.findTimeline(1, false)
	assert.False(t, result.IsComplete)
	assert.Empty(t, result.Tasks)
}

func TestEpochWhoseFileACrashHasLeftEmptyIsRecorded(t *testing.T) {
	directory, nowUnixMs := t.TempDir(), time.Now().UnixMilli()
	r := openRecorder(t, directory, Config{})
	r.history.applyState(newState(0, 10_000, 1, 0), nowUnixMs)
	r.saveChanges()
	require.NoError(t, os.Truncate(r.store.getPath(2, entrySuffix), 0))

	r = openRecorder(t, directory, Config{})
	r.history.applyState(newState(10_000, 10_000, 2, 2), nowUnixMs)
	assert.NotNil(t, r.findTimeline(2, false))
}

func TestFailedWritesAreLoggedOnceAndRepeated(t *testing.T) {
	r := openRecorder(t, t.TempDir(), Config{})
	var log bytes.Buffer
	r.store.logger = slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, os.WriteFile(r.store.directory, nil, 0o600))
	recordLateEpoch(r)
	for range 5 {
		r.saveChanges()
		assert.Nil(t, r.findTimeline(9, false))
	}
	assert.Equal(t, 1, strings.Count(log.String(), "\n"))
	require.NoError(t, os.Remove(r.store.directory))
	r.saveChanges()
	require.NotNil(t, r.store.loadEntry(1))
	assert.True(t, r.store.loadEntry(1).IsClosed)
}

func TestOpenEpochsTakeTurnsInReadingTheirTasks(t *testing.T) {
	const epochCount = 4
	r := openRecorder(t, t.TempDir(), Config{})
	startUnixMs := time.Now().UnixMilli() - 100_000
	r.history.applyState(newState(0, 10_000, epochCount, 0), startUnixMs)
	r.history.applyState(newState(10_000, 10_000, epochCount, 0), startUnixMs+10_000)
	for epoch := range protocol.Uint64(epochCount) {
		r.history.entries[uint64(epoch)+1].TaskCount = taskReadBudget
	}
	for expectedCount := 1; expectedCount <= epochCount; expectedCount++ {
		r.saveChanges()
		assert.Len(t, r.history.listSummaries(), expectedCount+1, "with the unsealed epoch")
		assert.Len(t, r.store.listEpochs(entrySuffix), epochCount+1)
	}
}
