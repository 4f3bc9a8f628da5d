package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/internal/platform/tasklog"
)

const (
	second = int64(1000)
	// In the result of newInput, the window ends at deadlineMs.
	deadlineMs = 700 * second
)

// newInput returns an epoch of 100 s, with a window of 600 s and a hold of 60 s, in which each milestone is late by
// its entry in delaysMs.
func newInput(delaysMs map[Milestone]int64) Input {
	record := Record{
		Epoch: 412, Delivery: Delivery{LastMilestone: Paid, HoldMs: 60 * second}, WindowMs: 600 * second,
		ParentResolvedUnixMs: 1,
	}
	record.UsualMs = map[PhaseName]int64{PhaseBlocks: 99 * second, PhaseFinalization: 0}
	durationsMs := map[Milestone]int64{
		FirstBlock: second, LastBlock: 99 * second, Deadline: 600 * second, Cleared: 60 * second,
	}
	var nowUnixMs int64
	for milestone := range MilestoneCount {
		nowUnixMs += durationsMs[milestone] + delaysMs[milestone]
		record.ReachMilestone(milestone, nowUnixMs)
	}
	return Input{Record: record, NowUnixMs: nowUnixMs + second}
}

func newOutage(service Service, machine string, startMs, durationMs int64) Outage {
	return Outage{Service: service, Machine: machine, Interval: Interval{startMs, startMs + durationMs, false}}
}

// addTask takes seconds from the deadline.
func (i *Input) addTask(machine, kind string, segment uint32, ready, start, end int64, speed float64) *tasklog.Record {
	getTime := func(seconds int64) time.Time { return time.UnixMilli(deadlineMs + seconds*second) }
	i.Tasks = append(i.Tasks, tasklog.Record{
		Epoch: i.Epoch, Segment: segment, Kind: kind, Worker: machine, Outcome: tasklog.OutcomeDone,
		ReadyAt: getTime(ready), StartedAt: getTime(start), DataAt: getTime(start), EndedAt: getTime(end),
		CPUTime: time.Duration(speed * float64(end-start) * float64(time.Second)),
	})
	i.TaskCount++
	i.Proofs = i.Proofs.Extend(NewInterval(getTime(ready), getTime(end)))
	return &i.Tasks[len(i.Tasks)-1]
}

func TestEachDelayHasItsCause(t *testing.T) {
	const delayMs = 80 * second
	for name, test := range map[string]struct {
		late     Milestone
		change   func(*Input)
		expected Cause
	}{
		"slow blocks":  {LastBlock, nil, Cause{Kind: CauseSlowRollup}},
		"finalization": {Finalized, nil, Cause{Kind: CauseFinalization}},
		"sealer":       {Sealed, nil, Cause{Kind: CauseSealer}},
		"proposer":     {Proposed, nil, Cause{Kind: CauseProposer}},
		"stopped time": {Deadline, nil, Cause{Kind: CauseLostMajority}},
		"no prover":    {Resolved, nil, Cause{Kind: CauseProver}},
		"root check":   {Certified, nil, Cause{Kind: CauseRootCheck}},
		"long hold":    {Cleared, nil, Cause{Kind: CauseBridge}},
		"rollup outage that is longer than the delay": {LastBlock, func(i *Input) {
			i.Outages = []Outage{newOutage(ServiceRollup, "", 10*second, 150*second)}
		}, Cause{Kind: CauseRollupOutage}},
		"rollup outage without usual durations": {LastBlock, func(i *Input) {
			i.UsualMs, i.Outages = nil, []Outage{newOutage(ServiceRollup, "", 10*second, delayMs)}
		}, Cause{Kind: CauseRollupOutage}},
		"lost majority beside a harmless rollup outage": {Deadline, func(i *Input) {
			i.Outages = []Outage{
				newOutage(ServiceRollup, "", 200*second, 300*second),
				newOutage(ServiceMajority, "node-2", 300*second, 81*second),
			}
		}, Cause{Kind: CauseLostMajority, Machine: "node-2"}},
		"correct claim after a wrong one": {Resolved, func(i *Input) {
			i.LateClaimMs = delayMs
		}, Cause{Kind: CauseProposer}},
		"no endorsement": {Resolved, func(i *Input) { i.LacksEndorsement = true }, Cause{Kind: CauseProposer}},
		"earlier epoch": {Resolved, func(i *Input) {
			i.ParentResolvedUnixMs = deadlineMs + delayMs
		}, Cause{Kind: CauseEarlierEpoch}},
		"executor outage": {Resolved, func(i *Input) {
			i.Outages = []Outage{newOutage(ServiceExecutors, "", 0, deadlineMs+delayMs)}
		}, Cause{Kind: CauseExecutorOutage}},
		"provers without a rollup node": {Resolved, func(i *Input) {
			i.Outages = []Outage{newOutage(ServiceRollup, "", deadlineMs, delayMs)}
		}, Cause{Kind: CauseRollupOutage}},
		"stuck relayer": {Delivered, func(i *Input) {
			i.HasPortal, i.Outages = true, []Outage{newOutage(ServiceRelayer, "", deadlineMs, delayMs)}
		}, Cause{Kind: CauseStuckRelayer}},
		"L1 outage": {Delivered, func(i *Input) {
			i.HasPortal, i.Outages = true, []Outage{newOutage(ServiceL1, "", deadlineMs, delayMs)}
		}, Cause{Kind: CauseL1Outage}},
		"one long task during a rollup outage": {Resolved, func(i *Input) {
			i.Outages = []Outage{newOutage(ServiceRollup, "", deadlineMs, delayMs)}
			i.addTask("w1", tasklog.KindLeaf, 0, -10, -10, 80, 0.9)
		}, Cause{Kind: CauseComputation, Machine: "w1"}},
		"data from a frozen rollup": {Resolved, func(i *Input) {
			i.Outages = []Outage{newOutage(ServiceRollup, "", deadlineMs, delayMs)}
			task := i.addTask("w1", tasklog.KindLeaf, 0, 0, 30, 80, 0)
			task.DataAt = task.EndedAt
		}, Cause{Kind: CauseRollupOutage}},
		"missing data": {Resolved, func(i *Input) {
			task := i.addTask("w1", tasklog.KindLeaf, 0, 0, 0, 80, 0)
			task.DataAt = task.EndedAt
		}, Cause{Kind: CauseSlowData, Machine: "w1"}},
	} {
		t.Run(name, func(t *testing.T) {
			input := newInput(map[Milestone]int64{test.late: delayMs})
			if test.change != nil {
				test.change(&input)
			}
			result := Analyze(input)
			test.expected.DurationMs = delayMs
			assert.Equal(t, []Cause{test.expected}, result.Causes)
			assert.Equal(t, test.expected, result.Cause)
			assert.Regexp(t, `^Epoch 412 was 80.0 s late, mainly because \w.* \(80.0 s\)\.$`, result.CriticalPath)
			assert.NotContains(t, result.CriticalPath, "MACHINE")
		})
	}
}

func TestWaitForSlotsIsChargedToWhatOccupiedThem(t *testing.T) {
	for name, test := range map[string]struct {
		// lookahead is for how many seconds the prover has queued each job, and speed is that of all but the last.
		lookahead int64
		speed     float64
		expected  Cause
	}{
		"all jobs queued":        {100, 1, Cause{CauseTooFewSlots, "", 90 * second}},
		"jobs held back":         {20, 1, Cause{CauseTooFewSlots, "", 90 * second}},
		"attackers in a row":     {0, 1, Cause{CauseComputation, "last", 100 * second}},
		"slightly shared cores":  {100, 0.6, Cause{CauseTooFewSlots, "", 90 * second}},
		"slow off the last path": {100, 0.1, Cause{CauseSlowWorker, "other", 81 * second}},
	} {
		input := newInput(map[Milestone]int64{Resolved: 100 * second})
		for start := int64(0); start < 90; start += 10 {
			input.addTask("other", tasklog.KindLeaf, uint32(start), start-test.lookahead, start, start+10, test.speed)
		}
		input.addTask("last", tasklog.KindLeaf, 90, 90-test.lookahead, 90, 100, 1)
		assert.Equal(t, test.expected, Analyze(input).Cause, name)
	}
}

func TestOneSlowWorkerOfManyIsNotBlamedForAFullQueue(t *testing.T) {
	input := newInput(map[Milestone]int64{Resolved: 100 * second})
	input.addTask("slow", tasklog.KindLeaf, 0, 0, 0, 90, 0.1)
	for segment := range uint32(20) {
		input.addTask(fmt.Sprint("w", segment), tasklog.KindLeaf, 1+segment, 0, 0, 90, 1)
	}
	input.addTask("w0", tasklog.KindLeaf, 30, 0, 90, 100, 1)
	assert.Equal(t, CauseTooFewSlots, Analyze(input).Cause.Kind)
}

func TestCancelledTaskOfASlowWorkerIsBlamed(t *testing.T) {
	input := newInput(map[Milestone]int64{Resolved: 40 * second})
	input.addTask("executor-1", tasklog.KindExecute, 0, -1, -1, 0, 1)
	input.addTask("slow", tasklog.KindLeaf, 0, 0, 0, 30, 0.01).Outcome = tasklog.OutcomeCancelled
	input.addTask("executor-1", tasklog.KindLeaf, 0, 30, 30, 40, 1)
	result := Analyze(input)
	assert.Equal(t, Cause{CauseSlowWorker, "slow", 29_700}, result.Cause)
	result.AddTasks(input, true)
	assert.Equal(t, []string{"execute", "leaf"}, []string{result.Tasks[0].Kind, result.Tasks[1].Kind})
	span := Interval{deadlineMs - second, deadlineMs + 40*second, false}
	assert.Equal(t, []Proof{{0, span, 3, 11_300}}, result.Proofs)
}

func TestEpochThatWasSealedBeforeTheRecordingIsNotCalledOnTime(t *testing.T) {
	input := newInput(nil)
	input.Times[FirstBlock] = input.Times[Sealed]
	assert.Equal(t,
		"Epoch 412 has no recorded delay, but it was already sealed when this replica's records of it began.",
		Analyze(input).CriticalPath)
}

func TestUsualVariationAndGapsAreNoDelay(t *testing.T) {
	input := newInput(map[Milestone]int64{LastBlock: 40 * second, Delivered: 900})
	assert.Equal(t, `Epoch 412 was on time, and its longest phase is "window" with 10m0s.`, Analyze(input).CriticalPath)

	input = newInput(map[Milestone]int64{Certified: 50 * second})
	input.Outages = []Outage{newOutage(ServiceRecorder, "node-1", deadlineMs, 50*second)}
	result := Analyze(input)
	assert.Zero(t, result.DelayMs)
	assert.Contains(t, result.CriticalPath, "no records for 50.0 s")
	assert.NotContains(t, ComputeUsualDurations(slices.Repeat([]*Record{&input.Record}, 2)).UsualMs, PhaseBlocks)
	assert.Equal(t, 99*second, ComputeUsualDurations(slices.Repeat([]*Record{&input.Record}, 3)).UsualMs[PhaseBlocks])
}

func TestValidityProofIsLateOnlyBeyondItsUsualTime(t *testing.T) {
	input := newInput(map[Milestone]int64{Deadline: -580 * second})
	input.IsProven = true
	input.addTask("w1", tasklog.KindLeaf, 0, -600, -600, -580, 1)
	assert.Equal(t, CauseNone, Analyze(input).Cause.Kind, "the first proofs")
	input.UsualMs[PhaseWindow] = 18 * second
	assert.Equal(t, CauseNone, Analyze(input).Cause.Kind)
	input.UsualMs[PhaseWindow] = 5 * second
	assert.Equal(t, Cause{CauseComputation, "w1", 15 * second}, Analyze(input).Cause)
}

func TestOpenEpochIsExplainedSoFar(t *testing.T) {
	input := newInput(nil)
	clear(input.Times[Resolved:])
	input.NowUnixMs = deadlineMs + 30*second
	assert.Contains(t, Analyze(input).CriticalPath, "is so far 30.0 s late, mainly because it was disputed")
	input.HasBacklog = true
	result := Analyze(input)
	assert.Equal(t, CauseComputation, result.Cause.Kind)
	assert.False(t, result.IsComplete)
	assert.Equal(t, Phase{PhaseResolution, Interval{deadlineMs, input.NowUnixMs, true}, 30 * second},
		result.Phases[len(result.Phases)-1])
}

func TestCausesAddUpToTheDelay(t *testing.T) {
	services := []Service{ServiceRollup, ServiceMajority, ServiceExecutors, ServiceBridge, ServiceRecorder, ServiceL1}
	rapid.Check(t, func(t *rapid.T) {
		drawSeconds := func(limit int64) int64 { return rapid.Int64Range(0, limit).Draw(t, "seconds") }
		delaysMs := map[Milestone]int64{}
		for milestone := range MilestoneCount {
			delaysMs[milestone] = drawSeconds(100) * second
		}
		input := newInput(delaysMs)
		input.HasPortal, input.LateClaimMs = rapid.Bool().Draw(t, "portal"), drawSeconds(50)*second
		for range drawSeconds(6) {
			service := rapid.SampledFrom(services).Draw(t, "service")
			input.Outages = append(input.Outages,
				newOutage(service, "", drawSeconds(1500)*second, drawSeconds(200)*second))
		}
		withoutTasks := Analyze(input)
		for range drawSeconds(20) {
			ready := drawSeconds(600)
			start := ready + drawSeconds(20)
			input.addTask("w", rapid.SampledFrom([]string{"execute", "leaf", "join"}).Draw(t, "kind"),
				uint32(drawSeconds(2)), ready, start, start+drawSeconds(50), float64(drawSeconds(10))/10)
		}
		slices.SortFunc(input.Tasks, func(a, b tasklog.Record) int { return a.EndedAt.Compare(b.EndedAt) })
		result := Analyze(input)
		var sumMs int64
		for _, cause := range result.Causes {
			sumMs += cause.DurationMs
		}
		require.Equal(t, withoutTasks.DelayMs, result.DelayMs)
		require.InDelta(t, result.DelayMs, sumMs, float64(len(result.Causes)))
		for _, phase := range result.Phases {
			require.LessOrEqual(t, phase.DelayMs, phase.GetDurationMs())
		}
	})
}

func TestFleetComesFromThePlanningExecutor(t *testing.T) {
	newMachine := func(name string, computingCount int, state string) Machine {
		return Machine{
			Name: name, IsExecutor: name[0] == 'e', Speed: 0.5, State: state,
			SlotCounts: SlotCounts{SlotCount: 4, ComputingCount: computingCount, IdleCount: 4 - computingCount},
		}
	}
	planned := []Machine{
		newMachine("e2", 4, StateActive), newMachine("a", 1, StateActive), newMachine("a", 0, StateSilent),
	}
	standby := []Machine{newMachine("e1", 0, StateActive), newMachine("a", 0, StateActive)}
	fleet := MergeFleet(map[string]*Report{
		"e1": {Machines: standby}, "e2": {Machines: planned, BacklogCPUMs: 60_000}, "e3": nil,
	}, 5)
	assert.Equal(t, &Fleet{
		TimeUnixMs: 5, SlotCounts: SlotCounts{SlotCount: 16, ComputingCount: 5, IdleCount: 11},
		ExecutorCount: 3, WorkerCount: 2, InactiveCount: 2, BacklogCPUMs: 60_000, BacklogEndUnixMs: 10_005,
		Machines: []Machine{
			standby[0], planned[0], {Name: "e3", IsExecutor: true, State: StateUnreachable}, planned[1], planned[2],
		},
	}, fleet)
}

func TestOmittedTasksAreNoEvidenceOfAnIdleProver(t *testing.T) {
	input := newInput(map[Milestone]int64{Resolved: 100 * second})
	input.OmittedTaskCount = 9
	assert.Equal(t, CauseComputation, Analyze(input).Cause.Kind)
	input.addTask("w1", tasklog.KindLeaf, 0, 0, 0, 10, 0.1)
	result := Analyze(input)
	assert.Equal(t, Cause{CauseSlowWorker, "w1", 90 * second}, result.Cause)
	assert.Contains(t, result.CriticalPath, "9 of its tasks have no record")
}

// newForgedInput has count disjoint waits for a slot, and as many tasks that each span all of them.
func newForgedInput(count int) Input {
	input := newInput(map[Milestone]int64{Resolved: 100 * second})
	for index := range count {
		task := input.addTask("w", tasklog.KindLeaf, 0, 0, 0, 0, 1)
		task.ShiftTimes(time.Duration(4*index+2) * time.Millisecond)
		task.ReadyAt, task.Outcome = task.ReadyAt.Add(-2*time.Millisecond), tasklog.OutcomeFailed
	}
	for range count {
		input.addTask("w", tasklog.KindLeaf, 0, 0, 0, 99, 0.1).Outcome = tasklog.OutcomeFailed
	}
	return input
}

func BenchmarkAnalyzeForgedTasks(b *testing.B) {
	for _, count := range []int{2000, 20_000} {
		input := newForgedInput(count)
		b.Run(fmt.Sprint(2*count), func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, CauseSlowWorker, Analyze(input).Cause.Kind)
			}
		})
	}
}

func TestIndexAgreesWithSplit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		intervals := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Interval {
			start := rapid.Int64Range(0, 100).Draw(t, "start")
			return Interval{start, start + rapid.Int64Range(0, 30).Draw(t, "duration"), false}
		}), 1, 9).Draw(t, "intervals")
		query, set := intervals[0], newIntervalSet(intervals[1:])
		inside, _ := set.split(intervalSet{query})
		require.Equal(t, inside.getDuration(), newIntervalIndex(set).getOverlap(query))
	})
}
