package admission

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	"arbiter/protocol"
)

const (
	// priorityWorkerCount workers serve only the priority classes, so that those never wait for another's long job.
	priorityWorkerCount = 1
	// queryWorkerCount workers take no submissions, because those block while the state machine applies an entry.
	queryWorkerCount = 2
	// Known junk gets one worker, and one more per workersPerJunkWorker, since idle cores may be another process's.
	workersPerJunkWorker = 16
	// burstCredit is the work by which a flow that has been idle may overtake the busy flows of its class.
	burstCredit = 20 * time.Millisecond
	// logWindowBytes bounds the commands in flight. The log is FIFO, so this is what a priority command waits for.
	logWindowBytes = 4 << 20
	// minCommandBytes is the least that a command counts against the window, since readers wait until it is applied.
	minCommandBytes = 32 << 10
)

// classQueue shares the capacity of one class and kind of work among its flows by weighted fair queueing.
type classQueue struct {
	flows flowHeap
	// entryTag is the start tag of a flow that has been idle. During a backlog it advances at half the rate of the busy
	// flows' tags, until it trails them by burstCredit. maxTag is the highest tag of any flow.
	entryTag, maxTag Cost
	// weightedService is the class's service divided by its weight. The class with the least goes next.
	weightedService Cost
	queueCounters
}

type queueCounters struct {
	queuedCost   Cost
	totalCost    Cost
	runningCount int
}

type scheduler struct {
	sharedWorkerCount int

	mutex   sync.Mutex
	hasWork sync.Cond
	// queues is indexed by workKind, so that queries never wait for room in the log.
	queues     [workKindCount][classCount]classQueue
	identities map[protocol.Address]*client
	// weightedService is that of the class served last. An idle class restarts from it, and so saves no credit.
	weightedService Cost
	runningCounts   [workKindCount]int
	inFlightBytes   int
	isStopped       bool
}

func newScheduler(sharedWorkerCount int) *scheduler {
	s := &scheduler{sharedWorkerCount: sharedWorkerCount, identities: map[protocol.Address]*client{}}
	s.hasWork.L = &s.mutex
	return s
}

func (s *scheduler) enqueueJob(kind workKind, next job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next.session.isClosed() {
		return
	}
	f := next.session.client.getFlow(kind)
	next.session.queuedJobCount.Add(1)
	if f.jobs = append(f.jobs, next); len(f.jobs) == 1 {
		s.insertFlow(f, next.session.client.selectClass(time.Now()))
	} else {
		s.queues[f.kind][f.class].queuedCost += next.cost
	}
	if s.canStart(kind, f.class) {
		s.hasWork.Signal()
	}
}

// insertFlow adds a flow that has jobs to the queue of a class. The end of a backlog clears all debts and credits.
func (s *scheduler) insertFlow(f *flow, target class) {
	queue := &s.queues[f.kind][target]
	if len(queue.flows) == 0 {
		queue.weightedService, queue.entryTag = max(queue.weightedService, s.weightedService), max(queue.entryTag, queue.maxTag)
	}
	f.class, f.startTags[target] = target, max(f.startTags[target], queue.entryTag)
	queue.queuedCost += f.sumCosts()
	heap.Push(&queue.flows, f)
}

func (s *scheduler) removeFlow(f *flow) {
	s.queues[f.kind][f.class].queuedCost -= f.sumCosts()
	heap.Remove(&s.queues[f.kind][f.class].flows, f.heapIndex)
}

// chargeSession adds a cost that was unknown when its job was scheduled.
func (s *scheduler) chargeSession(session *Session, kind workKind, cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := session.client.getFlow(kind)
	if len(f.jobs) == 0 {
		f.class = session.client.selectClass(time.Now())
		f.startTags[f.class] = max(f.startTags[f.class], s.queues[f.kind][f.class].entryTag)
	}
	if s.chargeFlow(f, cost); len(f.jobs) > 0 {
		heap.Fix(&s.queues[f.kind][f.class].flows, f.heapIndex)
	}
}

// refundSubmission takes back a charge, but moves the flow no further than to where an idle one enters.
func (s *scheduler) refundSubmission(session *Session, cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := session.client.getFlow(submissionWork)
	queue := &s.queues[f.kind][f.class]
	if f.startTags[f.class] -= min(cost, max(0, f.startTags[f.class]-queue.entryTag)); len(f.jobs) > 0 {
		heap.Fix(&queue.flows, f.heapIndex)
	}
}

func (s *scheduler) chargeFlow(f *flow, cost Cost) {
	queue := &s.queues[f.kind][f.class]
	queue.totalCost += cost
	queue.weightedService += cost / classParameters[f.class].weight
	f.startTags[f.class] += cost
	queue.maxTag = max(queue.maxTag, f.startTags[f.class])
	queue.entryTag += cost / Cost(max(1, 2*len(queue.flows)-1))
}

func (s *scheduler) addInFlightBytes(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (s.inFlightBytes+delta)/logWindowBytes < s.inFlightBytes/logWindowBytes {
		s.hasWork.Signal()
	}
	s.inFlightBytes += delta
}

func (s *scheduler) canStart(kind workKind, candidate class) bool {
	switch {
	case len(s.queues[kind][candidate].flows) == 0:
		return false
	case kind == submissionWork && s.inFlightBytes >= classParameters[candidate].logWindowCount*logWindowBytes:
		return false
	case candidate.isJunk() && s.sumQueues(classSpam).runningCount+s.sumQueues(classSuspect).runningCount > s.sharedWorkerCount/workersPerJunkWorker:
		return false
	}
	workerCount := s.sharedWorkerCount
	if candidate.hasPriority() {
		workerCount += priorityWorkerCount
	}
	extraQueryCount := s.runningCounts[queryWork] - queryWorkerCount
	return kind == queryWork && extraQueryCount < 0 || s.runningCounts[submissionWork]+max(0, extraQueryCount) < workerCount
}

// sumQueues returns the counters of a class over both kinds of work.
func (s *scheduler) sumQueues(summed class) (sum queueCounters) {
	for kind := range workKindCount {
		queue := &s.queues[kind][summed]
		sum = queueCounters{sum.queuedCost + queue.queuedCost, sum.totalCost + queue.totalCost, sum.runningCount + queue.runningCount}
	}
	return sum
}

func (s *scheduler) selectQueue() (selected *classQueue) {
	for kind := range workKindCount {
		for candidate := range classCount {
			queue := &s.queues[kind][candidate]
			if s.canStart(kind, candidate) && (selected == nil || queue.weightedService < selected.weightedService) {
				selected = queue
			}
		}
	}
	return selected
}

func (s *scheduler) dequeueJob(queue *classQueue) job {
	f := queue.flows[0]
	next := f.jobs[0]
	s.weightedService = max(s.weightedService, queue.weightedService)
	queue.weightedService = s.weightedService
	queue.queuedCost -= next.cost
	queue.entryTag = max(queue.entryTag, f.startTags[f.class]-burstCredit)
	s.chargeFlow(f, next.cost)
	if len(f.jobs) == 1 {
		heap.Pop(&queue.flows)
		f.jobs = slices.Delete(f.jobs, 0, 1)
	} else {
		f.jobs[0], f.jobs = job{}, f.jobs[1:]
		heap.Fix(&queue.flows, 0)
	}
	next.session.noteDequeued()
	return next
}

// serveJobs is the loop of one worker.
func (s *scheduler) serveJobs(execute func(job)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isStopped {
		queue := s.selectQueue()
		if queue == nil {
			s.hasWork.Wait()
			continue
		}
		kind := queue.flows[0].kind
		next := s.dequeueJob(queue)
		queue.runningCount++
		if s.runningCounts[kind]++; s.selectQueue() != nil {
			s.hasWork.Signal()
		}
		s.mutex.Unlock()
		execute(next)
		s.mutex.Lock()
		queue.runningCount--
		s.runningCounts[kind]--
	}
}

func (s *scheduler) stopWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.hasWork.Broadcast()
}
