package executor

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

const (
	// abandonTimeout is the time for which a job without callers continues, so that a reconnection loses no work.
	abandonTimeout = 5 * time.Second
	// maxCallsPerGuest limits the open calls of one bonded identity.
	maxCallsPerGuest = 128
	// guestCallBudget is divided among the calling guests. It bounds the queue that each scheduling decision scans.
	guestCallBudget = 1024
)

// ownProvers is the caller that stands for every holder of a prover certificate. Other callers are guests.
var ownProvers protocol.Address

// priority orders tasks. A task takes the slot of any task with a lower priority.
type priority int

const (
	priorityAbandoned priority = iota
	priorityGuest
	priorityBackup
	priorityBeforeSeal
	priorityOwn
)

// call is one open request for a task.
type call struct {
	caller   protocol.Address
	priority priority
	noWait   bool
}

// task is one computation, which all calls for an equal job share.
type task struct {
	job   Job
	stage atomic.Int32
	work  atomic.Uint64
	// finished is closed once transition and err are set.
	finished   chan struct{}
	transition Transition
	err        error

	// The scheduler's mutex guards the remaining fields. owner is the caller whose share the attempt uses.
	owner protocol.Address
	// callers holds those with an open call for the task.
	callers   map[protocol.Address]*taskCaller
	callCount int
	// callCounts divides callCount by priority.
	callCounts [priorityOwn + 1]int
	// attempt is nil unless the task has a slot.
	attempt      *attempt
	abandonTimer *time.Timer
	// readyTime is when the task last entered the queue.
	readyTime time.Time
}

type taskCaller struct {
	callCount int
	// arrival is the task's position in this caller's queue.
	arrival uint64
}

// attempt is one use of a slot.
type attempt struct {
	cancel       context.CancelFunc
	start        uint64
	isBackground bool
	// resumed is not nil while the attempt is paused, and is closed when the pause ends.
	resumed atomic.Pointer[chan struct{}]
	// startTime is when the attempt got its slot, and fetchDuration the nanoseconds from then until StageProving.
	startTime     time.Time
	fetchDuration atomic.Int64
}

// describe returns the record of an attempt that has just ended with err, and whose context is ctx.
func (a *attempt) describe(ctx context.Context, job Job, err error) tasklog.Record {
	record := tasklog.Record{
		Epoch: uint64(job.Epoch), Segment: uint32(job.Segment), Kind: tasklog.KindProof,
		StartedAt: a.startTime, EndedAt: time.Now(), Outcome: tasklog.OutcomeDone,
	}
	if duration := a.fetchDuration.Load(); duration > 0 {
		record.DataAt = a.startTime.Add(time.Duration(duration))
	}
	if ctx.Err() != nil {
		record.Outcome = tasklog.OutcomeCancelled
	} else if err != nil {
		record.Outcome = tasklog.OutcomeFailed
	}
	return record
}

// setPaused requires the scheduler's mutex.
func (a *attempt) setPaused(isPaused bool) {
	if isPaused {
		a.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if resumed := a.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// reportWork implements Assignment.ReportWork for the attempt whose context is ctx. Only the proving stage pauses,
// because a paused download would time out.
func (t *task) reportWork(ctx context.Context, a *attempt, stage Stage, amount int) {
	if ctx.Err() != nil {
		return
	}
	previousStage := Stage(t.stage.Swap(int32(stage)))
	t.work.Add(uint64(amount))
	if stage != StageProving {
		return
	}
	if previousStage != StageProving {
		a.fetchDuration.Store(int64(time.Since(a.startTime)))
	}
	if resumed := a.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
		}
	}
}

func (t *task) getPriority() priority {
	highest := priorityOwn
	for highest > priorityAbandoned && t.callCounts[highest] == 0 {
		highest--
	}
	return highest
}

func (t *task) getProgress() Progress {
	return Progress{Stage: Stage(t.stage.Load()), Work: t.work.Load()}
}

func (t *task) isFetchingInBackground() bool {
	return t.attempt != nil && t.attempt.isBackground && t.getProgress().Stage != StageProving
}

// hasTask reports whether a job is queued, is running or has a stored result.
func (s *scheduler) hasTask(job Job) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tasks[job] != nil || s.results.Contains(job)
}

// joinTask returns the job's task. Unless it fails, the caller must call leaveTask.
func (s *scheduler) joinTask(job Job, c call) (*task, error) {
	caller := c.caller
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shares[caller] == nil {
		// A returning caller joins the end of the rotation, so leaving gains nothing.
		s.shares[caller] = &share{lastStart: s.nextSequence()}
	}
	callLimit := min(maxCallsPerGuest, max(1, guestCallBudget/len(s.shares)))
	if caller != ownProvers && s.shares[caller].callCount >= callLimit {
		return nil, status.Errorf(codes.ResourceExhausted,
			"%s has reached its limit of %d open calls", caller, callLimit)
	}
	// A background download may be waiting for others. releaseSlot can remove the task, so it precedes the lookup.
	if t := s.tasks[job]; caller == ownProvers && t != nil && t.isFetchingInBackground() {
		s.releaseSlot(t)
	}
	t, isFinished := s.results.Get(job)
	if !isFinished && s.tasks[job] == nil {
		s.tasks[job] = &task{job: job, finished: make(chan struct{}), callers: map[protocol.Address]*taskCaller{}}
		s.tasks[job].stage.Store(int32(StageQueued))
		s.tasks[job].readyTime = time.Now()
	}
	if !isFinished {
		t = s.tasks[job]
	}
	if t.abandonTimer != nil {
		t.abandonTimer.Stop()
	}
	s.countCall(t, c, 1)
	if c.noWait && !isFinished && t.attempt == nil {
		s.countCall(t, c, -1)
		return nil, status.Errorf(codes.ResourceExhausted, "all %d slots are in use", s.slotCount)
	}
	return t, nil
}

func (s *scheduler) leaveTask(t *task, c call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countCall(t, c, -1)
}

// countCall records the start (1) or the end (-1) of a call, and reassigns the slots.
func (s *scheduler) countCall(t *task, c call, change int) {
	t.callCount += change
	t.callCounts[c.priority] += change
	if t.callers[c.caller] == nil {
		t.callers[c.caller] = &taskCaller{arrival: s.nextSequence()}
	}
	t.callers[c.caller].callCount += change
	if t.callers[c.caller].callCount == 0 {
		delete(t.callers, c.caller)
	}
	s.shares[c.caller].callCount += change
	if s.shares[c.caller].callCount == 0 {
		delete(s.shares, c.caller)
	}
	if t.callCount == 0 && t.attempt == nil {
		s.removeTask(t)
	} else if t.callCount == 0 {
		t.abandonTimer = time.AfterFunc(abandonTimeout, func() { s.expireTask(t) })
	}
	s.assignSlots()
}

func (s *scheduler) expireTask(t *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.callCount == 0 && t.attempt != nil {
		s.releaseSlot(t)
	}
}
