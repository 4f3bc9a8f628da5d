package timetable

import (
	"encoding/json"
	"math/bits"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/platform/tasklog"
)

var zeroTime = time.Unix(1_000_000, 0)

func getTime(seconds float64) time.Time {
	return zeroTime.Add(time.Duration(seconds * float64(time.Second)))
}

func newFleet(profile cost.Profile, slotCount int) Fleet {
	model := cost.Model{Total: 20 * time.Second, Profile: profile}
	return Fleet{Model: model, SlotCount: slotCount, BlocksPerSegment: 60}
}

func TestFloorsMatchTheCostModel(t *testing.T) {
	oneAttacker := [][][]int{{{7}}}
	var everySegment [][]int
	for index := range 500 {
		everySegment = append(everySegment, []int{index % 60})
	}
	fleet := newFleet(cost.Default, 21)
	for name, test := range map[string]struct {
		floor           Floor
		expectedSeconds float64
	}{
		"one slot":        {newFleet(cost.Default, 1).ComputeDisputeFloor(oneAttacker, 0), 20},
		"21 slots":        {fleet.ComputeDisputeFloor(oneAttacker, 0), 2.8},
		"1,000 slots":     {newFleet(cost.Default, 1000).ComputeDisputeFloor(oneAttacker, 0), 2.5},
		"expensive":       {newFleet(cost.Expensive, 21).ComputeDisputeFloor(oneAttacker, 0), 9.3},
		"early attack":    {fleet.ComputeDisputeFloor(oneAttacker, time.Minute), 0},
		"every segment":   {fleet.ComputeDisputeFloor([][][]int{everySegment}, time.Second), 56.1},
		"two epochs":      {fleet.ComputeDisputeFloor([][][]int{everySegment, everySegment}, 0), 114.3},
		"a block/s":       {fleet.ComputeValidityFloor(60, time.Second), 1.2},
		"epoch in 130 s":  {fleet.ComputeValidityFloor(60, 130*time.Second/3600), 1.8},
		"epoch in 36 s":   {fleet.ComputeValidityFloor(60, 10*time.Millisecond), 21.1},
		"without attacks": {fleet.ComputeDisputeFloor(nil, 0), 0},
	} {
		require.InDelta(t, test.expectedSeconds, test.floor.Delay.Seconds(), 0.1, "%s: %s", name, test.floor.Basis)
	}
}

func TestConvictingProofsAreAsFewAsAnExhaustiveSearchFinds(t *testing.T) {
	const segmentCount = 7
	rapid.Check(t, func(t *rapid.T) {
		attackers := rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, segmentCount-1), 1, 3), 0, 12).Draw(t, "attackers")
		expectedCount := segmentCount
		for set := range uint(1 << segmentCount) {
			if !slices.ContainsFunc(attackers, func(segments []int) bool {
				return !slices.ContainsFunc(segments, func(segment int) bool { return set>>segment&1 == 1 })
			}) {
				expectedCount = min(expectedCount, bits.OnesCount(set))
			}
		}
		count, isExact := countConvictingProofs(attackers)
		require.True(t, isExact)
		require.Equal(t, expectedCount, count)
	})
}

// newRecord takes the seconds at which the task was ready, started, had its data and ended, and its CPU seconds.
func newRecord(worker, kind string, firstBlock, lastBlock uint64, seconds [5]float64) tasklog.Record {
	return tasklog.Record{
		Epoch: 1, Kind: kind, FirstBlock: firstBlock, LastBlock: lastBlock, Worker: worker,
		ReadyAt: getTime(seconds[0]), StartedAt: getTime(seconds[1]), DataAt: getTime(seconds[2]),
		EndedAt: getTime(seconds[3]), CPUTime: getTime(seconds[4]).Sub(zeroTime), Outcome: tasklog.OutcomeDone,
	}
}

func newSample(seconds float64, cpuTime time.Duration, size uint64) Sample {
	counters := tasklog.Counters{ProcessCPUTime: cpuTime, SentBytes: size}
	return Sample{Time: getTime(seconds), Counters: counters, OriginBytes: size}
}

func TestTableAccountsForEverySecond(t *testing.T) {
	lost := newRecord("b", tasklog.KindLeaf, 1, 1, [5]float64{7, 7, 7, 8, 1})
	lost.Outcome = tasklog.OutcomeCancelled
	late := newRecord("b", tasklog.KindLeaf, 3, 3, [5]float64{9, 9, 9, 11, 0.5})
	table := Build(Input{
		StartTime: getTime(-1), PathStartTime: getTime(-1), ZeroTime: zeroTime, RootTimes: []time.Time{getTime(10)},
		Histories: []History{
			{
				Source: Source{Name: "a"}, SlotCount: 2, HasRecords: true,
				Samples: []Sample{
					newSample(-5, 0, 0), newSample(-1.5, time.Second, 10), newSample(11, 11*time.Second, 30),
				},
				Records: []tasklog.Record{
					newRecord("a", tasklog.KindProof, 1, 2, [5]float64{-9, -9, -9, -2, 7}),
					newRecord("a", tasklog.KindExecute, 1, 2, [5]float64{0, 0, 0, 2, 2}),
					newRecord("a", tasklog.KindLeaf, 2, 2, [5]float64{2, 2, 2, 4, 2}),
					newRecord("a", tasklog.KindLeaf, 2, 2, [5]float64{2, 3, 3, 5, 2}),
					newRecord("a", tasklog.KindJoin, 1, 2, [5]float64{7, 7, 7, 8, 1}),
					newRecord("a", tasklog.KindWrap, 1, 2, [5]float64{8, 8, 8, 9, 1}),
				},
			},
			{
				Source: Source{Name: "b"}, SlotCount: 2, HasRecords: true,
				Samples: []Sample{newSample(-2, 0, 0), newSample(11, 3*time.Second, 0)},
				Records: []tasklog.Record{
					newRecord("b", tasklog.KindLeaf, 1, 1, [5]float64{1, 1.5, 4, 7, 2}), lost, late,
				},
			},
			{Source: Source{IsOrigin: true}, Samples: []Sample{newSample(-2, 0, 5), newSample(9.5, 0, 12)}},
			{Source: Source{Name: "unreachable"}},
		},
	})
	require.Equal(t, 10_000.0, table.DelayMs)
	require.Equal(t, Quantiles{Half: 7000, Ninety: 9000, Last: 9000}, table.MachinesAtMs)
	require.Equal(t, Phase{
		Kind: tasklog.KindLeaf, TaskCount: 3, EndedAtMs: Quantiles{5000, 7000, 7000},
		SlotWaitMs: Quantiles{500, 1000, 1000}, DataWaitMs: Quantiles{0, 2500, 2500},
		ComputeMs: Quantiles{2000, 3000, 3000},
	}, table.Phases[1])
	require.Equal(t, SlotShares{Computing: 27.5, WaitingForCore: 2.5, WaitingForData: 6.25, Idle: 63.75}, table.Slots)
	require.Equal(t, CPUUsage{Total: 13, Done: 8, Duplicate: 2, Lost: 1.5, Unrecorded: 1.5}, table.CPU)
	require.Equal(t, []Cause{
		{"waiting for data", 2500}, {"computing leaf", 2000}, {"before the prover requested the segment", 1000},
		{"computing execute", 1000}, {"computing join", 1000}, {"computing wrap", 1000},
		{"from the last task to the bridge", 1000}, {"waiting for a core", 1000}, {"waiting for a slot", 500},
	}, table.CriticalPath)
	require.Equal(t, Machine{Name: "a", SlotCount: 2, ProcessCores: 0.8, SentBytes: 20}, table.Machines[0])
	require.EqualValues(t, 7, table.OriginBytes)
	require.Equal(t, []string{"unreachable"}, table.Unmeasured)
}

func TestWindowThatOutlastsTheProofsIsTheFloorAndTheCause(t *testing.T) {
	proof := newRecord("a", tasklog.KindProof, 1, 1, [5]float64{0, 0, 0, 2, 2})
	table := Build(Input{
		StartTime: zeroTime, PathStartTime: zeroTime, ZeroTime: zeroTime, WindowEndTime: getTime(9),
		RootTimes: []time.Time{getTime(3), getTime(10)}, Floor: Floor{Delay: time.Second},
		Histories: []History{{Records: []tasklog.Record{proof}}},
	})
	require.Equal(t, 9000.0, table.FloorMs)
	require.Equal(t, []Cause{
		{"waiting for the last deadline", 7000}, {"computing proof", 2000},
		{"from the last deadline to the bridge", 1000},
	}, table.CriticalPath)
}

func TestCollectorConvertsTheClockOfAnotherMachine(t *testing.T) {
	const clockError = 24 * time.Hour
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		snapshot := tasklog.Snapshot{SlotCount: 7, Time: time.Now().Add(clockError), AddedCount: 1}
		if request.URL.Query().Get("skip") == "0" {
			snapshot.Records = []tasklog.Record{{EndedAt: zeroTime.Add(clockError)}}
		}
		_ = json.NewEncoder(writer).Encode(snapshot)
	}))
	defer server.Close()
	collector := NewCollector([]Source{{Address: server.Listener.Addr().String()}})
	collector.PollSources(t.Context())
	collector.PollSources(t.Context())
	history := collector.ListHistories()[0]
	require.Equal(t, 7, history.SlotCount)
	require.Len(t, history.Samples, 2)
	require.Len(t, history.Records, 1)
	require.WithinDuration(t, zeroTime, history.Records[0].EndedAt, pollTimeout)
	require.Zero(t, history.Records[0].DataAt)
}

func TestSampleFromBeforeTheTaskRouteIsDiscarded(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/metrics", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("process_cpu_seconds_total 1\n"))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	collector := NewCollector([]Source{{Address: server.Listener.Addr().String()}})
	collector.PollSources(t.Context())
	require.Len(t, collector.ListHistories()[0].Samples, 1)
	routes.Handle(tasklog.Path, tasklog.New().NewHandler("executor-1", 1))
	collector.PollSources(t.Context())
	require.Len(t, collector.ListHistories()[0].Samples, 1)
}
