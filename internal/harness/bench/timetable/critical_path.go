package timetable

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/platform/tasklog"
)

// minCauseDuration is the smallest duration that the text table does not round to zero.
const minCauseDuration = 5 * time.Millisecond

// Cause is a part of the critical path.
type Cause struct {
	Name       string  `json:"name"`
	DurationMs float64 `json:"durationMs"`
}

// findCriticalPath follows the last of the done tasks backward through the tasks of its segment. The parts add up to
// the time from start to end. done is in the order of the tasks' ends, none of which is after end.
func findCriticalPath(done []tasklog.Record, start, windowEnd, end time.Time) []Cause {
	causes := []Cause{}
	if len(done) == 0 {
		return causes
	}
	durations := map[string]time.Duration{}
	// cursor is the start of the part of the path that durations covers.
	cursor := end
	moveCursor := func(target time.Time) time.Duration {
		distance := max(0, min(cursor.Sub(target), cursor.Sub(start)))
		cursor = cursor.Add(-distance)
		return distance
	}
	task := &done[len(done)-1]
	if windowEnd.After(task.EndedAt) {
		durations["from the last deadline to the bridge"] = moveCursor(windowEnd)
		durations["waiting for the last deadline"] = moveCursor(task.EndedAt)
	}
	durations["from the last task to the bridge"] = moveCursor(task.EndedAt)
	for ; task != nil; task = findPredecessor(done, task) {
		durations["between tasks"] += moveCursor(task.EndedAt)
		times := divideTaskTime(*task, start, cursor)
		durations["computing "+task.Kind] += times.computing
		durations["waiting for a core"] += times.waitingForCore
		durations["waiting for data"] += times.waitingForData
		durations["waiting for a slot"] += times.waitingForSlot
		moveCursor(task.ReadyAt)
	}
	durations["before the prover requested the segment"] = moveCursor(start)
	for name, duration := range durations {
		if duration >= minCauseDuration {
			causes = append(causes, Cause{Name: name, DurationMs: measure.ToMilliseconds(duration)})
		}
	}
	slices.SortFunc(causes, func(a, b Cause) int {
		return cmp.Or(cmp.Compare(b.DurationMs, a.DurationMs), cmp.Compare(a.Name, b.Name))
	})
	return causes
}

// findPredecessor returns the input of task that was complete last, or nil. Records name no inputs, so it infers them
// from the kinds and the blocks.
func findPredecessor(done []tasklog.Record, task *tasklog.Record) *tasklog.Record {
	for index := range slices.Backward(done) {
		other := &done[index]
		if other.Epoch != task.Epoch || other.Segment != task.Segment || !other.ReadyAt.Before(task.ReadyAt) {
			continue
		}
		// A leaf needs only a part of the serial pass.
		isPass := task.Kind == tasklog.KindLeaf && other.Kind == tasklog.KindExecute &&
			other.FirstBlock <= task.LastBlock
		isPart := task.Kind != tasklog.KindLeaf && !other.EndedAt.After(task.StartedAt) &&
			other.FirstBlock >= task.FirstBlock && other.LastBlock <= task.LastBlock
		if isPass || isPart {
			return other
		}
	}
	return nil
}
