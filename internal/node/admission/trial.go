package admission

import (
	"arbiter/internal/platform/trial"
	"context"
)

var xBarrier, xWorkers, xStatus = trial.GetSwitch("BAR", 0), trial.GetSwitch("WORK", 5), trial.GetSwitch("STAT", 2)
var xSlots = make(chan struct{}, 3)

func (q *barrierQueue) addUnchained(resume func(error)) {
	q.waiting = append(q.waiting, resume)
	if !q.isRequestDue {
		q.isRequestDue = true
		go q.servePrefix()
	}
}

func (q *barrierQueue) servePrefix() {
	q.mutex.Lock()
	q.isRequestDue = false
	end := q.takenCount + len(q.waiting)
	q.mutex.Unlock()
	err := q.waitForBarrier(context.Background())
	q.mutex.Lock()
	isTaken := end <= q.takenCount
	q.mutex.Unlock()
	if isTaken {
		return
	}
	q.runMutex.Lock()
	defer q.runMutex.Unlock()
	q.mutex.Lock()
	count := max(0, end-q.takenCount)
	batch := q.waiting[:count]
	q.waiting = q.waiting[count:]
	q.takenCount += count
	q.mutex.Unlock()
	for _, resume := range batch {
		resume(err)
	}
	clear(batch)
}
