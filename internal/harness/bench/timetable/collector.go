package timetable

import (
	"context"
	"slices"
	"sync"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
)

const (
	// pollInterval bounds the error of the counters' times, and what a lost machine takes with it.
	pollInterval = 200 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// A process is idle while it uses less than maxIdleCores.
	maxIdleCores = 0.25
	// idleTimeout exceeds the time for which an executor continues a job that has no caller.
	idleTimeout = 10 * time.Second

	originMetric = "arbiter_rollup_sent_data_bytes_total"
)

// Source is a process to poll. Address is the host:port of its metrics.
type Source struct {
	Name, Address string
	// IsOrigin marks a rollup node. The other sources run tasks.
	IsOrigin bool
}

// Sample is one reading of a source.
type Sample struct {
	Time time.Time
	tasklog.Counters
	OriginBytes uint64
}

// History is everything that a source has reported. All its times are those of the collector's clock.
type History struct {
	Source
	// IsWorker marks a process that an executor has reported. It has no Address.
	IsWorker  bool
	SlotCount int
	// SleepTime is the result of CountSleepAsCPUTime.
	SleepTime time.Duration
	// HasRecords is false for a version without task records, whose samples have only ProcessCPUTime.
	HasRecords bool
	Records    []tasklog.Record
	Samples    []Sample
}

// Collector polls sources on any machines. It is safe for concurrent use.
type Collector struct{ pollers []*poller }

type poller struct {
	// mutex is held during a poll, and guards all fields.
	mutex sync.Mutex
	// The times in history.Records are those of the source's clock.
	history    History
	addedCount uint64
	// inbox has the source's clock too. workerActivityTime is when it last showed a worker that was not idle.
	inbox              tasklog.InboxSnapshot
	lastWorkerSamples  map[string]tasklog.Sample
	workerActivityTime time.Time
	// clockOffset converts the source's times. It comes from the poll with the shortest round trip.
	clockOffset, minRoundTrip time.Duration
}

// NewCollector returns a collector that has not polled yet.
func NewCollector(sources []Source) *Collector {
	c := new(Collector)
	for _, source := range sources {
		c.pollers = append(c.pollers, &poller{
			history: History{Source: source}, minRoundTrip: pollTimeout,
			lastWorkerSamples: map[string]tasklog.Sample{},
		})
	}
	return c
}

func (c *Collector) callConcurrently(call func(*poller)) {
	var group sync.WaitGroup
	for _, p := range c.pollers {
		group.Go(func() { call(p) })
	}
	group.Wait()
}

// PollSources reads each source once. One that does not answer gets no sample.
func (c *Collector) PollSources(ctx context.Context) {
	c.callConcurrently(func(p *poller) { p.pollSource(ctx) })
}

// Run polls the sources until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	c.callConcurrently(func(p *poller) {
		for service.Sleep(ctx, pollInterval) {
			p.pollSource(ctx)
		}
	})
}

// PollUntilIdle polls each source until it is idle or unreachable, for at most idleTimeout, so that the histories
// include the tasks that outlast the last root.
func (c *Collector) PollUntilIdle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	c.callConcurrently(func(p *poller) {
		p.mutex.Lock()
		if len(p.lastWorkerSamples) > 0 { // A worker's last records are on their way.
			p.workerActivityTime = time.Now()
		}
		p.mutex.Unlock()
		for isIdle := false; !isIdle && service.Sleep(ctx, pollInterval); {
			isIdle = p.pollSource(ctx)
		}
	})
}

// ListHistories returns the history of each source, followed by that of each worker.
func (c *Collector) ListHistories() (histories []History) {
	workers := workerHistories{}
	for _, p := range c.pollers {
		p.mutex.Lock()
		history := p.history
		history.Records = slices.Clone(history.Records)
		for index := range history.Records {
			history.Records[index].ShiftTimes(p.clockOffset)
		}
		workers.addInbox(&p.inbox, p.clockOffset)
		p.mutex.Unlock()
		histories = append(histories, history)
	}
	return append(histories, workers.listHistories()...)
}

// pollSource reports whether the source is unreachable, or has been idle since its last sample, as its workers have.
func (p *poller) pollSource(ctx context.Context) (isIdle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	sample, err := p.readSample(ctx)
	if err != nil {
		return true
	}
	sample.Time = time.Now()
	if samples := p.history.Samples; len(samples) > 0 {
		last := samples[len(samples)-1]
		isIdle = divideDurations(sample.ProcessCPUTime-last.ProcessCPUTime, sample.Time.Sub(last.Time)) < maxIdleCores
	}
	p.history.Samples = append(p.history.Samples, sample)
	return (!p.history.HasRecords || p.readInbox(ctx)) && isIdle
}

func (p *poller) readMetric(ctx context.Context, name string) (float64, error) {
	return measure.ReadMetric(ctx, "http://"+p.history.Address+"/metrics", name)
}

func (p *poller) readSample(ctx context.Context) (Sample, error) {
	if p.history.IsOrigin {
		size, err := p.readMetric(ctx, originMetric)
		return Sample{OriginBytes: uint64(size)}, err
	}
	start := time.Now()
	snapshot, err := tasklog.Fetch(ctx, p.history.Address, p.addedCount)
	if err != nil && !p.history.HasRecords {
		return p.readEarlierVersion(ctx)
	} else if err != nil {
		return Sample{}, err
	}
	if roundTrip := time.Since(start); roundTrip < p.minRoundTrip {
		p.minRoundTrip = roundTrip
		p.clockOffset = start.Add(roundTrip / 2).Sub(snapshot.Time)
	}
	if !p.history.HasRecords { // A starting process looks like an earlier version, whose samples lack most counters.
		p.history.HasRecords, p.history.Samples = true, nil
	}
	p.history.SlotCount = snapshot.SlotCount
	p.history.Records = append(p.history.Records, snapshot.Records...)
	p.addedCount = snapshot.AddedCount
	return Sample{Counters: snapshot.Counters}, nil
}

// readEarlierVersion lets a version without task records be the baseline of a comparison.
func (p *poller) readEarlierVersion(ctx context.Context) (sample Sample, err error) {
	if p.history.SlotCount == 0 {
		slotCount, _ := p.readMetric(ctx, "arbiter_executor_slots")
		p.history.SlotCount = int(slotCount)
	}
	seconds, err := p.readMetric(ctx, "process_cpu_seconds_total")
	sample.ProcessCPUTime = time.Duration(seconds * float64(time.Second))
	return sample, err
}

// getSamplesAround returns the samples that most closely enclose an interval. The history must have a sample.
func (h *History) getSamplesAround(start, end time.Time) (first, last Sample) {
	findIndex := func(target time.Time) int {
		index, _ := slices.BinarySearchFunc(h.Samples, target, func(s Sample, target time.Time) int {
			return s.Time.Compare(target)
		})
		return index
	}
	return h.Samples[max(0, findIndex(start)-1)], h.Samples[min(len(h.Samples)-1, findIndex(end))]
}
