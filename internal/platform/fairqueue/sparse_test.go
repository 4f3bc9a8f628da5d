package fairqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollingFlowOvertakesThousandsThatCallInALoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, queue := newBusyQueue(LeastUsedFirst, 0)
		poller := addBacklog(queue.NewFlow(new(Usage)), 100, smallCost)
		measureService(s, 100)
		for range 3000 {
			addBacklog(queue.NewFlow(new(Usage)), 1, smallCost)
		}
		for range 2000 {
			time.Sleep(10 * time.Millisecond)
			poller.AddJob(Job{Cost: smallCost})
			for served := range measureService(s, 4) {
				if served != poller {
					served.AddJob(Job{Cost: smallCost})
				}
			}
			require.Empty(t, poller.jobs)
		}
	})
}
