package prover

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	segmentCount      = 60
	proofCost         = 20 * time.Second
	heartbeatInterval = 200 * time.Millisecond
	heartbeatTimeout  = time.Second
)

// fakeExecutor has the slots, merging and heartbeats of a real executor, in the simulated time of synctest.
type fakeExecutor struct {
	// info is nil once the executor's machine is silent.
	info            atomic.Pointer[executor.Info]
	receipts        []protocol.Receipt
	corrupt         func(*protocol.Receipt)
	isStalled       bool
	fetchTime       time.Duration
	jobCount        atomic.Int32
	withdrawalCount atomic.Int32
	// lastOptions are those of the last call.
	lastOptions atomic.Pointer[executor.ProveOptions]
	// isFetchEndless makes every job receive data forever.
	isFetchEndless bool
	// isProofEndless makes every job report proving work forever.
	isProofEndless bool
	// isNeverIdle gives slots only to queued calls, as an executor with other callers does.
	isNeverIdle bool
	// reportsWorkInQueue makes the work of a queued job rise.
	reportsWorkInQueue bool
	// preemptedSegment, unless it is 0, gets a slot for one heartbeat, and then waits until hasResumed is set.
	preemptedSegment protocol.Uint64
	hasResumed       atomic.Bool

	mutex     sync.Mutex
	slotCount int
	tasks     map[protocol.Uint64]*fakeTask
}

type fakeTask struct {
	startTime   time.Time
	callerCount int
}

func (e *fakeExecutor) GetInfo(context.Context) (executor.Info, error) {
	if info := e.info.Load(); info != nil {
		return *info, nil
	}
	return executor.Info{}, executor.ErrUnavailable
}

// joinTask returns nil if the segment needs a slot and none is free.
func (e *fakeExecutor) joinTask(segment protocol.Uint64) *fakeTask {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tasks[segment] == nil {
		if len(e.tasks) == e.slotCount {
			return nil
		}
		e.tasks[segment] = &fakeTask{startTime: time.Now()}
		e.jobCount.Add(1)
	}
	e.tasks[segment].callerCount++
	return e.tasks[segment]
}

func (e *fakeExecutor) leaveTask(segment protocol.Uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tasks[segment].callerCount--
	if e.tasks[segment].callerCount == 0 {
		delete(e.tasks, segment)
	}
}

func (e *fakeExecutor) ProveWithOptions(
	ctx context.Context, job executor.Job, options executor.ProveOptions,
) (protocol.Receipt, error) {
	e.lastOptions.Store(&options)
	if options.NoWait && e.isNeverIdle {
		return protocol.Receipt{}, executor.ErrBusy
	}
	if job.Segment == e.preemptedSegment && job.Segment > 0 {
		options.OnProgress(executor.Progress{Stage: executor.StageProving, Work: 1})
		for !e.hasResumed.Load() && service.Sleep(ctx, heartbeatInterval) {
			options.OnProgress(executor.Progress{Stage: executor.StageQueued, Work: 1})
		}
	}
	task := e.joinTask(job.Segment)
	for ; task == nil; task = e.joinTask(job.Segment) {
		if options.NoWait {
			return protocol.Receipt{}, executor.ErrBusy
		}
		if !service.Sleep(ctx, heartbeatInterval) {
			return protocol.Receipt{}, ctx.Err()
		}
		progress := executor.Progress{Stage: executor.StageQueued}
		if e.reportsWorkInQueue {
			progress.Work = uint64(time.Now().UnixNano())
		}
		options.OnProgress(progress)
	}
	defer e.leaveTask(job.Segment)
	for service.Sleep(ctx, heartbeatInterval) {
		work := time.Since(task.startTime) - e.fetchTime
		switch {
		case e.info.Load() == nil:
			service.Sleep(ctx, heartbeatTimeout-heartbeatInterval)
			return protocol.Receipt{}, executor.ErrUnavailable
		case e.isFetchEndless:
			options.OnProgress(executor.Progress{Stage: executor.StageFetching, Work: uint64(work)})
		case e.isStalled || work < 0:
			options.OnProgress(executor.Progress{Stage: executor.StageFetching})
		case work >= proofCost && !e.isProofEndless:
			receipt := e.receipts[job.Segment]
			e.corrupt(&receipt)
			return receipt, nil
		default:
			options.OnProgress(executor.Progress{Stage: executor.StageProving, Work: uint64(work)})
		}
	}
	return protocol.Receipt{}, ctx.Err()
}

func (e *fakeExecutor) Withdraw(context.Context, executor.Job) error {
	e.withdrawalCount.Add(1)
	return nil
}

func (e *fakeExecutor) Close() error { return nil }

type poolFixture struct {
	*pool
	// info is the template for the next executor.
	info      executor.Info
	rules     atomic.Pointer[protocol.Rules]
	receipts  []protocol.Receipt
	executors []*fakeExecutor
	exited    chan error
}

func newPoolFixture(t *testing.T) *poolFixture {
	deployment := nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch = segmentCount * genesis.BlocksPerSegment
	})
	domain := deployment.Domain
	f := &poolFixture{
		info:     executor.Info{Address: domain.Executors[0], GenesisHash: domain.GenesisHash, ProofCost: proofCost},
		receipts: deployment.SignReceipts(deployment.ComputeChild(deployment.GetGenesisClaim()), beneficiary),
		exited:   make(chan error, 1),
	}
	f.rules.Store(new(domain.GetInitialRules()))
	config := DefaultConfig()
	config.RewardAddress = beneficiary
	f.pool = newPool(&config, domain, f.rules.Load, slog.New(slog.DiscardHandler))
	return f
}

func (f *poolFixture) addExecutor(slotCount int) *fakeExecutor {
	added := &fakeExecutor{
		receipts: f.receipts, corrupt: func(*protocol.Receipt) {},
		slotCount: slotCount, tasks: map[protocol.Uint64]*fakeTask{},
	}
	f.info.Slots = slotCount
	added.info.Store(new(f.info))
	f.addMember(fmt.Sprint("executor-", len(f.executors)), added)
	f.executors = append(f.executors, added)
	return added
}

func (f *poolFixture) startPool(t *testing.T) {
	go func() { f.exited <- f.run(t.Context()) }()
	synctest.Wait()
}

// startSecondPool returns the pool of another prover, which lists the executors in reverse order.
func (f *poolFixture) startSecondPool(t *testing.T) *pool {
	second := newPool(f.config, f.domain, f.getRules, f.logger)
	for _, m := range slices.Backward(f.members) {
		second.addMember(m.address, m.client)
	}
	go func() { _ = second.run(t.Context()) }()
	synctest.Wait()
	return second
}

// proveSegments starts the first count segments in each pool at once, repeats failed jobs as the schedule does, and
// returns the time until all have their receipts.
func (f *poolFixture) proveSegments(t *testing.T, count int, pools ...*pool) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), 10*proofCost)
	defer cancel()
	startTime := time.Now()
	var jobs sync.WaitGroup
	for _, p := range pools {
		for _, expected := range f.receipts[:count] {
			job := &schedule.Job{
				Epoch: 1, Segment: expected.Segment,
				InputsRoot: expected.InputsRoot, PreRoot: expected.PreRoot, PostRoot: expected.PostRoot,
			}
			jobs.Go(func() {
				var receipt *protocol.Receipt
				assert.NoError(t, service.WaitUntil(ctx, retryDelay, func() (err error) {
					receipt, err = p.computeReceipt(ctx, job, nil)
					return err
				}))
				assert.Equal(t, &expected, receipt)
			})
		}
	}
	jobs.Wait()
	return time.Since(startTime)
}

func (f *poolFixture) countJobs() (count int) {
	for _, e := range f.executors {
		count += int(e.jobCount.Load())
	}
	return count
}
