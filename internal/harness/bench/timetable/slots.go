package timetable

import (
	"cmp"
	"slices"
	"time"
)

// slotChange adds slots to the fleet, or with a negative count removes them.
type slotChange struct {
	time  time.Time
	count int
}

func sortChanges(changes []slotChange) {
	slices.SortFunc(changes, func(a, b slotChange) int { return cmp.Or(a.time.Compare(b.time), b.count-a.count) })
}

// CountSlots returns the slots of all executors, plus the most that the workers have had at one time.
func CountSlots(histories []History) (count int) {
	var changes []slotChange
	for _, history := range histories {
		if !history.IsWorker {
			count += history.SlotCount
		} else if samples := history.Samples; len(samples) > 0 {
			changes = append(changes, slotChange{samples[0].Time, history.SlotCount},
				slotChange{samples[len(samples)-1].Time, -history.SlotCount})
		}
	}
	sortChanges(changes)
	current, peak := 0, 0
	for _, change := range changes {
		current += change.count
		peak = max(peak, current)
	}
	return count + peak
}

// Shortfall is an interval in which the fleet lacks some of the slots of CountSlots. Its times count from the start of
// proving.
type Shortfall struct {
	Start, End time.Duration
	SlotCount  int
}

// ListShortfalls returns the intervals between start and end in which processes were lost, or had yet to join, in
// order. A process counts as present for uploadTimeout around its samples, so that no shortfall is overstated.
func ListShortfalls(histories []History, start, end time.Time) (shortfalls []Shortfall) {
	changes := []slotChange{{time: start}, {time: end}}
	for _, history := range histories {
		if samples := history.Samples; len(samples) > 0 {
			changes = append(changes, slotChange{samples[0].Time.Add(-uploadTimeout), history.SlotCount},
				slotChange{samples[len(samples)-1].Time.Add(uploadTimeout), -history.SlotCount})
		}
	}
	sortChanges(changes)
	missingCount := CountSlots(histories)
	for index, change := range changes[:len(changes)-1] {
		missingCount -= change.count
		next := changes[index+1].time
		if missingCount > 0 && !change.time.Before(start) && !next.After(end) {
			shortfalls = append(shortfalls, Shortfall{change.time.Sub(start), next.Sub(start), missingCount})
		}
	}
	return shortfalls
}

// sumShortfalls returns the slot time that is missing before limit.
func sumShortfalls(shortfalls []Shortfall, limit time.Duration) (missing time.Duration) {
	for _, shortfall := range shortfalls {
		missing += time.Duration(shortfall.SlotCount) * max(0, min(shortfall.End, limit)-shortfall.Start)
	}
	return missing
}
