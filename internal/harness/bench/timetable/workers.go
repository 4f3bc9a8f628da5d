package timetable

import (
	"context"
	"maps"
	"slices"
	"time"

	"arbiter/internal/platform/tasklog"
)

// uploadTimeout exceeds the interval at which a worker sends its records.
const uploadTimeout = 1500 * time.Millisecond

// readInbox adds what workers have sent to the executor. An earlier version has no inbox.
func (p *poller) readInbox(ctx context.Context) (isIdle bool) {
	snapshot, err := tasklog.FetchInbox(ctx, p.history.Address, p.inbox.InboxCursor)
	if err != nil {
		return true
	}
	p.inbox.InboxCursor = snapshot.InboxCursor
	p.inbox.Records = append(p.inbox.Records, snapshot.Records...)
	p.inbox.Samples = append(p.inbox.Samples, snapshot.Samples...)
	for _, sample := range snapshot.Samples {
		last, isKnown := p.lastWorkerSamples[sample.Worker]
		usedTime := sample.Counters.ProcessCPUTime - last.Counters.ProcessCPUTime
		if !isKnown || divideDurations(usedTime, sample.Time.Sub(last.Time)) >= maxIdleCores {
			p.workerActivityTime = time.Now()
		}
		p.lastWorkerSamples[sample.Worker] = sample
	}
	if len(snapshot.Records) > 0 {
		p.workerActivityTime = time.Now()
	}
	return time.Since(p.workerActivityTime) > uploadTimeout
}

// workerHistories merges the inboxes, because a worker moves to another executor when its own fails.
type workerHistories map[string]*History

func (w workerHistories) addInbox(inbox *tasklog.InboxSnapshot, clockOffset time.Duration) {
	getHistory := func(name string) *History {
		if w[name] == nil {
			w[name] = &History{Source: Source{Name: name}, IsWorker: true, HasRecords: true}
		}
		return w[name]
	}
	for _, sample := range inbox.Samples {
		history := getHistory(sample.Worker)
		history.SlotCount = sample.SlotCount
		history.Samples = append(history.Samples, Sample{Time: sample.Time.Add(clockOffset), Counters: sample.Counters})
	}
	for _, record := range inbox.Records {
		record.ShiftTimes(clockOffset)
		history := getHistory(record.Worker)
		history.Records = append(history.Records, record)
	}
}

func (w workerHistories) listHistories() (histories []History) {
	for _, name := range slices.Sorted(maps.Keys(w)) {
		slices.SortStableFunc(w[name].Samples, func(a, b Sample) int { return a.Time.Compare(b.Time) })
		w[name].Records = tasklog.RemoveCopies(w[name].Records)
		histories = append(histories, *w[name])
	}
	return histories
}

// RemoveEarlierWorkers omits the workers that had left before start.
func RemoveEarlierWorkers(histories []History, start time.Time) []History {
	return slices.DeleteFunc(histories, func(h History) bool {
		return h.IsWorker && (len(h.Samples) == 0 || h.Samples[len(h.Samples)-1].Time.Before(start))
	})
}

// GetFirstTaskTime returns the earliest start of the history's records, of which it must have one.
func (h *History) GetFirstTaskTime() time.Time {
	first := slices.MinFunc(h.Records, func(a, b tasklog.Record) int { return a.StartedAt.Compare(b.StartedAt) })
	return first.StartedAt
}

// CountSleepAsCPUTime makes each worker's tasks look as if they had computed for as long as they have slept.
func CountSleepAsCPUTime(histories []History) {
	for position := range histories {
		history := &histories[position]
		if !history.IsWorker {
			continue
		}
		for index := range history.Records {
			record := &history.Records[index]
			sleep := max(0, record.EndedAt.Sub(record.GetDataTime())-record.CPUTime)
			record.CPUTime += sleep
			history.SleepTime += sleep
		}
	}
}

// Scheduler describes the executor whose process has used the most CPU time outside its own tasks.
type Scheduler struct {
	Name string `json:"name"`
	// Cores is the mean from StartAtMs until the last root.
	Cores        float64 `json:"cores"`
	PeakRSSBytes uint64  `json:"peakRssBytes"`
}

func findScheduler(histories []History, start, end time.Time) (scheduler Scheduler) {
	for _, history := range histories {
		if history.IsWorker || !history.HasRecords {
			continue
		}
		first, last := history.getSamplesAround(start, end)
		cpuTime := last.ProcessCPUTime - first.ProcessCPUTime
		for _, record := range history.Records {
			cpuTime -= record.DivideTime(first.Time, last.Time).Computing
		}
		cores := roundToHundredths(divideDurations(max(0, cpuTime), last.Time.Sub(first.Time)))
		if cores >= scheduler.Cores {
			scheduler = Scheduler{Name: history.Name, Cores: cores, PeakRSSBytes: last.PeakRSSBytes}
		}
	}
	return scheduler
}
