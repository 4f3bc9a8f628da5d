package recorder

import (
	"maps"
	"slices"
	"sync"
	"time"

	"arbiter/internal/timeline"
)

const (
	// recentCount is the number of epochs that TimelinesPath lists, and from which the usual durations come.
	recentCount = 100
	// maxDistance limits the open records to that many epochs on each side of the last resolved one.
	maxDistance = 512
	// closeDelay is for how long a complete record stays open for the tasks that are still being reported.
	closeDelay = 5 * time.Second
	// minGap is the time without an observation that counts as an outage of the recorder.
	minGap = 2 * time.Second
)

// epochEntry is the stored format of an epoch.
type epochEntry struct {
	timeline.Record
	Summary timeline.Summary `json:"summary"`
	Causes  []timeline.Cause `json:"causes,omitzero"`
	// IsClosed means that the entry no longer changes, and has its own copy of the outages.
	IsClosed bool `json:"closed,omitzero"`
	// MeasuredPhases are those that the histograms have counted.
	MeasuredPhases []timeline.PhaseName `json:"measured,omitzero"`
	isChanged      bool
	// hasNewTasks means that the file has tasks which Summary does not reflect.
	hasNewTasks bool
	// taskReadUnixMs is when the tasks were last read for Summary.
	taskReadUnixMs int64
}

// progress is the stored format of everything that belongs to no epoch.
type progress struct {
	// ObservedUnixMs is the time of the last look at the replica.
	ObservedUnixMs int64 `json:"observedUnixMs"`
	// LastReady is the last state of the ready replica.
	LastReady clockReading               `json:"lastReady"`
	Outages   []timeline.Outage          `json:"outages"`
	Cursors   map[string]timeline.Cursor `json:"cursors"`
}

type clockReading struct {
	UnixMs        int64  `json:"unixMs"`
	ArbiterMs     uint64 `json:"arbiterMs"`
	ResolvedEpoch uint64 `json:"resolvedEpoch"`
	HasClaims     bool   `json:"hasClaims"`
}

// history is the recorder's memory. It does no I/O and reads no clock.
type history struct {
	// mutex guards all fields. The methods require it.
	mutex sync.Mutex
	progress
	// entries holds the open epochs, and the closed ones among the last recentCount.
	entries map[uint64]*epochEntry
	// lastEpoch is the highest epoch that has had an entry.
	lastEpoch uint64
	// isStarted is set once the replica has been ready in this process.
	isStarted bool
	delivery  timeline.Delivery
	// finalizerPaidEpoch is the highest PaidEpoch of the last poll of the finalizers.
	finalizerPaidEpoch uint64
	// resumedUnixMs is when the process last continued after a stop or a pause.
	resumedUnixMs int64
	// clockOffset is the last difference between the wall clock and the monotonic one.
	clockOffset time.Duration
}

func (h *history) update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

func (h *history) listEntries() []*epochEntry {
	entries := make([]*epochEntry, 0, len(h.entries))
	for _, epoch := range slices.Sorted(maps.Keys(h.entries)) {
		entries = append(entries, h.entries[epoch])
	}
	return entries
}

// getRecord returns a copy of an entry's record with its outages.
func (h *history) getRecord(entry *epochEntry, nowUnixMs int64) timeline.Record {
	record := entry.Record
	if !entry.IsClosed {
		span := timeline.Interval{StartUnixMs: record.Times[timeline.FirstBlock], EndUnixMs: nowUnixMs}
		if record.IsComplete() {
			span.EndUnixMs = record.Times[record.LastMilestone]
		}
		record.Outages = h.listOutages(nowUnixMs, func(o timeline.Outage) bool { return o.Overlaps(span) })
	}
	return record
}

// openEntries adds the epochs up to lastEpoch that have had no entry.
func (h *history) openEntries(lastEpoch uint64, startUnixMs int64) {
	resolvedEpoch := h.LastReady.ResolvedEpoch
	h.lastEpoch = max(h.lastEpoch, resolvedEpoch-min(resolvedEpoch, maxDistance))
	lastEpoch = min(lastEpoch, resolvedEpoch+maxDistance)
	if !h.isStarted || h.lastEpoch >= lastEpoch {
		return
	}
	var earlier []*timeline.Record
	entries := h.listEntries()
	for _, entry := range entries[max(0, len(entries)-recentCount):] {
		earlier = append(earlier, new(h.getRecord(entry, startUnixMs)))
	}
	usual := timeline.ComputeUsualDurations(earlier)
	for h.lastEpoch < lastEpoch {
		h.lastEpoch++
		entry := &epochEntry{isChanged: true}
		entry.Epoch, entry.Delivery, entry.UsualDurations = h.lastEpoch, h.delivery, usual
		entry.ReachMilestone(timeline.FirstBlock, startUnixMs)
		if parent := h.entries[entry.Epoch-1]; parent != nil {
			entry.ParentResolvedUnixMs = parent.Times[timeline.Resolved]
		} else {
			entry.ParentResolvedUnixMs = startUnixMs
		}
		h.entries[entry.Epoch] = entry
	}
}

// reachMilestone records that all epochs up to lastEpoch have reached a milestone. Only the replica's own state says
// which epochs have resolved, whatever another service reports.
func (h *history) reachMilestone(milestone timeline.Milestone, lastEpoch uint64, nowUnixMs int64) {
	if milestone > timeline.Resolved {
		lastEpoch = min(lastEpoch, h.LastReady.ResolvedEpoch)
	}
	h.openEntries(lastEpoch+1, nowUnixMs)
	for epoch, entry := range h.entries {
		if epoch > lastEpoch || entry.IsClosed || !entry.ReachMilestone(milestone, nowUnixMs) {
			continue
		}
		entry.isChanged = true
		if child := h.entries[epoch+1]; child != nil && milestone == timeline.Resolved {
			child.ParentResolvedUnixMs, child.isChanged = nowUnixMs, true
		}
	}
}

// isDue reports whether an open entry has to be closed.
func (h *history) isDue(entry *epochEntry, nowUnixMs int64) bool {
	return entry.IsComplete() && nowUnixMs-entry.Times[entry.LastMilestone] >= closeDelay.Milliseconds() ||
		entry.Epoch+maxDistance < h.LastReady.ResolvedEpoch
}

// removeOldEntries forgets what only the files still need.
func (h *history) removeOldEntries(nowUnixMs int64) {
	firstUnixMs := nowUnixMs
	for epoch, entry := range h.entries {
		if !entry.IsClosed {
			firstUnixMs = min(firstUnixMs, entry.Times[timeline.FirstBlock])
		} else if epoch+recentCount <= h.lastEpoch {
			delete(h.entries, epoch)
		}
	}
	h.Outages = slices.DeleteFunc(h.Outages, func(o timeline.Outage) bool {
		return !o.IsOpen && o.EndUnixMs < firstUnixMs
	})
}

// listSummaries returns those of the recent epochs, and of each older one that is unresolved.
func (h *history) listSummaries() []timeline.Summary {
	summaries := []timeline.Summary{}
	for _, entry := range h.listEntries() {
		if entry.Summary.Epoch != 0 && (entry.Epoch+recentCount > h.lastEpoch || entry.Times[timeline.Resolved] == 0) {
			summaries = append(summaries, entry.Summary)
		}
	}
	return summaries
}
