package timeline

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// GetDurationMs returns the length of the interval.
func (i Interval) GetDurationMs() int64 { return i.EndUnixMs - i.StartUnixMs }

// Overlaps reports whether the intervals have a common instant, which may be an end of either.
func (i Interval) Overlaps(other Interval) bool {
	return i.StartUnixMs <= other.EndUnixMs && other.StartUnixMs <= i.EndUnixMs
}

// Extend returns the shortest interval that contains both. The zero interval is empty.
func (i Interval) Extend(other Interval) Interval {
	if i == (Interval{}) {
		return other
	}
	return Interval{StartUnixMs: min(i.StartUnixMs, other.StartUnixMs), EndUnixMs: max(i.EndUnixMs, other.EndUnixMs)}
}

// NewInterval converts two times.
func NewInterval(start, end time.Time) Interval {
	return Interval{StartUnixMs: start.UnixMilli(), EndUnixMs: end.UnixMilli()}
}

func (i Interval) getTimes() (start, end time.Time) {
	return time.UnixMilli(i.StartUnixMs), time.UnixMilli(i.EndUnixMs)
}

// intervalSet holds disjoint intervals in their order.
type intervalSet []Interval

// newIntervalSet returns the union of the intervals, which it sorts.
func newIntervalSet(intervals []Interval) (set intervalSet) {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.StartUnixMs, b.StartUnixMs) })
	for _, interval := range intervals {
		if last := len(set) - 1; last >= 0 && set[last].Overlaps(interval) {
			set[last] = set[last].Extend(interval)
		} else {
			set = append(set, interval)
		}
	}
	return set
}

// split returns the parts of the set that are inside other, and those that are not.
func (s intervalSet) split(other intervalSet) (inside, outside intervalSet) {
	add := func(target *intervalSet, start, end int64) {
		if start < end {
			*target = append(*target, Interval{StartUnixMs: start, EndUnixMs: end})
		}
	}
	for _, interval := range s {
		cursor := interval.StartUnixMs
		for len(other) > 0 && other[0].StartUnixMs < interval.EndUnixMs {
			add(&outside, cursor, other[0].StartUnixMs)
			add(&inside, max(cursor, other[0].StartUnixMs), min(interval.EndUnixMs, other[0].EndUnixMs))
			if cursor = max(cursor, other[0].EndUnixMs); cursor > interval.EndUnixMs {
				break
			}
			other = other[1:]
		}
		add(&outside, cursor, interval.EndUnixMs)
	}
	return inside, outside
}

func (s intervalSet) getDuration() time.Duration {
	return time.Duration(s.getDurationMs()) * time.Millisecond
}

func (s intervalSet) getDurationMs() (sum int64) {
	for _, interval := range s {
		sum += interval.GetDurationMs()
	}
	return sum
}

// intervalIndex measures overlaps with a set in logarithmic time, because workers choose the intervals.
type intervalIndex struct {
	set intervalSet
	// sumsMs holds the total duration of the first n intervals at index n.
	sumsMs []int64
}

func newIntervalIndex(set intervalSet) intervalIndex {
	sumsMs := make([]int64, len(set)+1)
	for index, interval := range set {
		sumsMs[index+1] = sumsMs[index] + interval.GetDurationMs()
	}
	return intervalIndex{set, sumsMs}
}

func (x intervalIndex) getOverlap(other Interval) time.Duration {
	sumBefore := func(unixMs int64) int64 {
		count := sort.Search(len(x.set), func(index int) bool { return x.set[index].StartUnixMs >= unixMs })
		if count == 0 {
			return 0
		}
		return x.sumsMs[count] - max(0, x.set[count-1].EndUnixMs-unixMs)
	}
	return time.Duration(sumBefore(other.EndUnixMs)-sumBefore(other.StartUnixMs)) * time.Millisecond
}
