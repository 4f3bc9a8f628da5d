package recorder

import (
	"context"
	"maps"
	"slices"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
)

const (
	saveInterval = 500 * time.Millisecond
	// cleanupInterval is short enough that the workers' records cannot fill a disk meanwhile.
	cleanupInterval = time.Minute
)

func (r *Recorder) maintainStore(ctx context.Context) {
	var cleanupTime time.Time
	for pause := saveInterval; service.Sleep(ctx, pause); {
		startTime := time.Now()
		if r.saveChanges() && time.Since(cleanupTime) >= cleanupInterval {
			cleanupTime = time.Now()
			r.store.removeOldFiles(cleanupTime, maxKindSize)
		}
		pause = min(max(saveInterval, pauseFactor*time.Since(startTime)), closeDelay)
	}
}

// saveChanges updates the summaries, the metrics and the files. It does nothing before the replica has been ready,
// because the data directory may belong to another process until then.
func (r *Recorder) saveChanges() (isStarted bool) {
	var open []*epochEntry
	r.history.update(func() {
		isStarted = r.history.isStarted
		open = slices.DeleteFunc(r.history.listEntries(), func(entry *epochEntry) bool { return entry.IsClosed })
	})
	if !isStarted {
		return false
	}
	r.store.createDirectory()
	for _, entry := range open {
		r.updateEntry(entry)
	}
	var saved progress
	r.observe(func(h *history, nowUnixMs int64) {
		h.removeOldEntries(nowUnixMs)
		saved = h.progress
		saved.Outages, saved.Cursors = slices.Clone(h.Outages), maps.Clone(h.Cursors)
	})
	r.store.saveProgress(saved)
	return true
}

// updateEntry holds the mutex for no I/O and no analysis.
func (r *Recorder) updateEntry(entry *epochEntry) {
	var copied epochEntry
	var input timeline.Input
	r.observe(func(h *history, nowUnixMs int64) {
		input = r.newInput(h.getRecord(entry, nowUnixMs), nowUnixMs)
		if h.isDue(entry, nowUnixMs) {
			entry.Record, entry.IsClosed = input.Record, true
		}
		copied = *entry
		entry.isChanged, entry.hasNewTasks = false, false
	})
	// The delay does not depend on the tasks, so they are read only if the cause can have changed.
	result := timeline.Analyze(input)
	if result.Cause.Kind != timeline.CauseNone && input.TaskCount > 0 {
		isSame := result.DelayMs == copied.Summary.DelayMs && result.IsComplete == copied.Summary.IsComplete
		if isSame && !copied.hasNewTasks && !copied.isChanged {
			result.Summary = copied.Summary
		} else {
			input.Tasks, _ = r.store.loadTasks(input.Epoch)
			result = timeline.Analyze(input)
		}
	}
	measured := r.metrics.measurePhases(&input.Record, copied.MeasuredPhases, input.NowUnixMs)
	needsSave := copied.isChanged || copied.IsClosed || len(measured) > len(copied.MeasuredPhases)
	copied.Summary, copied.MeasuredPhases = result.Summary, measured
	r.history.update(func() { entry.Summary, entry.MeasuredPhases = result.Summary, measured })
	if needsSave {
		r.store.saveEntry(&copied)
	}
	if copied.IsClosed {
		r.metrics.measureDelay(result.Summary)
		if r.traces != nil {
			r.traces.exportTimeline(r.buildTimeline(input, false))
		}
	}
}

func (r *Recorder) newInput(record timeline.Record, nowUnixMs int64) timeline.Input {
	return timeline.Input{Record: record, NowUnixMs: nowUnixMs, HasBacklog: r.fleet.Load().BacklogCPUMs > 0}
}

// buildTimeline reads the tasks, and counts those that the file no longer has as omitted.
func (r *Recorder) buildTimeline(input timeline.Input, onlyCritical bool) *timeline.Timeline {
	var storedCount int
	input.Tasks, storedCount = r.store.loadTasks(input.Epoch)
	input.OmittedTaskCount += max(0, input.TaskCount-storedCount)
	result := timeline.Analyze(input)
	result.Replica = r.name
	result.AddTasks(input, onlyCritical)
	return result
}

// findTimeline returns nil if the epoch has no record.
func (r *Recorder) findTimeline(epoch uint64, onlyCritical bool) *timeline.Timeline {
	var entry *epochEntry
	r.observe(func(h *history, nowUnixMs int64) {
		if current := h.entries[epoch]; current != nil {
			entry = new(*current)
			entry.Record = h.getRecord(current, nowUnixMs)
		}
	})
	if entry == nil {
		if entry = r.store.loadEntry(epoch); entry == nil {
			return nil
		}
	}
	nowUnixMs := time.Now().UnixMilli()
	result := r.buildTimeline(r.newInput(entry.Record, nowUnixMs), onlyCritical)
	if entry.IsClosed && result.OmittedTaskCount > entry.OmittedTaskCount { // The summary has seen the deleted tasks.
		result.Summary = entry.Summary
	}
	return result
}
