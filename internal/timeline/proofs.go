package timeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"arbiter/internal/platform/tasklog"
)

// MinSpeed is the share of a core below which a task is slow.
const MinSpeed = 0.5

// shares holds the relative weight of each cause.
type shares map[causeKey]float64

// period is a set of intervals, with its parts in which the rollup was down.
type period struct{ all, rollupOutages intervalIndex }

func (a *analysis) newPeriod(intervals intervalSet) period {
	inOutage, _ := intervals.split(a.rollupOutages)
	return period{newIntervalIndex(intervals), newIntervalIndex(inOutage)}
}

// addTask adds the time for which a task held a slot within the period. computing is the cause of its work.
func (s shares) addTask(task *tasklog.Record, p period, computing causeKey) {
	wait := NewInterval(task.StartedAt, task.GetDataTime())
	inOutage := p.rollupOutages.getOverlap(wait) // The data comes from the rollup nodes.
	s.addDuration(causeKey{kind: CauseRollupOutage}, inOutage)
	s.addDuration(causeKey{CauseSlowData, task.Worker}, p.all.getOverlap(wait)-inOutage)
	running := p.all.getOverlap(NewInterval(task.GetDataTime(), task.EndedAt))
	var lost time.Duration
	if speed := task.GetSpeed(); speed < MinSpeed {
		lost = time.Duration(float64(running) * (1 - speed))
	}
	s.addDuration(causeKey{CauseSlowWorker, task.Worker}, lost)
	s.addDuration(computing, running-lost)
}

func (s shares) addDuration(key causeKey, duration time.Duration) {
	if duration > 0 {
		s[key] += float64(duration) / float64(time.Millisecond)
	}
}

// addScaled adds other with weights that sum to totalMs. If other is empty, fallback gets all.
func (s shares) addScaled(other shares, totalMs int64, fallback CauseKind) {
	var sum float64
	for _, weight := range other {
		sum += weight
	}
	for key, weight := range other {
		s[key] += float64(totalMs) * weight / sum
	}
	if len(other) == 0 && totalMs > 0 {
		s[causeKey{kind: fallback}] += float64(totalMs)
	}
}

// divideWaitForProofs assigns the delay of a phase that only proofs or the previous epoch can end.
func (a *analysis) divideWaitForProofs() {
	if a.phase.Name == PhaseWindow { // Each epoch needs its own validity proof.
		a.assignOutages(ServiceExecutors)
	}
	a.assignInterval(causeKey{kind: CauseEarlierEpoch},
		Interval{EndUnixMs: cmp.Or(a.ParentResolvedUnixMs, a.phase.EndUnixMs)})
	if a.LacksEndorsement {
		a.assignDelay(causeKey{kind: CauseProposer}, a.delayLeftMs)
	}
	a.assignOutages(ServiceExecutors)

	var work, slotWaits, running, rollupOutages []Interval
	for _, outage := range a.Outages {
		if outage.Service == ServiceRollup {
			rollupOutages = append(rollupOutages, outage.Interval)
		}
	}
	a.rollupOutages = newIntervalSet(rollupOutages)
	var pathSpan Interval
	weights := shares{}
	start, end := a.phase.getTimes()
	for _, step := range tasklog.FindCriticalPath(a.Tasks, start, end) {
		pathSpan = pathSpan.Extend(NewInterval(step.Start, step.End))
		parts, _ := a.unassigned.split(intervalSet{NewInterval(step.Start, step.End)})
		weights.addTask(step.Task, a.newPeriod(parts), causeKey{CauseComputation, step.Task.Worker})
		_, started := parts.split(intervalSet{NewInterval(step.Task.ReadyAt, step.Task.StartedAt)})
		work = append(work, started...)
	}
	// A prover holds back its further jobs while the slots are busy, so the wait of any task stands for theirs.
	for index := range a.Tasks {
		task := &a.Tasks[index]
		slotWaits = append(slotWaits, NewInterval(task.ReadyAt, task.StartedAt))
		running = append(running, NewInterval(task.StartedAt, task.EndedAt))
	}
	// A task's ReadyAt is the last change of its proof, so it can also have waited for a slot before that.
	busy := newIntervalSet(running)
	betweenSteps, _ := busy.split(intervalSet{pathSpan})
	_, a.unassigned = a.unassigned.split(newIntervalSet(work))
	// Provers and executors both need the rollup nodes before a task can start.
	_, blocked := a.rollupOutages.split(busy)
	blocked, a.unassigned = a.unassigned.split(blocked)
	weights.addDuration(causeKey{kind: CauseRollupOutage}, blocked.getDuration())
	var queued, others intervalSet
	queued, a.unassigned = a.unassigned.split(newIntervalSet(append(slotWaits, betweenSteps...)))
	others, a.unassigned = a.unassigned.split(busy)

	// While the path waits, whatever kept the slots from finishing their tasks is responsible.
	weights.addScaled(a.divideSlotTime(queued, CauseTooFewSlots), queued.getDurationMs(), CauseTooFewSlots)
	weights.addScaled(a.divideSlotTime(others, CauseComputation), others.getDurationMs(), CauseComputation)
	// No recorded task ran in the remaining time. If some are omitted, the recorded ones stand for them.
	idle := CauseProver
	if a.OmittedTaskCount > 0 || a.phase.IsOpen && a.HasBacklog {
		idle = CauseComputation
	}
	if a.OmittedTaskCount == 0 {
		weights.addDuration(causeKey{kind: idle}, a.unassigned.getDuration())
	}
	shares(a.durationsMs).addScaled(weights, a.delayLeftMs, idle)
	a.phase.DelayMs += a.delayLeftMs
}

// divideSlotTime returns how all tasks used their slots within the intervals.
func (a *analysis) divideSlotTime(intervals intervalSet, computing CauseKind) shares {
	result, p := shares{}, a.newPeriod(intervals)
	for index := range a.Tasks {
		result.addTask(&a.Tasks[index], p, causeKey{kind: computing})
	}
	return result
}

// AddTasks sets Proofs and Tasks from the input of Analyze. onlyCritical omits the tasks outside the critical path.
func (t *Timeline) AddTasks(input Input, onlyCritical bool) {
	isCritical := map[*tasklog.Record]bool{}
	end := time.UnixMilli(cmp.Or(input.Times[Resolved], input.NowUnixMs))
	for _, step := range tasklog.FindCriticalPath(input.Tasks, time.UnixMilli(input.Proofs.StartUnixMs), end) {
		isCritical[step.Task] = true
	}
	proofs := map[uint32]Proof{}
	for index := range input.Tasks {
		task := &input.Tasks[index]
		proof := proofs[task.Segment]
		proofs[task.Segment] = Proof{
			Segment: task.Segment, Interval: proof.Extend(NewInterval(task.ReadyAt, task.EndedAt)),
			TaskCount: proof.TaskCount + 1, CPUTimeMs: proof.CPUTimeMs + task.CPUTime.Milliseconds(),
		}
		if isCritical[task] || !onlyCritical {
			t.Tasks = append(t.Tasks, Task{
				Segment: task.Segment, Kind: task.Kind, FirstBlock: task.FirstBlock, LastBlock: task.LastBlock,
				Machine: task.Worker, ReadyUnixMs: task.ReadyAt.UnixMilli(), StartUnixMs: task.StartedAt.UnixMilli(),
				DataUnixMs: task.GetDataTime().UnixMilli(), EndUnixMs: task.EndedAt.UnixMilli(),
				CPUTimeMs: task.CPUTime.Milliseconds(), Outcome: task.Outcome, IsCritical: isCritical[task],
			})
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(proofs)) {
		t.Proofs = append(t.Proofs, proofs[segment])
	}
}
