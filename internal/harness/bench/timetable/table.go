// Package timetable says where the time of proving goes. It builds one table from the task records and the operating
// system's counters of the executors and workers, and computes the floor of the delay from the cost model.
package timetable

import (
	"maps"
	"math"
	"slices"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/platform/tasklog"
)

// kinds is the order of Table.Phases.
var kinds = []string{
	tasklog.KindProof, tasklog.KindExecute, tasklog.KindLeaf, tasklog.KindJoin, tasklog.KindWrap, tasklog.KindConfirm,
}

// Input is what a table is built from.
type Input struct {
	Histories []History
	Floor     Floor
	// StartTime is when proving could start. Tasks that ended before it are ignored.
	StartTime time.Time
	// ZeroTime is the event ZeroEvent, from which the table's times count.
	ZeroTime  time.Time
	ZeroEvent string
	// PathStartTime is the start of the critical path.
	PathStartTime time.Time
	// WindowEndTime is the last deadline, before which the last root cannot arrive. It is zero with validity proofs.
	WindowEndTime time.Time
	// RootTimes holds when a bridge had the root of each epoch. It is not empty.
	RootTimes []time.Time
}

// Table is the result. A field whose name ends in "AtMs" counts from ZeroEvent.
type Table struct {
	ZeroEvent  string  `json:"zeroEvent"`
	DelayMs    float64 `json:"delayMs"`
	FloorMs    float64 `json:"floorMs"`
	FloorBasis string  `json:"floorBasis"`
	// StartAtMs is when proving could start.
	StartAtMs float64   `json:"startAtMs"`
	RootsAtMs Quantiles `json:"rootsAtMs"`
	Phases    []Phase   `json:"phases"`
	// MachinesAtMs is when each machine finished the last task that preceded the last root.
	MachinesAtMs Quantiles `json:"machinesAtMs"`
	// Slots, Machines and OriginBytes cover the time from StartAtMs until 90% of the machines had finished.
	Slots       SlotShares `json:"slotPercent"`
	Machines    []Machine  `json:"machines"`
	OriginBytes uint64     `json:"originBytes"`
	// CriticalPath divides the time until the last root among its causes, the largest first.
	CriticalPath []Cause   `json:"criticalPath"`
	CPU          CPUUsage  `json:"cpuSeconds"`
	Scheduler    Scheduler `json:"scheduler"`
	// Unmeasured names the sources that the table omits, wholly or in part.
	Unmeasured []string `json:"unmeasured,omitzero"`
}

// Quantiles holds the nearest-rank median, 90th percentile and maximum, in milliseconds.
type Quantiles struct {
	Half   float64 `json:"half"`
	Ninety float64 `json:"ninety"`
	Last   float64 `json:"last"`
}

// Phase describes the tasks of one kind that were done before the last root.
type Phase struct {
	Kind       string    `json:"kind"`
	TaskCount  int       `json:"tasks"`
	EndedAtMs  Quantiles `json:"endedAtMs"`
	SlotWaitMs Quantiles `json:"slotWaitMs"`
	DataWaitMs Quantiles `json:"dataWaitMs"`
	ComputeMs  Quantiles `json:"computeMs"`
}

// SlotShares divides the time of the slots that were present, in percent. WaitingForCore is the part of a task's
// computation in which its thread did not run. A lost machine's unfinished tasks have no record, so they count as idle.
type SlotShares struct {
	Computing      float64 `json:"computing"`
	WaitingForCore float64 `json:"waitingForCore"`
	WaitingForData float64 `json:"waitingForData"`
	Idle           float64 `json:"idle"`
}

// Machine holds the counters of one executor or worker. tasklog.Counters says which cores and interfaces they cover.
type Machine struct {
	Name             string  `json:"name"`
	SlotCount        int     `json:"slots"`
	ProcessCores     float64 `json:"processCores"`
	BusyCores        float64 `json:"busyCores"`
	DiskWaitCores    float64 `json:"diskWaitCores"`
	StolenCores      float64 `json:"stolenCores"`
	SentBytes        uint64  `json:"sentBytes"`
	LoopbackBytes    uint64  `json:"loopbackBytes"`
	DiskReadBytes    uint64  `json:"diskReadBytes"`
	DiskWrittenBytes uint64  `json:"diskWrittenBytes"`
}

// CPUUsage divides the CPU seconds of all executors and workers, from StartAtMs until they were idle.
type CPUUsage struct {
	// Total is the operating system's figure, and the sum of the next five.
	Total float64 `json:"total"`
	// Done counts the first completion of each task, and Duplicate every further one.
	Done      float64 `json:"done"`
	Duplicate float64 `json:"duplicate"`
	// Lost counts the tasks that were cancelled, failed, or ended after the last root.
	Lost    float64 `json:"lost"`
	Confirm float64 `json:"confirm"`
	// Unrecorded includes prefetching, garbage collection, and the tasks that a lost machine had not finished.
	Unrecorded float64 `json:"unrecorded"`
	Floor      float64 `json:"floor"`
}

// Build returns the table of one attack.
func Build(input Input) *Table {
	lastRootTime := slices.MaxFunc(input.RootTimes, time.Time.Compare)
	var records, done []tasklog.Record
	for _, history := range input.Histories {
		records = append(records, history.Records...)
	}
	records = slices.DeleteFunc(records, func(r tasklog.Record) bool { return r.EndedAt.Before(input.StartTime) })
	slices.SortStableFunc(records, func(a, b tasklog.Record) int { return a.EndedAt.Compare(b.EndedAt) })
	finishTimes := map[string]time.Time{}
	for _, record := range records {
		if record.Outcome == tasklog.OutcomeDone && !record.EndedAt.After(lastRootTime) {
			done = append(done, record)
			finishTimes[record.Worker] = record.EndedAt
		}
	}
	table := &Table{
		ZeroEvent: input.ZeroEvent, DelayMs: measure.ToMilliseconds(lastRootTime.Sub(input.ZeroTime)),
		FloorMs: measure.ToMilliseconds(input.Floor.Delay), FloorBasis: input.Floor.Basis,
		StartAtMs:    measure.ToMilliseconds(input.StartTime.Sub(input.ZeroTime)),
		RootsAtMs:    computeOffsetQuantiles(input.RootTimes, input.ZeroTime),
		Phases:       listPhases(done, input.ZeroTime),
		MachinesAtMs: computeOffsetQuantiles(slices.Collect(maps.Values(finishTimes)), input.ZeroTime),
		CriticalPath: findCriticalPath(done, input.PathStartTime, input.WindowEndTime, lastRootTime),
		Scheduler:    findScheduler(input.Histories, input.StartTime, lastRootTime),
	}
	if remainder := input.WindowEndTime.Sub(input.ZeroTime); remainder > max(input.Floor.Delay, time.Millisecond) {
		table.FloorMs = measure.ToMilliseconds(remainder)
		table.FloorBasis = "the end of the last window. Proving needs less: " + table.FloorBasis
	}
	endTime := lastRootTime
	if len(done) > 0 {
		endTime = input.ZeroTime.Add(time.Duration(table.MachinesAtMs.Ninety * float64(time.Millisecond)))
	}
	totalCPUTime := table.addHistories(input.Histories, input.StartTime, endTime)
	table.CPU = divideCPUTime(records, totalCPUTime, lastRootTime)
	table.CPU.Floor = toSeconds(input.Floor.CPUTime)
	if len(records) > 0 {
		table.Slots = divideSlotTime(records, input.Histories, input.StartTime, endTime)
	}
	return table
}

// CountOriginBytes returns the data that the rollup nodes have sent since they started.
func CountOriginBytes(histories []History) (size uint64) {
	for _, history := range histories {
		if len(history.Samples) > 0 {
			size += history.Samples[len(history.Samples)-1].OriginBytes
		}
	}
	return size
}

// addHistories adds the counters from start to end, and returns the CPU time of the processes since start.
func (t *Table) addHistories(histories []History, start, end time.Time) (cpuTime time.Duration) {
	for _, history := range histories {
		if len(history.Samples) == 0 {
			t.Unmeasured = append(t.Unmeasured, history.Name)
			continue
		}
		first, last := history.getSamplesAround(start, end)
		if history.IsOrigin {
			t.OriginBytes += subtractCounts(last.OriginBytes, first.OriginBytes)
			continue
		}
		if !history.HasRecords {
			t.Unmeasured = append(t.Unmeasured, "the tasks of "+history.Name)
		}
		cpuTime += max(0, history.Samples[len(history.Samples)-1].ProcessCPUTime-first.ProcessCPUTime)
		cpuTime += history.SleepTime
		toCores := func(used time.Duration) float64 {
			return roundToHundredths(divideDurations(max(0, used), last.Time.Sub(first.Time)))
		}
		t.Machines = append(t.Machines, Machine{
			Name: history.Name, SlotCount: history.SlotCount,
			ProcessCores:     toCores(last.ProcessCPUTime - first.ProcessCPUTime),
			BusyCores:        toCores(last.BusyTime - first.BusyTime),
			DiskWaitCores:    toCores(last.IOWaitTime - first.IOWaitTime),
			StolenCores:      toCores(last.StolenTime - first.StolenTime),
			SentBytes:        subtractCounts(last.SentBytes, first.SentBytes),
			LoopbackBytes:    subtractCounts(last.LoopbackBytes, first.LoopbackBytes),
			DiskReadBytes:    subtractCounts(last.DiskReadBytes, first.DiskReadBytes),
			DiskWrittenBytes: subtractCounts(last.DiskWrittenBytes, first.DiskWrittenBytes),
		})
	}
	return cpuTime
}

func listPhases(done []tasklog.Record, zeroTime time.Time) []Phase {
	phases := []Phase{}
	for _, kind := range kinds {
		tasks := slices.DeleteFunc(slices.Clone(done), func(r tasklog.Record) bool { return r.Kind != kind })
		if len(tasks) == 0 {
			continue
		}
		var ends, slotWaits, dataWaits, computations measure.Latencies
		for _, task := range tasks {
			ends.Record(task.EndedAt.Sub(zeroTime))
			slotWaits.Record(task.StartedAt.Sub(task.ReadyAt))
			dataWaits.Record(task.GetDataTime().Sub(task.StartedAt))
			computations.Record(task.EndedAt.Sub(task.GetDataTime()))
		}
		phases = append(phases, Phase{
			Kind: kind, TaskCount: len(tasks), EndedAtMs: getQuantiles(&ends), SlotWaitMs: getQuantiles(&slotWaits),
			DataWaitMs: getQuantiles(&dataWaits), ComputeMs: getQuantiles(&computations),
		})
	}
	return phases
}

// divideCPUTime expects records in the order of their ends.
func divideCPUTime(records []tasklog.Record, total time.Duration, lastRootTime time.Time) CPUUsage {
	var done, duplicate, lost, confirm time.Duration
	isDone := map[tasklog.Record]bool{}
	for _, r := range records {
		key := tasklog.Record{
			Epoch: r.Epoch, Segment: r.Segment, Kind: r.Kind, FirstBlock: r.FirstBlock, LastBlock: r.LastBlock,
		}
		switch {
		case r.Kind == tasklog.KindConfirm:
			confirm += r.CPUTime
		case r.Outcome != tasklog.OutcomeDone || r.EndedAt.After(lastRootTime):
			lost += r.CPUTime
		case isDone[key]:
			duplicate += r.CPUTime
		default:
			isDone[key] = true
			done += r.CPUTime
		}
	}
	return CPUUsage{
		Total: toSeconds(total), Done: toSeconds(done), Duplicate: toSeconds(duplicate), Lost: toSeconds(lost),
		Confirm: toSeconds(confirm), Unrecorded: toSeconds(total - done - duplicate - lost - confirm),
	}
}

func divideSlotTime(records []tasklog.Record, histories []History, start, end time.Time) SlotShares {
	var sum tasklog.Times
	for _, record := range records {
		times := record.DivideTime(start, end)
		sum.Computing += times.Computing
		sum.WaitingForCore += times.WaitingForCore
		sum.WaitingForData += times.WaitingForData
	}
	total := time.Duration(CountSlots(histories))*end.Sub(start) -
		sumShortfalls(ListShortfalls(histories, start, end), end.Sub(start))
	toPercent := func(part time.Duration) float64 { return roundToHundredths(100 * divideDurations(part, total)) }
	return SlotShares{
		Computing: toPercent(sum.Computing), WaitingForCore: toPercent(sum.WaitingForCore),
		WaitingForData: toPercent(sum.WaitingForData),
		Idle:           toPercent(max(0, total-sum.Computing-sum.WaitingForCore-sum.WaitingForData)),
	}
}

func computeOffsetQuantiles(times []time.Time, zeroTime time.Time) Quantiles {
	var offsets measure.Latencies
	for _, t := range times {
		offsets.Record(t.Sub(zeroTime))
	}
	return getQuantiles(&offsets)
}

func getQuantiles(values *measure.Latencies) Quantiles {
	return Quantiles{Half: values.GetQuantileMs(0.5), Ninety: values.GetQuantileMs(0.9), Last: values.GetMaxMs()}
}

// subtractCounts returns 0 for a counter that a restart has reset.
func subtractCounts(later, earlier uint64) uint64 { return later - min(later, earlier) }

// divideDurations returns 0 unless divisor is positive.
func divideDurations(dividend, divisor time.Duration) float64 {
	if divisor <= 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}

func roundToHundredths(value float64) float64 { return math.Round(100*value) / 100 }

func toSeconds(duration time.Duration) float64 { return roundToHundredths(duration.Seconds()) }
