package fairqueue

import (
	"container/heap"
	"container/list"
	"slices"
	"time"
)

// Flow is one client's share of a queue, however many connections the client has.
type Flow struct {
	queue *Queue
	// backlogs holds the backlogs that have a job, in the order in which they are served.
	backlogs list.List
	usage    *Usage

	// These fields locate the flow in its queue. arrival is nil while the flow has no job.
	arrival       *list.Element
	arrivalNumber uint64
	rank          time.Duration
	heapIndex     int
}

// NewFlow returns a flow that is ranked by usage, and adds its jobs to it. An idle flow needs no clean-up.
func (q *Queue) NewFlow(usage *Usage) *Flow { return &Flow{queue: q, usage: usage} }

func (f *Flow) getNextBacklog() *Backlog { return f.backlogs.Front().Value.(*Backlog) }

func (f *Flow) takeJob() (*Backlog, Job) {
	backlog := f.getNextBacklog()
	job := backlog.jobs[0]
	if len(backlog.jobs) == 1 {
		backlog.jobs = slices.Delete(backlog.jobs, 0, 1) // This keeps the capacity.
		f.backlogs.Remove(backlog.element)
		return backlog, job
	}
	backlog.jobs[0] = Job{}
	backlog.jobs = backlog.jobs[1:]
	f.backlogs.MoveToBack(backlog.element)
	return backlog, job
}

// Backlog holds the jobs that one connection has in a flow. They start in order, and can run concurrently.
type Backlog struct {
	flow    *Flow
	execute func(run func())
	jobs    []Job
	// element is the position in flow.backlogs while there are jobs.
	element  *list.Element
	isClosed bool
	// unfinishedCost is the usage that MarkFinished removes.
	unfinishedCost time.Duration
}

// NewBacklog returns an empty backlog. A worker passes the Run of each of its jobs to execute.
func (f *Flow) NewBacklog(execute func(run func())) *Backlog {
	return &Backlog{flow: f, execute: execute}
}

// AddJob queues a job. It discards the job and returns false if the backlog is closed.
func (b *Backlog) AddJob(job Job) bool {
	now := time.Now()
	queue := b.flow.queue
	queue.scheduler.mutex.Lock()
	defer queue.scheduler.mutex.Unlock()
	if b.isClosed {
		return false
	}
	b.jobs = append(b.jobs, job)
	queue.queuedCost += job.Cost
	if queue.options.Order == FewestUnfinishedFirst {
		b.flow.usage.add(now, job.Cost)
		b.unfinishedCost += job.Cost
	}
	switch {
	case len(b.jobs) > 1:
	case queue.options.Order == FewestUnfinishedFirst:
		b.element = b.flow.backlogs.PushFront(b)
		queue.requeueFlow(now, b.flow)
	default:
		b.element = b.flow.backlogs.PushBack(b)
		if b.flow.arrival == nil {
			queue.requeueFlow(now, b.flow)
		}
	}
	queue.scheduler.hasWork.Signal()
	return true
}

// Charge corrects the estimate of a job that has started. A negative cost returns what the job did not use.
func (b *Backlog) Charge(cost time.Duration, byteCount int) {
	now := time.Now()
	queue := b.flow.queue
	if cost == 0 {
		queue.options.Bandwidth.consumeTokens(now, int64(byteCount))
		return
	}
	queue.scheduler.mutex.Lock()
	defer queue.scheduler.mutex.Unlock()
	queue.chargeFlow(now, b.flow, cost, byteCount)
}

// RefundUsage removes the cost of useful work from the flow's usage. The queue and the budgets stay charged.
func (b *Backlog) RefundUsage(cost time.Duration) {
	f := b.flow
	f.queue.scheduler.mutex.Lock()
	defer f.queue.scheduler.mutex.Unlock()
	f.usage.add(time.Now(), -cost)
	if f.arrival != nil {
		f.rank = max(0, f.rank-cost)
		heap.Fix(&f.queue.byUsage, f.heapIndex)
	}
}

// MarkFinished removes the backlog's jobs from the usage of its flow, and makes the flow's next job the newest arrival.
// It has an effect only in a queue with the order FewestUnfinishedFirst.
func (b *Backlog) MarkFinished() {
	f := b.flow
	f.queue.scheduler.mutex.Lock()
	defer f.queue.scheduler.mutex.Unlock()
	if b.unfinishedCost == 0 {
		return
	}
	now := time.Now()
	f.usage.add(now, -b.unfinishedCost)
	b.unfinishedCost = 0
	if f.arrival != nil {
		f.queue.requeueFlow(now, f)
	}
}

// Close discards the queued jobs and all later ones. It returns the number of those that were queued.
func (b *Backlog) Close() int {
	queue := b.flow.queue
	queue.scheduler.mutex.Lock()
	defer queue.scheduler.mutex.Unlock()
	discarded := b.jobs
	b.jobs = nil
	b.isClosed = true
	if len(discarded) == 0 {
		return 0
	}
	for _, job := range discarded {
		queue.queuedCost -= job.Cost
	}
	b.flow.backlogs.Remove(b.element)
	if b.flow.backlogs.Len() == 0 {
		queue.removeFlow(b.flow)
	}
	return len(discarded)
}
