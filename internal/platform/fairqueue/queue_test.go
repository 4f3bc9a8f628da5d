package fairqueue

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	smallCost = 10 * time.Microsecond
	largeCost = 500 * time.Microsecond
)

func addBacklog(flow *Flow, jobCount int, cost time.Duration) *Backlog {
	backlog := flow.NewBacklog(func(run func()) { run() })
	for range jobCount {
		backlog.AddJob(Job{Cost: cost})
	}
	return backlog
}

// measureService takes jobCount jobs and returns the cost that each backlog has received.
func measureService(s *Scheduler, jobCount int) map[*Backlog]time.Duration {
	service := map[*Backlog]time.Duration{}
	for range jobCount {
		backlog, job := s.selectQueue(time.Now()).takeJob(time.Now())
		service[backlog] += job.Cost
	}
	return service
}

func newBusyQueue(order Order, flowCount int) (*Scheduler, *Queue) {
	s := NewScheduler(1)
	queue := s.NewQueue(QueueOptions{Weight: 1, Order: order})
	for range flowCount {
		addBacklog(queue.NewFlow(new(Usage)), 20, smallCost)
	}
	return s, queue
}

func TestFlowsGetSimilarTimeWhateverTheirJobsCost(t *testing.T) {
	s, queue := newBusyQueue(LeastUsedFirst, 0)
	cheap := addBacklog(queue.NewFlow(new(Usage)), 10_000, smallCost)
	costly := addBacklog(queue.NewFlow(new(Usage)), 10_000, largeCost)
	service := measureService(s, 5000)
	require.InEpsilon(t, service[cheap], service[costly], 0.1)
}

func TestQueuesShareByWeightWhateverTheirSize(t *testing.T) {
	s, _ := newBusyQueue(LeastUsedFirst, 5000)
	favored := addBacklog(s.NewQueue(QueueOptions{Weight: 4}).NewFlow(new(Usage)), 2000, smallCost)
	require.InDelta(t, 800, int(measureService(s, 1000)[favored]/smallCost), 4)
}

func TestConnectionsOfOneClientShareOneFlow(t *testing.T) {
	s, queue := newBusyQueue(LeastUsedFirst, 0)
	attacker := queue.NewFlow(new(Usage))
	for range 4000 {
		addBacklog(attacker, 1, smallCost)
	}
	honest := addBacklog(queue.NewFlow(new(Usage)), 100, smallCost)
	require.InDelta(t, 50, int(measureService(s, 100)[honest]/smallCost), 2)
}

func TestLightFlowOvertakesFiveThousandHeavyOnes(t *testing.T) {
	s, queue := newBusyQueue(LeastUsedFirst, 5000)
	measureService(s, 4*5000)
	honest := addBacklog(queue.NewFlow(new(Usage)), 200, smallCost)
	for range 200 {
		require.NotZero(t, measureService(s, 2)[honest])
		honest.RefundUsage(smallCost)
	}
}

func TestNewFlowsDoNotStarveAHeavyOne(t *testing.T) {
	s, queue := newBusyQueue(LeastUsedFirst, 100)
	heavy := addBacklog(queue.NewFlow(new(Usage)), 0, 0)
	heavy.Charge(time.Hour, 0)
	heavy.AddJob(Job{Cost: smallCost})
	for range 2*100 + 2 {
		addBacklog(queue.NewFlow(new(Usage)), 1, smallCost)
		measureService(s, 1)
	}
	require.Empty(t, heavy.jobs)
}

func TestPositionOfANewFlow(t *testing.T) {
	for order, expectedPosition := range map[Order]int{RoundRobin: 100, FewestUnfinishedFirst: 0} {
		s, queue := newBusyQueue(order, 100)
		newcomer := addBacklog(queue.NewFlow(new(Usage)), 1, smallCost)
		require.Zero(t, measureService(s, expectedPosition)[newcomer])
		require.NotZero(t, measureService(s, 1)[newcomer])
	}
}

func TestClosedBacklogLeavesNothing(t *testing.T) {
	s, queue := newBusyQueue(LeastUsedFirst, 0)
	backlog := addBacklog(queue.NewFlow(new(Usage)), 3, smallCost)
	require.Equal(t, 3, backlog.Close())
	require.False(t, backlog.AddJob(Job{Cost: smallCost}))
	require.Zero(t, queue.GetStatistics())
	require.Nil(t, s.selectQueue(time.Now()))
}

func TestJobsCannotPileUpRunnableGoroutines(t *testing.T) {
	const jobCount = 5000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s, queue := newBusyQueue(LeastUsedFirst, 0)
	backlog := addBacklog(queue.NewFlow(new(Usage)), 0, 0)
	var runnableCount atomic.Int64
	var maxRunnableCount int64
	for range jobCount {
		backlog.AddJob(Job{Cost: quantum / 10, Run: func() {
			maxRunnableCount = max(maxRunnableCount, runnableCount.Add(1))
			go runnableCount.Add(-1)
		}})
	}
	backlog.AddJob(Job{Run: cancel})
	require.NoError(t, s.Run(ctx))
	require.Less(t, maxRunnableCount, int64(200))
}
