package recorder

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

// idleReplica has only what a recorder needs outside Run.
type idleReplica struct{ Replica }

func (idleReplica) GetStatus() protocol.Status { return protocol.Status{Name: "node-1"} }

func (idleReplica) Domain() *protocol.Domain {
	return &protocol.Domain{Genesis: protocol.Genesis{BlocksPerEpoch: 3600, BlocksPerSegment: 60}}
}

func openRecorder(t testing.TB, directory string, settings Config) *Recorder {
	settings.Executors = map[string]string{"executor-1": "127.0.0.1:1"}
	options := Options{Config: settings, Replica: idleReplica{}, Directory: filepath.Join(directory, DirectoryName)}
	r, err := New(options, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	return r
}

// newState returns a state in which the sealed epochs have a claim with the deadline deadlineMs.
func newState(arbiterMs, deadlineMs, sealedEpoch, resolvedEpoch protocol.Uint64) replicaState {
	state := replicaState{
		Summary: protocol.Summary{
			NowMs: arbiterMs, SealedEpoch: sealedEpoch, ResolvedEpoch: resolvedEpoch,
			PendingClaimCount: sealedEpoch - resolvedEpoch,
		},
		windowMs: 10_000, firstDeadlines: map[uint64]protocol.Uint64{}, resolvedDeadlines: map[uint64]protocol.Uint64{},
	}
	for epoch := uint64(1); epoch <= uint64(sealedEpoch); epoch++ {
		if epoch <= uint64(resolvedEpoch) {
			state.resolvedDeadlines[epoch] = deadlineMs
		} else {
			state.firstDeadlines[epoch] = deadlineMs
		}
	}
	return state
}

// recordLateEpoch leaves epoch 1 complete but open. It was proposed 100 s ago, and resolved 60 s after its deadline.
func recordLateEpoch(r *Recorder) (deadline time.Time) {
	startUnixMs := time.Now().UnixMilli() - 100_000
	h := r.history
	h.applyState(newState(0, 10_000, 1, 0), startUnixMs)
	h.applyState(newState(10_000, 10_000, 1, 0), startUnixMs+10_000)
	h.applyState(newState(70_000, 10_000, 1, 1), startUnixMs+70_000)
	h.reachMilestone(timeline.Certified, 1, startUnixMs+70_000)
	return time.UnixMilli(startUnixMs + 10_000)
}

// newTasks returns tasks of 1,000 workers that end evenly over the 60 s after the deadline.
func newTasks(deadline time.Time, count int) (tasks []tasklog.Record) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range count {
		end := deadline.Add(time.Duration(index+1) * (time.Minute / time.Duration(count)))
		start := end.Add(-time.Duration(1e8 + random.Int64N(1e9)))
		tasks = append(tasks, tasklog.Record{
			Epoch: 1, Segment: uint32(index % 60), Kind: taskKinds[2+index%2], Outcome: tasklog.OutcomeDone,
			FirstBlock: random.Uint64N(1800), LastBlock: 1800 + random.Uint64N(1800),
			Worker:  fmt.Sprint("worker-", random.IntN(1000)),
			ReadyAt: start.Add(-time.Duration(random.Int64N(2e9))), StartedAt: start, DataAt: start, EndedAt: end,
			CPUTime: end.Sub(start) - time.Duration(random.Int64N(1e7)),
		})
	}
	return tasks
}

func addWorkerTasks(r *Recorder, tasks ...tasklog.Record) {
	r.addTasks("executor-1", &timeline.Report{WorkerTasks: tasks}, 0, time.Now())
}

func TestClosedEpochOutlastsRestartsAndTheLossOfItsTasks(t *testing.T) {
	directory := t.TempDir()
	r := openRecorder(t, directory, Config{})
	tasks := newTasks(recordLateEpoch(r), 500)
	addWorkerTasks(r, tasks[:300]...)
	addWorkerTasks(r, tasks[300:]...)
	r.saveChanges()
	expected := r.findTimeline(1, false)
	require.Equal(t, timeline.CauseTooFewSlots, expected.Cause.Kind)
	require.Len(t, expected.Tasks, 500)

	r = openRecorder(t, directory, Config{})
	assert.Equal(t, expected, r.findTimeline(1, false))
	assert.Equal(t, expected.Summary, r.history.listSummaries()[0])
	clear(r.history.entries)
	assert.Equal(t, expected, r.findTimeline(1, false))

	path := r.store.getPath(1, tasksSuffix)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:len(content)-2000], 0o600))
	torn := r.findTimeline(1, false)
	assert.GreaterOrEqual(t, len(torn.Tasks), 300)
	assert.Positive(t, torn.OmittedTaskCount)
	assert.Equal(t, 500, len(torn.Tasks)+torn.OmittedTaskCount)
	assert.Equal(t, expected.Summary, torn.Summary)
	assert.Equal(t, expected.Causes, torn.Causes)
}

func TestRecordingContinuesAfterDamage(t *testing.T) {
	directory := t.TempDir()
	r := openRecorder(t, directory, Config{})
	nowUnixMs := time.Now().UnixMilli()
	r.history.applyState(newState(0, 10_000, 3, 0), nowUnixMs)
	r.saveChanges()
	for _, name := range []string{progressName, "2.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(r.store.directory, name), []byte("{\x00"), 0o600))
	}
	r = openRecorder(t, directory, Config{})
	r.history.applyState(newState(10_000, 10_000, 3, 3), nowUnixMs)
	r.history.reachMilestone(timeline.Certified, 3, nowUnixMs)
	assert.True(t, r.findTimeline(1, false).IsComplete)
	assert.Nil(t, r.findTimeline(2, false))
	assert.True(t, r.findTimeline(3, false).IsComplete)
}

func TestNothingIsWrittenBeforeTheReplicaIsReady(t *testing.T) {
	r := openRecorder(t, t.TempDir(), Config{})
	addWorkerTasks(r, newTasks(time.Now().Add(-time.Hour), 1)...)
	r.saveChanges()
	assert.NoDirExists(t, r.store.directory)
}

func TestFilesAreKeptForThirtyDaysWithinTheSizeLimit(t *testing.T) {
	s := newStore(t.TempDir(), slog.Default())
	now := time.Now()
	for epoch, days := range map[uint64]int{8: 31, 9: 29, 10: 2, 11: 1} {
		for suffix, size := range map[string]int{entrySuffix: 100, tasksSuffix: 2 * blockSize} {
			require.NoError(t, os.WriteFile(s.getPath(epoch, suffix), make([]byte, size), 0o600))
			require.NoError(t, os.Chtimes(s.getPath(epoch, suffix), now, now.AddDate(0, 0, -days)))
		}
	}
	s.removeOldFiles(now, 4*blockSize)
	assert.Equal(t, []uint64{9, 10, 11}, s.listEpochs(entrySuffix))
	assert.Equal(t, []uint64{10, 11}, s.listEpochs(tasksSuffix))
}

func TestDowntimeIsAGapAndStoppedArbiterTimeIsALostMajority(t *testing.T) {
	const startUnixMs, downtimeMs = 1_000_000, 60_000
	for name, test := range map[string]struct {
		stateAfter    replicaState
		expectedCause timeline.CauseKind
	}{
		"the others have continued": {newState(10_000, 10_000, 1, 1), timeline.CauseNone},
		"all were down":             {newState(1000, 10_000, 1, 0), timeline.CauseLostMajority},
	} {
		h := openRecorder(t, t.TempDir(), Config{}).history
		h.markObservation("node-1", startUnixMs)
		h.applyState(newState(0, 10_000, 1, 0), startUnixMs)
		h.markObservation("node-1", startUnixMs+downtimeMs)
		h.applyState(test.stateAfter, startUnixMs+downtimeMs)
		h.setDown(timeline.ServiceRecorder, "node-1", false, startUnixMs+downtimeMs)
		result := timeline.Analyze(timeline.Input{
			Record: h.getRecord(h.entries[1], startUnixMs+downtimeMs), NowUnixMs: startUnixMs + downtimeMs,
		})
		assert.Equal(t, test.expectedCause, result.Cause.Kind, name)
		assert.EqualValues(t, downtimeMs, result.SumOutagesMs(timeline.ServiceRecorder), name)
	}
}

func TestFalseReportsCannotGrowTheHistory(t *testing.T) {
	h := openRecorder(t, t.TempDir(), Config{}).history
	h.applyState(newState(0, 10_000, 1, 0), 1)
	h.reachMilestone(timeline.Finalized, 1<<60, 2)
	h.applyBridges([]bridgeStatus{{Epoch: 1 << 60, ClearedEpoch: 1 << 60}}, 3)
	assert.Len(t, h.entries, maxDistance)
	assert.Zero(t, h.entries[1].Times[timeline.Resolved])
	for index := range int64(4 * maxOutageCount) {
		h.setDown(timeline.ServiceBridge, "", index%2 == 0, index*2000)
	}
	assert.Len(t, h.Outages, maxOutageCount)
	assert.Equal(t, chainHead{7, 5}, selectMedian([]chainHead{{1 << 60, 0}, {7, 5}, {6, 1 << 60}}))
}

func TestHeadStallsAfterFiveUsualIntervals(t *testing.T) {
	var detector stallDetector
	for block := range protocol.Uint64(40) {
		require.False(t, detector.observeHead(block, int64(block)*12_000))
	}
	assert.False(t, detector.observeHead(39, 44*12_000))
	assert.True(t, detector.observeHead(39, 44*12_000+1))
	assert.False(t, detector.observeHead(40, 100*12_000))
	assert.True(t, detector.observeHead(40, 106*12_000), "the outage has not become the usual interval")
}

func TestWorkersRecordsAreUntrusted(t *testing.T) {
	r := openRecorder(t, t.TempDir(), Config{})
	valid := newTasks(recordLateEpoch(r), 1)[0]
	for _, change := range []func(*tasklog.Record){
		func(task *tasklog.Record) { task.Epoch = 1 << 40 },
		func(task *tasklog.Record) { task.Segment = 1 << 20 },
		func(task *tasklog.Record) { task.Kind = "\x1b[2J" },
		func(task *tasklog.Record) { task.Outcome = "<b>" },
		func(task *tasklog.Record) { task.ReadyAt = time.Time{} },
		func(task *tasklog.Record) { task.StartedAt = task.EndedAt.Add(time.Second) },
		func(task *tasklog.Record) { task.EndedAt = time.Now().Add(time.Hour) },
		func(task *tasklog.Record) { task.CPUTime = -1 },
		func(task *tasklog.Record) { task.ReadyAt = task.ReadyAt.Add(-time.Hour) },
	} {
		task := valid
		change(&task)
		addWorkerTasks(r, task)
	}
	assert.Zero(t, r.history.entries[1].TaskCount)

	r.history.entries[1].TaskCount = maxWorkerTaskCount - 1
	r.addTasks("executor-1", &timeline.Report{WorkerTasks: slices.Repeat([]tasklog.Record{valid}, 3)}, 0, time.Now())
	r.addTasks("executor-1", &timeline.Report{OwnTasks: []tasklog.Record{valid}}, time.Second, time.Now())
	stored, _ := r.store.loadTasks(1)
	require.Len(t, stored, 2)
	assert.Equal(t, "executor-1", stored[1].Worker)
	assert.WithinDuration(t, valid.EndedAt.Add(time.Second), stored[1].EndedAt, 0)
	assert.Equal(t, 3, r.history.entries[1].OmittedTaskCount)
}

func TestPublicNamesHaveNoAddress(t *testing.T) {
	r := openRecorder(t, t.TempDir(), Config{})
	for id, expected := range map[string]string{
		"gpu-17-4f2a":                   `^gpu-17-4f2a$`,
		"ip-10-0-0-5.ec2.internal-4f2a": `^ip-x-4f2a$`,
		"w1.eu-west.corp":               `^w1$`,
		"192.168.1.20-4f2a":             `^x-4f2a$`,
		"fd00--5-4f2a":                  `^x-4f2a$`,
		"fd00::5":                       `^worker-\w{6}$`,
		"executor-1":                    `^worker-\w{6}$`,
		"executor-1.corp":               `^worker-\w{6}$`,
		"<script>":                      `^worker-\w{6}$`,
	} {
		assert.Regexp(t, expected, r.getPublicName(id))
	}
}
