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

// findCriticalPath returns parts that add up to the time from start to end. done is in the order of the tasks' ends,
// none of which is after end.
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
	for _, step := range tasklog.FindCriticalPath(done, start, end) {
		durations["between tasks"] += moveCursor(step.End)
		times := step.Task.DivideTime(step.Start, step.End)
		durations["computing "+step.Task.Kind] += times.Computing
		durations["waiting for a core"] += times.WaitingForCore
		durations["waiting for data"] += times.WaitingForData
		durations["waiting for a slot"] += times.WaitingForSlot
		moveCursor(step.Start)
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
