package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedJobsDoNotKeepAFlowAheadOfAnEarlierArrival(t *testing.T) {
	s, queue := newBusyQueue(FewestUnfinishedFirst, 0)
	honest := addBacklog(queue.NewFlow(new(Usage)), 1, largeCost)
	for range 100 {
		attacker := queue.NewFlow(new(Usage))
		for range 30 {
			addBacklog(attacker, 1, largeCost).Close()
		}
		addBacklog(attacker, 1, largeCost)
	}
	require.NotZero(t, measureService(s, 1)[honest])
}
