package admission

import (
	"context"
	"sync"
)

// barrierQueue runs callbacks after read barriers, in the order of their arrival, without a goroutine for each.
type barrierQueue struct {
	waitForBarrier func(context.Context) error

	mutex sync.Mutex
	// waiting holds the callbacks whose barrier has not been requested yet.
	waiting []func(error)
	// lastBatchDone is closed once the callbacks of the last requested barrier have run.
	lastBatchDone chan struct{}
}

// AfterBarrier calls resume once the local state includes every write that was acknowledged before this call, or
// with a retryable error. resume must not block, and schedules any work that costs more than a reply.
func (s *Session) AfterBarrier(resume func(error)) { s.controller.barriers.addCallback(resume) }

// AfterRootBarrier is AfterBarrier for a callback that reads only resolved roots.
func (s *Session) AfterRootBarrier(resume func(error)) { s.controller.rootBarriers.addCallback(resume) }

func (q *barrierQueue) addCallback(resume func(error)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting = append(q.waiting, resume); len(q.waiting) == 1 {
		go q.serveBatch()
	}
}

func (q *barrierQueue) serveBatch() {
	done := make(chan struct{})
	defer close(done)
	q.mutex.Lock()
	batch, previousDone := q.waiting, q.lastBatchDone
	q.waiting, q.lastBatchDone = nil, done
	q.mutex.Unlock()

	err := q.waitForBarrier(context.Background()) // The replica bounds the wait.
	if previousDone != nil {
		<-previousDone
	}
	for _, resume := range batch {
		resume(err)
	}
}
