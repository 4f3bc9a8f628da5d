package fleet

import (
	"slices"

	"arbiter/protocol"
)

// MaxHeldRangeCount limits Holdings.Ranges.
const MaxHeldRangeCount = 512

// SegmentRange is the segments of one epoch from index Start up to, and excluding, index End.
type SegmentRange struct {
	Epoch, Start, End protocol.Uint64
}

// Holdings names the segments for which a worker's task would not wait for a download. The zero value names all.
type Holdings struct {
	// IsPartial limits the segments to Ranges.
	IsPartial bool
	// Ranges are disjoint and ascending. A report omits those after MaxHeldRangeCount.
	Ranges []SegmentRange
	// IsFetching means that the worker's link is busy with data that pending jobs may need. It then gets no
	// Order.Fetch.
	IsFetching bool
}

// Contains reports whether the holdings include the segment of a job.
func (h *Holdings) Contains(job Job) bool {
	return !h.IsPartial || slices.ContainsFunc(h.Ranges, func(held SegmentRange) bool {
		return held.Epoch == job.Epoch && held.Start <= job.Segment && job.Segment < held.End
	})
}
