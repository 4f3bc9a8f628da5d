package tasklog

import (
	"slices"
	"time"
)

// maxPathLength bounds the work that false records can cause. A real proof's chain has fewer tasks.
const maxPathLength = 256

// Times divides a part of a task's time.
type Times struct{ WaitingForSlot, WaitingForData, WaitingForCore, Computing time.Duration }

// DivideTime covers the part of the task between start and end. It spreads the CPU time evenly over the computation.
func (r *Record) DivideTime(start, end time.Time) Times {
	getOverlap := func(from, to time.Time) time.Duration {
		return max(0, min(to.Sub(start), end.Sub(start))-max(from.Sub(start), 0))
	}
	dataTime := r.GetDataTime()
	running := getOverlap(dataTime, r.EndedAt)
	computing := time.Duration(float64(running) * r.GetSpeed())
	return Times{
		WaitingForSlot: getOverlap(r.ReadyAt, r.StartedAt), WaitingForData: getOverlap(r.StartedAt, dataTime),
		WaitingForCore: running - computing, Computing: computing,
	}
}

// GetSpeed returns the share of a core that the task got once it had its data.
func (r *Record) GetSpeed() float64 {
	if elapsed := r.EndedAt.Sub(r.GetDataTime()); elapsed > r.CPUTime {
		return float64(r.CPUTime) / float64(elapsed)
	}
	return 1
}

// GetDataTime returns when the task stopped waiting for data. A task that was done without a DataAt needed none.
func (r *Record) GetDataTime() time.Time {
	if r.DataAt.IsZero() && r.Outcome != OutcomeDone {
		return r.EndedAt
	}
	return slices.MaxFunc([]time.Time{r.StartedAt, r.DataAt}, time.Time.Compare)
}

// Step is the part of a task, with its wait for a slot, that is on a critical path.
type Step struct {
	Task       *Record
	Start, End time.Time
}

// FindCriticalPath follows the last of the done tasks backward through the tasks of its segment. records is in the
// order of the tasks' ends. The steps are from the last to the first, lie between start and end, and do not overlap.
func FindCriticalPath(records []Record, start, end time.Time) (steps []Step) {
	moveBackward := func(target time.Time) time.Time {
		end = end.Add(-max(0, min(end.Sub(target), end.Sub(start))))
		return end
	}
	task := findLastDone(records, func(r *Record) bool { return !r.EndedAt.After(end) })
	for ; task != nil && len(steps) < maxPathLength; task = findLastDone(records, task.hasInput) {
		stepEnd := moveBackward(task.EndedAt)
		steps = append(steps, Step{Task: task, Start: moveBackward(task.ReadyAt), End: stepEnd})
	}
	return steps
}

func findLastDone(records []Record, matches func(*Record) bool) *Record {
	for index := len(records) - 1; index >= 0; index-- {
		if record := &records[index]; matches(record) && record.Outcome == OutcomeDone {
			return record
		}
	}
	return nil
}

// hasInput reports whether the task needed other. Records name no inputs, so it infers them from the kinds and the
// blocks.
func (r *Record) hasInput(other *Record) bool {
	if other.Epoch != r.Epoch || other.Segment != r.Segment || !other.ReadyAt.Before(r.ReadyAt) {
		return false
	}
	if r.Kind == KindLeaf { // A leaf needs only a part of the serial pass.
		return other.Kind == KindExecute && other.FirstBlock <= r.LastBlock
	}
	return !other.EndedAt.After(r.StartedAt) && other.FirstBlock >= r.FirstBlock && other.LastBlock <= r.LastBlock
}
