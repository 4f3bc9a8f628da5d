// Package fairqueue runs short jobs on a fixed number of low-priority workers, within budgets of CPU time and bytes.
//
// A Scheduler shares its workers between Queues by weight. A Queue shares its service between Flows, one per client.
// A Flow shares its service between Backlogs, one per connection. Scheduler.mutex guards all four, and only the lock
// of a Usage is taken while it is held.
package fairqueue

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// quantum is the work after which a worker lets every other goroutine run. That bounds the delay of Raft and of other
// schedulers, and the number of goroutines that the worker's jobs have made runnable.
const quantum = time.Millisecond

// minJobDuration is the least that a job counts toward a quantum. Even the smallest one wakes a goroutine that writes
// its reply, and one that reads the client's next request.
const minJobDuration = 25 * time.Microsecond

// Job is a short piece of work. Its cost and its bytes are charged before it runs.
type Job struct {
	Cost      time.Duration
	ByteCount int
	// RankOffset is added to the usage by which the flow is ranked while this is its next job. It is not charged.
	RankOffset time.Duration
	Run        func()
}

// Scheduler is safe for concurrent use, as are its queues, flows and backlogs.
type Scheduler struct {
	workerCount int

	mutex   sync.Mutex
	hasWork sync.Cond
	// active holds the queues that have a job.
	active []*Queue
	// virtualTime is the start tag of the last job. An idle queue restarts from it, and so saves no credit.
	virtualTime time.Duration
	// budgetTimer wakes a worker when a budget has no more debt.
	budgetTimer *time.Timer
	isStopped   bool
}

// NewScheduler returns a scheduler that runs no job until Run is called.
func NewScheduler(workerCount int) *Scheduler {
	s := &Scheduler{workerCount: workerCount}
	s.hasWork.L = &s.mutex
	s.budgetTimer = time.AfterFunc(0, s.Wake)
	return s
}

// Wake makes the scheduler call QueueOptions.IsOpen again.
func (s *Scheduler) Wake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasWork.Signal()
}

// Run executes jobs until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	for range s.workerCount {
		workers.Go(func() error {
			waiter, err := newIdleWaiter()
			if err != nil {
				return err
			}
			s.serveJobs(waiter)
			return waiter.close()
		})
	}
	<-ctx.Done()
	s.mutex.Lock()
	s.isStopped = true
	s.budgetTimer.Stop()
	s.hasWork.Broadcast()
	s.mutex.Unlock()
	return workers.Wait()
}

func (s *Scheduler) serveJobs(waiter *idleWaiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var spent time.Duration
	for !s.isStopped {
		now := time.Now()
		queue := s.selectQueue(now)
		switch {
		case queue == nil:
			s.hasWork.Wait()
			spent = 0
		case spent >= quantum:
			s.hasWork.Signal()
			s.mutex.Unlock()
			waiter.waitUntilIdle()
			s.mutex.Lock()
			spent = 0
		default:
			backlog, job := queue.takeJob(now)
			if len(s.active) > 0 {
				s.hasWork.Signal()
			}
			s.mutex.Unlock()
			backlog.execute(job.Run)
			// The estimate includes the work that the job causes on other goroutines.
			spent += max(job.Cost, time.Since(now), minJobDuration)
			s.mutex.Lock()
		}
	}
}

// selectQueue returns the queue with the least weighted service among those that may start a job, or nil.
func (s *Scheduler) selectQueue(now time.Time) *Queue {
	var selected *Queue
	var shortestDelay time.Duration
	for _, queue := range s.active {
		if selected != nil && queue.startTag >= selected.startTag {
			continue
		}
		if queue.options.IsOpen != nil && !queue.options.IsOpen() {
			continue
		}
		switch delay := queue.getBudgetDelay(now); {
		case delay == 0:
			selected = queue
		case shortestDelay == 0 || delay < shortestDelay:
			shortestDelay = delay
		}
	}
	if selected == nil && shortestDelay > 0 {
		s.budgetTimer.Reset(shortestDelay)
	}
	return selected
}

func (s *Scheduler) activateQueue(queue *Queue) {
	queue.startTag = max(queue.startTag, s.virtualTime)
	s.active = append(s.active, queue)
}

func (s *Scheduler) deactivateQueue(queue *Queue) {
	index := slices.Index(s.active, queue)
	s.active = slices.Delete(s.active, index, index+1)
}
