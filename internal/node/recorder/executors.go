package recorder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
	"arbiter/internal/timeline"
	"arbiter/internal/timeline/timelinepb"
)

const (
	reportInterval = time.Second
	// An epoch keeps maxTaskCount tasks. Workers can fill only a part of that, because nothing verifies their records.
	maxTaskCount       = 50_000
	maxWorkerTaskCount = 40_000
	maxMachineCount    = 8192
	// maxTaskSpan is the longest time from a task's ReadyAt to its end.
	maxTaskSpan = 7 * 24 * time.Hour
)

var (
	// namePattern excludes the colon, and so IPv6 addresses and ports.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,80}$`)
	// addressPattern matches an IP address within a host name, such as ip-10-0-0-5.
	addressPattern = regexp.MustCompile(
		`\d{1,3}([._-]\d{1,3}){3}|[[:xdigit:]]{1,4}(-[[:xdigit:]]{0,4}){7}|[[:xdigit:]-]*--[[:xdigit:]]*`)
	// domainPattern matches a host name's domain, and captures the random suffix of a worker's default ID.
	domainPattern = regexp.MustCompile(`\..*?(-[[:xdigit:]]+)?$`)

	taskKinds = []string{
		tasklog.KindProof, tasklog.KindExecute, tasklog.KindLeaf, tasklog.KindJoin, tasklog.KindWrap,
		tasklog.KindConfirm,
	}
	taskOutcomes  = []string{tasklog.OutcomeDone, tasklog.OutcomeCancelled, tasklog.OutcomeFailed}
	machineStates = []string{timeline.StateActive, timeline.StateSilent, timeline.StatePenalized}
)

// getPublicName returns a worker's ID without any address or domain. It replaces one that is an executor's name.
func (r *Recorder) getPublicName(id string) string {
	if namePattern.MatchString(id) {
		name := cmp.Or(domainPattern.ReplaceAllString(addressPattern.ReplaceAllString(id, "x"), "$1"), "worker")
		if _, isExecutor := r.options.Executors[name]; !isExecutor {
			return name
		}
	}
	digest := sha256.Sum256([]byte(id))
	return fmt.Sprintf("worker-%x", digest[:3])
}

func (r *Recorder) pollExecutors(ctx context.Context) {
	var mutex sync.Mutex
	reports := map[string]*timeline.Report{}
	for name := range r.options.Executors {
		reports[name] = nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	for name, address := range r.options.Executors {
		connection, err := transport.Dial(address, r.options.ExecutorTLS)
		if err != nil {
			r.logger.Warn("the timelines will lack an executor's tasks", "executor", name, "error", err)
			continue
		}
		group.Go(func() {
			defer connection.Close()
			for delay := pollInterval; service.Sleep(ctx, delay); delay = reportInterval {
				startUnixMs := time.Now().UnixMilli()
				report := r.pollExecutor(ctx, timelinepb.NewReportsClient(connection), name)
				mutex.Lock()
				reports[name] = report
				isAnyUp := cmp.Or(slices.Collect(maps.Values(reports))...) != nil
				r.observe(func(h *history, nowUnixMs int64) {
					h.setDownSince(timeline.ServiceExecutor, name, report == nil, startUnixMs, nowUnixMs)
					h.setDownSince(timeline.ServiceExecutors, "", !isAnyUp, startUnixMs, nowUnixMs)
				})
				mutex.Unlock()
			}
		})
	}
	for isRunning := len(r.options.Executors) > 0; isRunning; isRunning = service.Sleep(ctx, pollInterval) {
		mutex.Lock()
		current := maps.Clone(reports)
		mutex.Unlock()
		r.fleet.Store(timeline.MergeFleet(current, time.Now().UnixMilli()))
	}
}

// pollExecutor stores the executor's new tasks, and returns the rest of its report, or nil.
func (r *Recorder) pollExecutor(ctx context.Context, client timelinepb.ReportsClient, name string) *timeline.Report {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var cursor timeline.Cursor
	r.history.update(func() { cursor = r.history.Cursors[name] })
	sendTime := time.Now()
	response, err := client.GetReport(ctx, &timelinepb.GetReportRequest{
		InstanceId: cursor.InstanceID, OwnTaskCount: cursor.OwnTaskCount, WorkerTaskCount: cursor.WorkerTaskCount,
	})
	receiveTime := time.Now()
	report := new(timeline.Report)
	if err == nil {
		err = json.Unmarshal(response.GetJson(), report)
	}
	if err != nil {
		r.logger.Debug("an executor has sent no report", "executor", name, "error", err)
		return nil
	}
	// This is the smallest correction that puts the executor's clock between the request and the response.
	offset := max(0, sendTime.Sub(report.Time)) + min(0, receiveTime.Sub(report.Time))
	r.addTasks(name, report, offset, receiveTime)
	report.OwnTasks, report.WorkerTasks = nil, nil
	report.Machines = report.Machines[:min(len(report.Machines), maxMachineCount)]
	for index := range report.Machines {
		machine := &report.Machines[index]
		if _, isKnown := r.options.Executors[machine.Name]; !machine.IsExecutor || !isKnown {
			machine.Name = r.getPublicName(machine.Name)
		}
		if !slices.Contains(machineStates, machine.State) {
			machine.State = timeline.StateSilent
		}
	}
	return report
}

// isPlausible reports whether a task has known labels, and ordered times in the past.
func isPlausible(task *tasklog.Record, now time.Time) bool {
	times := []time.Time{task.EndedAt.Add(-maxTaskSpan), task.ReadyAt, task.StartedAt, task.GetDataTime(), task.EndedAt}
	return slices.Contains(taskKinds, task.Kind) && slices.Contains(taskOutcomes, task.Outcome) &&
		slices.IsSortedFunc(times, time.Time.Compare) && task.CPUTime >= 0 && task.CPUTime <= maxTaskSpan &&
		task.EndedAt.Before(now.Add(pollTimeout)) && task.EndedAt.After(now.Add(-maxTaskSpan))
}

// acceptsTask keeps a worker from displacing the executors' tasks, and from stretching the timeline.
func (e *epochEntry) acceptsTask(task *tasklog.Record, isFromExecutor bool) bool {
	if isFromExecutor {
		return e.TaskCount < maxTaskCount
	}
	return e.TaskCount < maxWorkerTaskCount &&
		task.ReadyAt.Add(pollTimeout).UnixMilli() >= e.Times[timeline.FirstBlock]
}

// addTasks appends the tasks of open epochs to their files, and then advances the executor's cursor.
func (r *Recorder) addTasks(executor string, report *timeline.Report, offset time.Duration, now time.Time) {
	segmentCount := r.options.Replica.Domain().SegmentCount()
	tasks := slices.Concat(report.OwnTasks, report.WorkerTasks)
	for index := range tasks {
		if tasks[index].ShiftTimes(offset); index < len(report.OwnTasks) {
			tasks[index].Worker = executor
		} else {
			tasks[index].Worker = r.getPublicName(tasks[index].Worker)
		}
	}
	batches := map[uint64][]tasklog.Record{}
	var isStarted bool
	r.history.update(func() {
		isStarted = r.history.isStarted
		for index := 0; isStarted && index < len(tasks); index++ {
			task := &tasks[index]
			entry := r.history.entries[task.Epoch]
			if entry == nil || entry.IsClosed || int(task.Segment) > segmentCount || !isPlausible(task, now) {
				continue
			}
			if entry.isChanged = true; !entry.acceptsTask(task, index < len(report.OwnTasks)) {
				entry.OmittedTaskCount++
				continue
			}
			entry.TaskCount++
			entry.Proofs = entry.Proofs.Extend(timeline.NewInterval(task.ReadyAt, task.EndedAt))
			batches[task.Epoch] = append(batches[task.Epoch], *task)
		}
	})
	for epoch, batch := range batches {
		r.store.appendTasks(epoch, batch)
	}
	r.history.update(func() {
		for epoch := range batches {
			if entry := r.history.entries[epoch]; entry != nil {
				entry.hasNewTasks = true
			}
		}
		if isStarted {
			r.history.Cursors[executor] = report.Cursor
		}
	})
}
