package fairqueue

import (
	"container/heap"
	"container/list"
	"time"
)

// Order selects the flow that a queue serves next.
type Order int

const (
	// LeastUsedFirst gives half of the service to the flows with the least recent usage, and half to those that have
	// waited longest. A light client overtakes any number of heavy ones, and no client waits for more than two rounds.
	LeastUsedFirst Order = iota
	// RoundRobin serves the flows in turn, so that a new flow has no advantage.
	RoundRobin
	// FewestUnfinishedFirst suits handshakes, where a client can cause work without waiting for it. A job counts as
	// usage from its arrival until Backlog.MarkFinished. Half of the service goes to the flows with the least usage:
	// if jobs arrive faster than they run, the excess marks its senders. The other half, and every tie, goes to the
	// newest arrival: if they don't, that serves a job at once, however many others wait.
	FewestUnfinishedFirst
)

// QueueOptions configures a Queue. Only Weight is required.
type QueueOptions struct {
	Weight int
	Order  Order
	// CPU is charged Job.Cost, and Bandwidth is charged Job.ByteCount.
	CPU, Bandwidth Budgets
	// IsOpen reports whether a job may start. It must take no lock. Call Scheduler.Wake when it becomes true.
	IsOpen func() bool
}

// Statistics describes a queue.
type Statistics struct {
	// FlowCount is the number of flows that have a queued job.
	FlowCount  int
	QueuedCost time.Duration
	// TotalCost is the cost of all started jobs. It never falls.
	TotalCost time.Duration
}

// Queue holds the jobs of one kind and one class of clients.
type Queue struct {
	scheduler *Scheduler
	options   QueueOptions
	// startTag is the virtual time at which the next job starts. It advances by cost divided by weight.
	startTag time.Duration

	// Each flow that has a job is in both byUsage and byArrival.
	byUsage      flowHeap
	byArrival    list.List
	arrivalCount uint64
	// arrivalCredit is the service by which byUsage has run ahead of byArrival.
	arrivalCredit time.Duration

	queuedCost, totalCost time.Duration
}

// NewQueue adds a queue to the scheduler.
func (s *Scheduler) NewQueue(options QueueOptions) *Queue {
	return &Queue{scheduler: s, options: options}
}

// GetStatistics returns the current counters.
func (q *Queue) GetStatistics() Statistics {
	q.scheduler.mutex.Lock()
	defer q.scheduler.mutex.Unlock()
	return Statistics{FlowCount: len(q.byUsage), QueuedCost: q.queuedCost, TotalCost: q.totalCost}
}

func (q *Queue) getBudgetDelay(now time.Time) time.Duration {
	return max(q.options.CPU.getDelay(now), q.options.Bandwidth.getDelay(now))
}

func (q *Queue) chargeFlow(now time.Time, f *Flow, cost time.Duration, byteCount int) {
	if q.options.Order != FewestUnfinishedFirst {
		f.usage.add(now, cost)
	}
	q.startTag += time.Duration(int64(cost) / int64(q.options.Weight))
	q.totalCost += max(0, cost)
	q.options.Bandwidth.consumeTokens(now, int64(byteCount))
	q.options.CPU.consumeTokens(now, int64(cost))
}

// takeJob removes and charges the next job. The queue must have one.
func (q *Queue) takeJob(now time.Time) (*Backlog, Job) {
	f := q.byUsage[0]
	isArrivalTurn := q.options.Order == RoundRobin || q.arrivalCredit > 0
	if isArrivalTurn && q.options.Order == FewestUnfinishedFirst {
		f = q.byArrival.Back().Value.(*Flow)
	} else if isArrivalTurn {
		f = q.byArrival.Front().Value.(*Flow)
	}
	backlog, job := f.takeJob()
	if isArrivalTurn {
		q.arrivalCredit -= job.Cost
	} else {
		q.arrivalCredit += job.Cost
	}
	q.queuedCost -= job.Cost
	q.startTag = max(q.startTag, q.scheduler.virtualTime)
	q.scheduler.virtualTime = q.startTag
	q.chargeFlow(now, f, job.Cost, job.ByteCount)
	switch {
	case f.backlogs.Len() == 0:
		q.removeFlow(f)
	case q.options.Order == FewestUnfinishedFirst: // The flow's older jobs must not overtake another flow's newest.
		f.arrivalNumber = 0
		q.byArrival.MoveToFront(f.arrival)
		heap.Fix(&q.byUsage, f.heapIndex)
	default:
		q.requeueFlow(now, f)
	}
	return backlog, job
}

// requeueFlow makes a flow that has a job the newest arrival.
func (q *Queue) requeueFlow(now time.Time, f *Flow) {
	next := &f.getNextBacklog().jobs[0]
	f.rank = f.usage.add(now, 0) + next.Cost + next.RankOffset
	q.arrivalCount++
	f.arrivalNumber = q.arrivalCount
	if f.arrival != nil {
		q.byArrival.MoveToBack(f.arrival)
		heap.Fix(&q.byUsage, f.heapIndex)
		return
	}
	if len(q.byUsage) == 0 {
		q.scheduler.activateQueue(q)
	}
	f.arrival = q.byArrival.PushBack(f)
	heap.Push(&q.byUsage, f)
}

func (q *Queue) removeFlow(f *Flow) {
	q.byArrival.Remove(f.arrival)
	f.arrival = nil
	heap.Remove(&q.byUsage, f.heapIndex)
	if len(q.byUsage) == 0 {
		q.scheduler.deactivateQueue(q)
	}
}

// flowHeap implements heap.Interface. It orders flows by rank, and those of equal rank newest first.
type flowHeap []*Flow

func (h *flowHeap) Len() int { return len(*h) }

func (h *flowHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.rank < b.rank || a.rank == b.rank && a.arrivalNumber > b.arrivalNumber
}

func (h *flowHeap) Swap(i, j int) {
	flows := *h
	flows[i], flows[j] = flows[j], flows[i]
	flows[i].heapIndex = i
	flows[j].heapIndex = j
}

func (h *flowHeap) Push(element any) {
	element.(*Flow).heapIndex = len(*h)
	*h = append(*h, element.(*Flow))
}

func (h *flowHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
