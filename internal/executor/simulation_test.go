package executor

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

const (
	proofTime  = 20 * time.Second
	blockCount = 60
	// executionTime is the real work of a confirmation.
	executionTime = 2 * time.Second
)

var (
	simulatedGenesis = protocol.Genesis{BlocksPerEpoch: 60 * blockCount, BlocksPerSegment: blockCount}
	simulatedModel   = cost.Model{Total: proofTime}
	simulatedLayout  = fleet.NewLayout(&simulatedGenesis, simulatedModel)
)

// newTrace returns a trace that starts at the zero root. Fork 0 is the correct one.
func newTrace(fork byte) fleet.Trace {
	trace := make(fleet.Trace, blockCount+1)
	for index := 1; index < len(trace); index++ {
		trace[index].Root = protocol.Hash{byte(index), fork}
	}
	return trace
}

// simulatedNodes is a majority of three rollup nodes.
type simulatedNodes struct {
	fork   byte
	err    error
	areFew bool
	// readCount, unless it is nil, counts the reads that have begun, and makes each take readTime, or else a second.
	readCount *atomic.Int32
	readTime  time.Duration
}

func (n *simulatedNodes) readTraces(ctx context.Context, jobs []Job) []traceResult {
	if n.readCount != nil {
		n.readCount.Add(1)
		service.Sleep(ctx, cmp.Or(n.readTime, time.Second))
	}
	result := traceResult{err: n.err}
	if n.err == nil {
		result.trace = newTrace(n.fork)
	}
	return slices.Repeat([]traceResult{result}, len(jobs))
}

func (n *simulatedNodes) isAuthoritative() bool { return !n.areFew }

// sleepingSystem takes each task's cost of the simulated clock.
type sleepingSystem struct {
	// fork is the chain whose roots the leaves report.
	fork byte
	// slowdown multiplies each cost, unless it is 0.
	slowdown int
	// intercept, unless it is nil, precedes each task and can fail it.
	intercept func(context.Context, worker.Assignment) error
}

func (s *sleepingSystem) sleep(ctx context.Context, assignment worker.Assignment, duration time.Duration) error {
	if s.intercept != nil {
		if err := s.intercept(ctx, assignment); err != nil {
			return err
		}
	}
	getSpent := func(index int) time.Duration { return duration * time.Duration(index) / blockCount }
	for index := range blockCount {
		assignment.ReportCPUTime(getSpent(index))
		if assignment.Kind == fleet.KindExecute {
			assignment.ReportExecution(assignment.Start + assignment.CountBlocks()*index/blockCount)
		}
		if !service.Sleep(ctx, time.Duration(max(1, s.slowdown))*(getSpent(index+1)-getSpent(index))) {
			return ctx.Err()
		}
	}
	return nil
}

func (s *sleepingSystem) Execute(ctx context.Context, a worker.Assignment) error {
	return s.sleep(ctx, a, a.GetCost(simulatedModel, blockCount))
}

func (s *sleepingSystem) ProveLeaf(ctx context.Context, a worker.Assignment) (fleet.Part, error) {
	return fleet.Part{Range: a.Range, PreRoot: a.Before.Root, PostRoot: newTrace(s.fork)[a.End].Root}, s.Execute(ctx, a)
}

func (s *sleepingSystem) Join(ctx context.Context, a worker.Assignment) (fleet.Part, error) {
	return fleet.Part{Range: a.Range, PreRoot: a.Inputs[0].PreRoot, PostRoot: a.Inputs[1].PostRoot}, s.Execute(ctx, a)
}

func (s *sleepingSystem) Wrap(ctx context.Context, a worker.Assignment) (fleet.Part, error) {
	return a.Inputs[0], s.Execute(ctx, a)
}

func (s *sleepingSystem) Confirm(ctx context.Context, a worker.Assignment) (fleet.Trace, error) {
	return newTrace(s.fork), s.sleep(ctx, a, executionTime)
}

// simulatedExecutor is a real queue and a real worker.
type simulatedExecutor struct {
	*queue
	worker  *worker.Worker
	system  sleepingSystem
	records *tasklog.Log
	ctx     context.Context
	kill    func()
	// isMuted holds back the worker's reports to its peers.
	isMuted atomic.Bool
}

// simulation runs executors that are each other's peers. Its embedded one is the first.
type simulation struct {
	*simulatedExecutor
	executors []*simulatedExecutor
	nodes     simulatedNodes
	t         *testing.T
	start     time.Time
	calls     sync.WaitGroup
}

type mutableLink struct {
	*link
	isMuted *atomic.Bool
	ctx     context.Context
}

func (l mutableLink) Send(report fleet.Report) error {
	if l.isMuted.Load() {
		<-l.ctx.Done()
	}
	return l.link.Send(report)
}

func simulateExecutors(t *testing.T, slotCounts []int, run func(*simulation)) {
	clocktest.RunTest(t, func(t *testing.T) {
		s := &simulation{t: t, start: time.Now()}
		for _, slotCount := range slotCounts {
			defer s.addExecutor(slotCount).kill()
		}
		s.simulatedExecutor = s.executors[0]
		for _, planner := range s.executors {
			for index, peer := range s.executors {
				if peer != planner {
					ctx, cancel := context.WithCancel(planner.ctx)
					context.AfterFunc(peer.ctx, cancel)
					added, err := planner.addWorker(ctx, strconv.Itoa(index))
					require.NoError(t, err)
					link := mutableLink{added, &peer.isMuted, ctx}
					go func() { _ = peer.worker.Serve(ctx, link, false) }()
				}
			}
		}
		synctest.Wait()
		run(s)
		s.calls.Wait()
	})
}

func simulateExecutor(t *testing.T, slotCount int, run func(*simulation)) {
	simulateExecutors(t, []int{slotCount}, run)
}

func (s *simulation) addExecutor(slotCount int) *simulatedExecutor {
	ctx, cancel := context.WithCancel(context.Background())
	e := &simulatedExecutor{
		queue:   newQueue(simulatedLayout, simulatedModel, &s.nodes, rolluptest.NewRuntime()),
		records: tasklog.New(), ctx: ctx,
	}
	e.worker = worker.New(worker.Options{
		Genesis: &simulatedGenesis, System: &e.system, SlotCount: slotCount, Records: e.records,
		Logger: slog.New(slog.DiscardHandler),
	})
	e.kill = func() {
		cancel()
		e.worker.Close()
	}
	go e.run(ctx)
	go e.serveLocalWorker(ctx, e.worker)
	s.executors = append(s.executors, e)
	return e
}

func newSimulatedJob(segment protocol.Uint64) Job {
	return Job{Epoch: 1, Segment: segment, InputsRoot: protocol.Hash{1}}
}

// openCall returns once the planner has acted on the call.
func (s *simulation) openCall(c call, job Job) *call {
	require.NoError(s.t, s.joinJob(job, &c))
	synctest.Wait()
	return &c
}

// waitForProof checks the post-root of an open call, and returns the time since the start of the simulation.
func (s *simulation) waitForProof(q *queue, c *call) time.Duration {
	defer q.leaveJob(c)
	select {
	case <-c.entry.finished:
		assert.NoError(s.t, c.entry.job.Err)
		assert.Equal(s.t, newTrace(0)[blockCount].Root, c.entry.job.PostRoot)
	case <-time.After(time.Hour):
		assert.Fail(s.t, "the job is unfinished")
	}
	return time.Since(s.start)
}

func (s *simulation) prove(c call, segment protocol.Uint64) time.Duration {
	return s.waitForProof(s.queue, s.openCall(c, newSimulatedJob(segment)))
}

// expectProof starts a call, and checks that it ends at expectedTime.
func (s *simulation) expectProof(c call, segment protocol.Uint64, expectedTime time.Duration) {
	opened, q := s.openCall(c, newSimulatedJob(segment)), s.queue
	s.calls.Go(func() { assert.Equal(s.t, expectedTime, s.waitForProof(q, opened), "segment %d", segment) })
}

// countTasks returns the number of ended tasks of all executors with a kind and an outcome.
func (s *simulation) countTasks(kind, outcome string) (count int) {
	synctest.Wait()
	for _, e := range s.executors {
		records, _ := e.records.ListRecords(0)
		for _, record := range records {
			if record.Kind == kind && record.Outcome == outcome {
				count++
			}
		}
	}
	return count
}

var (
	firstGuest  = call{caller: protocol.Address{1}, class: fleet.ClassGuest}
	secondGuest = call{caller: protocol.Address{2}, class: fleet.ClassGuest}
	ownCall     = call{}
	noWaitCall  = call{noWait: true}
)
