package recorder

import (
	"cmp"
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
	// taskReadBudget is the number of tasks after which saveChanges reads those of no further epoch.
	taskReadBudget = 10_000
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
	var unsaved []epochEntry
	r.history.update(func() {
		isStarted = r.history.isStarted
		for _, entry := range r.history.listEntries() {
			if !entry.IsClosed {
				open = append(open, entry)
			} else if entry.isChanged {
				unsaved, entry.isChanged = append(unsaved, *entry), false
			}
		}
		slices.SortStableFunc(open, func(a, b *epochEntry) int {
			return cmp.Compare(a.taskReadUnixMs, b.taskReadUnixMs)
		})
	})
	if !isStarted {
		return false
	}
	r.store.createDirectory()
	for index := range unsaved {
		r.saveEntry(&unsaved[index])
	}
	readCount := 0
	for _, entry := range open {
		readCount += r.updateEntry(entry, readCount < taskReadBudget)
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

// saveEntry saves a copy of an entry. After a failure, the next saveChanges tries again.
func (r *Recorder) saveEntry(copied *epochEntry) {
	if !r.store.saveEntry(copied) {
		r.history.update(func() {
			if entry := r.history.entries[copied.Epoch]; entry != nil {
				entry.isChanged = true
			}
		})
	}
}

// updateEntry returns the number of tasks that it has read. Without canReadTasks, an entry that needs them keeps its
// summary and stays open. It holds the mutex for no I/O and no analysis.
func (r *Recorder) updateEntry(entry *epochEntry, canReadTasks bool) (readCount int) {
	var copied epochEntry
	var input timeline.Input
	r.observe(func(h *history, nowUnixMs int64) {
		input = r.newInput(h.getRecord(entry, nowUnixMs), nowUnixMs)
		if h.isDue(entry, nowUnixMs) && (canReadTasks || entry.TaskCount == 0) {
			input.OmitFuturePayment(nowUnixMs)
			entry.Record, entry.IsClosed = input.Record, true
		}
		copied = *entry
		entry.isChanged, entry.hasNewTasks = false, false
	})
	// The delay does not depend on the tasks, so they are read only if the cause can have changed.
	result := timeline.Analyze(input)
	isSame := result.DelayMs == copied.Summary.DelayMs && result.IsComplete == copied.Summary.IsComplete &&
		!copied.hasNewTasks && !copied.isChanged
	var isDeferred bool
	switch {
	case result.Cause.Kind == timeline.CauseNone || input.TaskCount == 0:
	case isSame || !canReadTasks:
		result.Summary, result.Causes, isDeferred = copied.Summary, copied.Causes, !isSame
	default:
		result, readCount, copied.taskReadUnixMs = r.analyzeTasks(&input), input.TaskCount, input.NowUnixMs
	}
	measured := r.metrics.measurePhases(&input.Record, copied.MeasuredPhases, input.NowUnixMs)
	needsSave := copied.isChanged || copied.IsClosed || len(measured) > len(copied.MeasuredPhases)
	copied.Summary, copied.Causes, copied.MeasuredPhases = result.Summary, result.Causes, measured
	r.history.update(func() {
		entry.Summary, entry.Causes, entry.MeasuredPhases = result.Summary, result.Causes, measured
		entry.hasNewTasks, entry.taskReadUnixMs = entry.hasNewTasks || isDeferred, copied.taskReadUnixMs
	})
	if needsSave {
		r.saveEntry(&copied)
	}
	if copied.IsClosed {
		r.metrics.measureDelay(result.Summary)
		if r.traces != nil {
			r.traces.exportTimeline(r.buildTimeline(r.newInput(copied.Record, input.NowUnixMs), false))
			readCount += input.TaskCount
		}
	}
	return readCount
}

func (r *Recorder) newInput(record timeline.Record, nowUnixMs int64) timeline.Input {
	return timeline.Input{Record: record, NowUnixMs: nowUnixMs, HasBacklog: r.fleet.Load().BacklogCPUMs > 0}
}

// analyzeTasks reads the tasks into input, and counts those that the file no longer has as omitted.
func (r *Recorder) analyzeTasks(input *timeline.Input) *timeline.Timeline {
	var storedCount int
	input.Tasks, storedCount = r.store.loadTasks(input.Epoch)
	if input.IsComplete() { // Until then, the latest tasks can be counted and not yet written.
		input.OmittedTaskCount += max(0, input.TaskCount-storedCount)
	}
	return timeline.Analyze(*input)
}

func (r *Recorder) buildTimeline(input timeline.Input, onlyCritical bool) *timeline.Timeline {
	result := r.analyzeTasks(&input)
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
		result.Summary, result.Causes = entry.Summary, append([]timeline.Cause{}, entry.Causes...)
	}
	return result
}
