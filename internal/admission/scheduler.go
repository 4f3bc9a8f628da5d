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
	// burstCredit is the work by which a flow that has been idle may overtake the busy flows of its class.
	burstCredit = 100 * time.Millisecond
	// logWindowBytes bounds the commands in flight. The log is FIFO, so this is what a priority command waits for.
	logWindowBytes = 4 << 20
	// minCommandBytes is the least that a command counts against the window, since applying it takes time too.
	minCommandBytes = 4 << 10
)

// job is a piece of work that does not block.
type job struct {
	session *Session
	cost    Cost
	run     func()
}

// classQueue shares the capacity of one class among its flows by weighted fair queueing.
type classQueue struct {
	flows flowHeap
	// virtualTime is the service that a flow would have had if it had always been busy.
	virtualTime Cost
	// weightedService is the class's service divided by its weight. The class with the least goes next.
	weightedService Cost
	queuedCost      Cost
	totalCost       Cost
	runningCount    int
}

type scheduler struct {
	sharedWorkerCount int

	mutex      sync.Mutex
	hasWork    sync.Cond
	queues     [classCount]classQueue
	identities map[protocol.Address]*flow
	// weightedService is that of the class served last. An idle class restarts from it, and so saves no credit.
	weightedService Cost
	runningCount    int
	inFlightBytes   int
	isStopped       bool
}

func newScheduler(sharedWorkerCount int) *scheduler {
	s := &scheduler{sharedWorkerCount: sharedWorkerCount, identities: map[protocol.Address]*flow{}}
	s.hasWork.L = &s.mutex
	for index := range s.queues {
		s.queues[index].virtualTime = burstCredit
	}
	return s
}

func (s *scheduler) enqueueJob(next job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next.session.isClosed() {
		return
	}
	f := next.session.flow
	next.session.queuedJobCount.Add(1)
	if f.jobs = append(f.jobs, next); len(f.jobs) == 1 {
		s.insertFlow(f)
	} else {
		s.queues[f.class].queuedCost += next.cost
	}
	if s.canStart(f.class) {
		s.hasWork.Signal()
	}
}

// insertFlow adds a flow that has jobs to the queue of its current class.
func (s *scheduler) insertFlow(f *flow) {
	f.class = f.selectClass(time.Now())
	queue := &s.queues[f.class]
	if len(queue.flows) == 0 {
		queue.weightedService = max(queue.weightedService, s.weightedService)
	}
	f.startTags[f.class] = max(f.startTags[f.class], queue.virtualTime-burstCredit)
	queue.queuedCost += sumCosts(f.jobs)
	heap.Push(&queue.flows, f)
}

func (s *scheduler) removeFlow(f *flow) {
	s.queues[f.class].queuedCost -= sumCosts(f.jobs)
	heap.Remove(&s.queues[f.class].flows, f.heapIndex)
}

func sumCosts(jobs []job) (total Cost) {
	for index := range jobs {
		total += jobs[index].cost
	}
	return total
}

// updateFlow applies a change that can move the session's flow to another class.
func (s *scheduler) updateFlow(session *Session, change func(*flow)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := session.flow
	if change(f); len(f.jobs) > 0 && f.selectClass(time.Now()) != f.class {
		s.removeFlow(f)
		s.insertFlow(f)
		s.hasWork.Signal()
	}
}

// joinIdentity moves a session to the flow of its identity. A new identity inherits the session's record.
func (s *scheduler) joinIdentity(session *Session, identity protocol.Address) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session.isClosed() || !session.identity.CompareAndSwap(nil, &identity) {
		return false
	}
	if s.identities[identity] == nil {
		s.identities[identity] = session.flow
	}
	session.flow = s.identities[identity]
	session.flow.sessionCount++
	return true
}

// removeSession discards the jobs of a closed session.
func (s *scheduler) removeSession(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := session.flow
	if identity := session.identity.Load(); identity != nil {
		if f.sessionCount--; f.sessionCount == 0 {
			delete(s.identities, *identity)
		}
	}
	if len(f.jobs) == 0 {
		return
	}
	s.removeFlow(f)
	if f.jobs = slices.DeleteFunc(f.jobs, func(queued job) bool { return queued.session == session }); len(f.jobs) > 0 {
		s.insertFlow(f)
		s.hasWork.Signal()
	}
}

// chargeSession adds a cost that was unknown when its job was scheduled.
func (s *scheduler) chargeSession(session *Session, cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := session.flow
	if s.chargeFlow(f, cost); len(f.jobs) > 0 {
		heap.Fix(&s.queues[f.class].flows, f.heapIndex)
	}
}

func (s *scheduler) chargeFlow(f *flow, cost Cost) {
	queue := &s.queues[f.class]
	queue.totalCost += cost
	queue.weightedService += cost / classParameters[f.class].weight
	queue.virtualTime += cost / Cost(max(1, len(queue.flows)))
	f.startTags[f.class] = min(f.startTags[f.class]+cost, queue.virtualTime+burstCredit)
}

func (s *scheduler) addInFlightBytes(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (s.inFlightBytes+delta)/logWindowBytes < s.inFlightBytes/logWindowBytes {
		s.hasWork.Signal()
	}
	s.inFlightBytes += delta
}

func (s *scheduler) canStart(candidate class) bool {
	queue := &s.queues[candidate]
	switch {
	case len(queue.flows) == 0 || s.inFlightBytes >= classParameters[candidate].logWindowCount*logWindowBytes:
		return false
	case candidate == classSuspect && queue.runningCount > 0:
		return false // Known junk gets one core at most: idle cores may be another process's.
	}
	return candidate.hasPriority() || s.runningCount < s.sharedWorkerCount
}

func (s *scheduler) selectQueue() (selected *classQueue) {
	for candidate := range classCount {
		if queue := &s.queues[candidate]; s.canStart(candidate) && (selected == nil || queue.weightedService < selected.weightedService) {
			selected = queue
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
		next := s.dequeueJob(queue)
		queue.runningCount++
		if s.runningCount++; s.selectQueue() != nil {
			s.hasWork.Signal()
		}
		s.mutex.Unlock()
		execute(next)
		s.mutex.Lock()
		queue.runningCount--
		s.runningCount--
	}
}

func (s *scheduler) stopWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.hasWork.Broadcast()
}
