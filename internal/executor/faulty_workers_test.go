package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/platform/service"
)

// claimWholeLeaf connects a worker that claims to prove segment 0 for another planner, and never finishes.
func (s *simulation) claimWholeLeaf(e *simulatedExecutor) {
	l, err := e.addKeylessWorker(e.ctx, "a", "address")
	require.NoError(s.t, err)
	go func() {
		for work := uint64(1); service.Sleep(e.ctx, 100*time.Millisecond); work++ {
			claimed := fleet.Status{TaskID: getWholeLeaf(0), Progress: fleet.Progress{Work: work, CPUTime: 1}}
			_ = l.Send(fleet.Report{SlotCount: 1, Tasks: []fleet.Status{claimed}})
		}
	}()
}

// Workers select the planner with the slots that they offer to each executor.
func TestWorkersThatChangeThePlannerDoNotDelayAJobBeyondItsBound(t *testing.T) {
	for _, claimCount := range []int{1, 2} {
		for moveTime := 14 * time.Second; moveTime < 19*time.Second; moveTime += 300 * time.Millisecond {
			simulateExecutors(t, threeHosts, func(s *simulation) {
				for _, e := range s.executors[:claimCount] {
					s.claimWholeLeaf(e)
				}
				time.Sleep(time.Second)
				s.start = time.Now()
				first, next := s.openCall(ownCall, newSimulatedJob(0)), &call{leadTime: moveTime}
				time.Sleep(moveTime)
				require.NoError(t, s.executors[1].joinJob(newSimulatedJob(0), next))
				s.update(func(time.Time) {
					first.entry.isHandedOver = true
					s.removeCall(first)
				})
				require.LessOrEqual(t, s.waitForProof(s.executors[1].queue, next), proofTime, moveTime)
			})
		}
	}
}
