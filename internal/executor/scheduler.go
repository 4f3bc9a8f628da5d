package executor

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

// retainedResultCount holds two of the longest epochs, because a result from before the seal must last until the seal.
const retainedResultCount = 2 * protocol.MaxSegmentCount

// scheduler assigns a fixed number of slots to tasks. The deployment's own provers are served by priority and then in
// order of arrival, and preempt guests. Guests share the remaining slots equally by identity.
type scheduler struct {
	system    ProofSystem
	slotCount int
	logger    *slog.Logger
	jobCount  *prometheus.CounterVec
	attempts  sync.WaitGroup
	// recordTask receives each ended attempt, without its worker and its blocks.
	recordTask func(tasklog.Record)
	// guestAttempts bounds the memory of guests. A cancelled attempt frees its slot at once, so that no prover waits
	// for it, but it holds one of these until it has returned.
	guestAttempts *semaphore.Weighted

	// mutex guards the following fields.
	mutex sync.Mutex
	// tasks holds the unfinished tasks. Each has a caller or a slot.
	tasks   map[Job]*task
	running []*task
	results lru.BasicLRU[Job, *task]
	// shares holds the callers with an open call.
	shares map[protocol.Address]*share
	// sequence orders arrivals and starts.
	sequence uint64
}

type share struct {
	callCount int
	lastStart uint64
}

func newScheduler(system ProofSystem, slotCount int, runtime *service.Runtime) *scheduler {
	metrics := promauto.With(runtime.Registry)
	s := &scheduler{
		system: system, slotCount: slotCount, logger: runtime.Logger, recordTask: func(tasklog.Record) {},
		tasks: map[Job]*task{}, results: lru.NewBasicLRU[Job, *task](retainedResultCount),
		shares: map[protocol.Address]*share{}, guestAttempts: semaphore.NewWeighted(int64(slotCount)),
		jobCount: metrics.NewCounterVec(
			prometheus.CounterOpts{Name: "arbiter_executor_jobs_total", Help: "Ended jobs, by gRPC status code."},
			[]string{"code"}),
	}
	slotGauge := metrics.NewGauge(prometheus.GaugeOpts{Name: "arbiter_executor_slots", Help: "Configured slots."})
	slotGauge.Set(float64(slotCount))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_executor_busy_slots", Help: "Slots that run a job."},
		func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return float64(len(s.running))
		})
	return s
}

// close stops all computations, and starts no more.
func (s *scheduler) close() {
	s.mutex.Lock()
	s.slotCount = 0
	for len(s.running) > 0 {
		s.releaseSlot(s.running[0])
	}
	s.mutex.Unlock()
	s.attempts.Wait()
}

func (s *scheduler) nextSequence() uint64 {
	s.sequence++
	return s.sequence
}

func (s *scheduler) assignSlots() {
	defer s.pauseJobsBeforeSeal()
	for next, owner := s.selectQueued(); next != nil && s.slotCount > 0; next, owner = s.selectQueued() {
		if len(s.running) == s.slotCount {
			// Among the tasks of the lowest priority, the newest loses the least work.
			preempted := slices.MinFunc(s.running, func(a, b *task) int {
				return cmp.Or(cmp.Compare(a.getPriority(), b.getPriority()),
					cmp.Compare(b.attempt.start, a.attempt.start))
			})
			if preempted.getPriority() >= next.getPriority() {
				return
			}
			s.releaseSlot(preempted)
		}
		s.startAttempt(next, owner)
	}
}

// pauseJobsBeforeSeal stops those jobs exactly while a prover's job with a seal runs. A slot is a whole core only on an
// otherwise idle host, so they would slow that job. They keep their slots and their work.
func (s *scheduler) pauseJobsBeforeSeal() {
	hasSealedJob := slices.ContainsFunc(s.running, func(t *task) bool { return t.getPriority() == priorityOwn })
	for _, t := range s.running {
		isBeforeSeal := t.getPriority() == priorityBackup || t.getPriority() == priorityBeforeSeal
		t.attempt.setPaused(hasSealedJob && isBeforeSeal)
	}
}

// selectQueued returns the queued task that gets the next slot, or nil, and the caller whose turn it is. A task is in
// the queue of each of its callers, so a guest cannot delay another caller's job by requesting it too.
func (s *scheduler) selectQueued() (selected *task, owner protocol.Address) {
	runningCounts := map[protocol.Address]uint64{}
	for _, t := range s.running {
		runningCounts[t.owner]++
	}
	var selectedRank [4]uint64
	for _, t := range s.tasks {
		for caller, queued := range t.callers {
			// Guests have no effect on the order of the deployment's own jobs.
			if t.attempt != nil || (caller != ownProvers && t.getPriority() > priorityGuest) {
				continue
			}
			lastStart := s.shares[caller].lastStart
			rank := [4]uint64{uint64(priorityOwn - t.getPriority()), runningCounts[caller], lastStart, queued.arrival}
			if selected == nil || slices.Compare(rank[:], selectedRank[:]) < 0 {
				selected, owner, selectedRank = t, caller, rank
			}
		}
	}
	return selected, owner
}

func (s *scheduler) startAttempt(t *task, owner protocol.Address) {
	ctx, cancel := context.WithCancel(context.Background())
	current := &attempt{
		cancel: cancel, start: s.nextSequence(), startTime: time.Now(), isBackground: t.getPriority() <= priorityGuest,
	}
	t.attempt = current
	t.stage.Store(int32(StageFetching))
	s.running = append(s.running, t)
	t.owner = owner
	s.shares[owner].lastStart = current.start
	assignment := Assignment{Job: t.job, IsBackground: current.isBackground, ReportWork: func(stage Stage, amount int) {
		t.reportWork(ctx, current, stage, amount)
	}}
	readyTime := t.readyTime
	s.attempts.Go(func() {
		var transition Transition
		var err error
		cpuTime := measureThreadCPUTime(func() { transition, err = s.runAttempt(ctx, assignment) })
		record := current.describe(ctx, t.job, err)
		record.ReadyAt, record.CPUTime = readyTime, cpuTime
		s.recordTask(record)
		s.finishAttempt(t, current, transition, err)
	})
}

func (s *scheduler) runAttempt(ctx context.Context, assignment Assignment) (Transition, error) {
	if assignment.IsBackground {
		if err := s.guestAttempts.Acquire(ctx, 1); err != nil {
			return Transition{}, err
		}
		defer s.guestAttempts.Release(1)
	}
	return s.system.Prove(ctx, assignment)
}

func (s *scheduler) finishAttempt(t *task, finished *attempt, transition Transition, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.attempt != finished {
		if t.attempt == nil {
			t.stage.Store(int32(StageQueued))
		}
		s.jobCount.WithLabelValues(codes.Canceled.String()).Inc()
		return
	}
	s.jobCount.WithLabelValues(status.Code(err).String()).Inc()
	logger := s.logger.With("epoch", uint64(t.job.Epoch), "segment", uint64(t.job.Segment))
	if err == nil {
		logger.Info("proved a segment", "before_seal", t.job.IsBeforeSeal,
			"duration", time.Since(finished.startTime).Round(time.Millisecond),
			"fetch_duration", time.Duration(finished.fetchDuration.Load()).Round(time.Millisecond))
		s.results.Add(t.job, t)
	} else {
		logger.Warn("job failed", "error", err)
	}
	t.transition = transition
	t.err = err
	close(t.finished)
	s.releaseSlot(t)
	s.removeTask(t)
	s.assignSlots()
}

// releaseSlot stops a running task. It is queued again if it has a caller.
func (s *scheduler) releaseSlot(t *task) {
	t.attempt.cancel()
	t.attempt = nil
	t.readyTime = time.Now()
	s.running = slices.DeleteFunc(s.running, func(other *task) bool { return other == t })
	if t.callCount == 0 {
		s.removeTask(t)
	}
}

func (s *scheduler) removeTask(t *task) {
	if s.tasks[t.job] == t {
		delete(s.tasks, t.job)
	}
}
