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

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/mailbox"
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
	// service is the fake itself, or a wrapper.
	service executor.ProofService
	// info is nil once the executor's machine is silent.
	info      atomic.Pointer[executor.Info]
	receipts  []protocol.Receipt
	corrupt   func(*protocol.Receipt)
	isStalled bool
	fetchTime time.Duration
	jobCount  atomic.Int32
	// requests holds all that the executor has received. The mutex guards it.
	requests []executor.Request
	// work rises with each heartbeat of a proving job.
	work atomic.Uint64
	// isPaused holds back the heartbeats of a session, which stays open.
	isPaused atomic.Bool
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
			progress.Work = e.work.Add(1)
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
			e.work.Add(1)
			options.OnProgress(executor.Progress{Stage: executor.StageProving, Work: uint64(work)})
		}
	}
	return protocol.Receipt{}, ctx.Err()
}

// RunSession has the calls of executor.proto stand for a queue if the executor has a FleetInfo.
func (e *fakeExecutor) RunSession(
	ctx context.Context, requests *mailbox.Mailbox[executor.Request], observer executor.Observer,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recorded := mailbox.New[executor.Request]()
	go func() {
		for agent.Receive(ctx, requests.Ready()) {
			batch := requests.TakeAll()
			e.mutex.Lock()
			e.requests = append(e.requests, batch...)
			e.mutex.Unlock()
			recorded.Put(batch...)
		}
	}()
	if info := e.info.Load(); info != nil && info.Fleet.SlotCount > 0 {
		observer = queueObserver{Observer: observer, fake: e}
	}
	return executor.RunCalls(ctx, e.service, recorded, observer)
}

func (e *fakeExecutor) getLastRequest() executor.Request {
	synctest.Wait()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.requests[len(e.requests)-1]
}

// queueObserver reports the progress of all jobs together.
type queueObserver struct {
	executor.Observer
	fake *fakeExecutor
}

func (queueObserver) ObserveProgress(uint64, executor.Progress) {}

func (o queueObserver) ObserveInfo(info executor.Info, err error) {
	info.Fleet.Progress = executor.Progress{Stage: executor.StageProving, Work: o.fake.work.Load()}
	if o.fake.isPaused.Load() {
		err = executor.ErrUnavailable
	}
	o.Observer.ObserveInfo(info, err)
}

func (e *fakeExecutor) Close() error { return nil }

type poolFixture struct {
	*pool
	// info is the template for the next executor.
	info     executor.Info
	rules    atomic.Pointer[protocol.Rules]
	receipts []protocol.Receipt
	// foreignReceipt is that of segment 0 for another beneficiary.
	foreignReceipt protocol.Receipt
	executors      []*fakeExecutor
	exited         chan error
	stopPool       func()
}

func newPoolFixture(t *testing.T) *poolFixture {
	deployment := nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch = segmentCount * genesis.BlocksPerSegment
	})
	domain := deployment.Domain
	claim := deployment.ComputeChild(deployment.GetGenesisClaim())
	f := &poolFixture{
		foreignReceipt: deployment.SignReceipts(claim, protocol.Address{0xff})[0],
		receipts:       deployment.SignReceipts(claim, beneficiary),
		exited:         make(chan error, 1),
	}
	f.info = executor.Info{Address: domain.Executors[0], GenesisHash: domain.GenesisHash, ProofCost: proofCost}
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
	added.service = added
	f.info.Slots = slotCount
	added.info.Store(new(f.info))
	f.addMember(fmt.Sprint("executor-", len(f.executors)), added)
	f.executors = append(f.executors, added)
	return added
}

func (f *poolFixture) startPool(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	f.stopPool = cancel
	go func() { f.exited <- f.run(ctx) }()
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
				assert.NoError(t, service.WaitUntil(ctx, jobRetryDelay, func() (err error) {
					receipt, err = p.computeReceipt(ctx, p.newJob(job, nil))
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
