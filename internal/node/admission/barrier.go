package admission

import (
	"context"
	"sync"
	"time"
)

// Scope is the part of the state that a linearizable read needs to be current.
type Scope int

// The scopes.
const (
	ScopeState Scope = iota
	// ScopeRoots covers only the resolved roots, and so does not wait for a flood of proposals to be applied.
	ScopeRoots
	scopeCount
)

// demotedBarrierDelay lets the rejections of demoted clients share barriers. Each barrier costs every voter a round
// trip, which takes more CPU time than the rejection itself.
const demotedBarrierDelay = 25 * time.Millisecond

// barrierQueue runs callbacks after read barriers, in the order of their arrival, without a goroutine for each.
type barrierQueue struct {
	waitForBarrier func(context.Context) error
	// delay is the time for which the first callback of a batch waits for others.
	delay time.Duration

	mutex sync.Mutex
	// waiting holds the callbacks whose barrier has not been requested yet.
	waiting []func(error)
	// lastBatchDone is closed once the callbacks of the last requested barrier have run.
	lastBatchDone chan struct{}
}

// ScheduleAfterBarrier queues a job once the local state includes every write that was acknowledged before this call.
// If the replica can't confirm that, run gets a retryable error.
func (s *Session) ScheduleAfterBarrier(scope Scope, kind Kind, estimate time.Duration, run func(error)) {
	owner := s.selectClass(KindStatus)
	s.afterBarrier(owner, scope, func(err error) { s.Schedule(kind, estimate, func() { run(err) }) })
}

// afterBarrier calls resume, which must not block.
func (s *Session) afterBarrier(owner class, scope Scope, resume func(error)) {
	s.addPending(&s.barrierWaitCount, 1)
	s.controller.barriers[owner][scope].addCallback(func(err error) {
		resume(err)
		s.addPending(&s.barrierWaitCount, -1)
	})
}

func (q *barrierQueue) addCallback(resume func(error)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, resume)
	if len(q.waiting) == 1 {
		go q.serveBatch()
	}
}

func (q *barrierQueue) serveBatch() {
	time.Sleep(q.delay)
	done := make(chan struct{})
	defer close(done)
	q.mutex.Lock()
	batch := q.waiting
	q.waiting = nil
	previousDone := q.lastBatchDone
	q.lastBatchDone = done
	q.mutex.Unlock()

	err := q.waitForBarrier(context.Background()) // The replica bounds the wait.
	if previousDone != nil {
		<-previousDone
	}
	for _, resume := range batch {
		resume(err)
	}
}
