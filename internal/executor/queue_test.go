package executor

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/protocol"
)

// passTime is the cost of a proof's first task, which a cancellation of its leaf does not lose.
const passTime = proofTime / 50

func TestGuestsNeverDelayOwnProvers(t *testing.T) {
	for _, slotCount := range []int{1, 2, 21} {
		var idleTime time.Duration
		simulateExecutor(t, slotCount, func(s *simulation) { idleTime = s.prove(ownCall, 0) })
		simulateExecutor(t, slotCount, func(s *simulation) {
			for segment := range protocol.Uint64(2 * slotCount) {
				opened := s.openCall(firstGuest, newSimulatedJob(1+segment))
				s.calls.Go(func() { s.waitForProof(s.queue, opened) })
			}
			time.Sleep(proofTime / 2)
			require.InDelta(s.t, idleTime, s.prove(ownCall, 0)-proofTime/2, float64(simulatedModel.Join()))
		})
	}
}

func TestGuestsTakeTurns(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		for segment, turn := range []int{1, 2, 4, 6, 7} {
			s.expectProof(firstGuest, protocol.Uint64(segment), time.Duration(turn)*proofTime)
		}
		s.expectProof(secondGuest, 10, 3*proofTime)
		s.expectProof(secondGuest, 11, 5*proofTime)
	})
}

func TestEqualJobsShareOneSlot(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.expectProof(firstGuest, 0, proofTime)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 0, proofTime)
		require.ErrorIs(t, classifyError(s.joinJob(newSimulatedJob(1), new(noWaitCall))), ErrBusy)
		time.Sleep(2*proofTime - time.Second)
		s.expectProof(ownCall, 0, 2*proofTime)
	})
}

// endSession is what the end of its session does to a call.
func (s *simulation) endSession(c *call) { s.update(func(time.Time) { s.abandonCall(c) }) }

func TestAbandonedJobContinuesUntilItsTimeout(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.endSession(s.openCall(noWaitCall, newSimulatedJob(0)))
		time.Sleep(abandonTimeout - time.Second)
		require.Equal(t, proofTime, s.prove(ownCall, 0))

		s.endSession(s.openCall(noWaitCall, newSimulatedJob(1)))
		time.Sleep(2 * abandonTimeout)
		require.Equal(t, 2*proofTime+2*abandonTimeout-passTime, s.prove(ownCall, 1))
	})
}

func TestGuestCallsAreLimited(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		for range maxCallsPerGuest {
			s.expectProof(firstGuest, 0, proofTime)
		}
		require.ErrorIs(t, classifyError(s.joinJob(newSimulatedJob(0), new(firstGuest))), ErrBusy)
		s.expectProof(secondGuest, 0, proofTime)
	})
}

func TestRequiredJobsPreemptOptionalOnesAndThoseTheJobsBeforeTheSeal(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		const interval = 10 * time.Second // A proof cannot afford to lose that much.
		s.expectProof(call{class: fleet.ClassBeforeSeal}, 0, 3*proofTime+2*interval-2*passTime)
		time.Sleep(interval)
		s.expectProof(call{class: fleet.ClassOptional}, 1, 2*proofTime+2*interval-passTime)
		time.Sleep(interval)
		s.expectProof(ownCall, 2, proofTime+2*interval)
	})
}

func TestCancelledJobsOfGuestsStayWithinTheSlots(t *testing.T) {
	simulateExecutor(t, 2, func(s *simulation) {
		// Each task that ignores its cancellation holds a witness in memory.
		var runningCount atomic.Int32
		s.system.intercept = func(_ context.Context, assignment worker.Assignment) error {
			if assignment.IsBackground() {
				runningCount.Add(1)
				time.Sleep(proofTime)
			}
			return nil
		}
		for segment := range protocol.Uint64(50) {
			s.leaveJob(s.openCall(firstGuest, newSimulatedJob(segment)))
		}
		require.EqualValues(t, 2, runningCount.Load())
		require.Less(t, s.prove(ownCall, 50), 11*time.Second)
	})
}

func TestOwnProverDoesNotWaitForTheDownloadOfAGuestWithTheSameJob(t *testing.T) {
	for _, own := range []call{noWaitCall, ownCall} {
		simulateExecutor(t, 1, func(s *simulation) {
			s.system.intercept = func(ctx context.Context, assignment worker.Assignment) error {
				if assignment.IsBackground() {
					<-ctx.Done()
				}
				return ctx.Err()
			}
			s.expectProof(firstGuest, 0, proofTime)
			s.expectProof(own, 0, proofTime)
		})
	}
}

func TestGuestDoesNotDelayAnotherGuestsJobByRequestingItFirst(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		for segment, turn := range []int{1, 2, 4, 5, 3} {
			s.expectProof(firstGuest, protocol.Uint64(segment), time.Duration(turn)*proofTime)
		}
		s.expectProof(secondGuest, 4, 3*proofTime)
	})
}

func TestGuestDoesNotReorderOwnJobs(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.expectProof(ownCall, 0, proofTime)
		s.expectProof(firstGuest, 2, 3*proofTime)
		s.expectProof(ownCall, 1, 2*proofTime)
		s.expectProof(ownCall, 2, 3*proofTime)
	})
}

func TestJobThatAnEarlierEpochWaitsForPassesTheQueue(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		newJob := func(epoch protocol.Uint64) Job { return Job{Epoch: epoch, InputsRoot: protocol.Hash{1}} }
		rival := s.openCall(ownCall, newJob(2))
		require.Equal(t, proofTime, s.waitForProof(s.queue, s.openCall(call{dueEpoch: 1}, newJob(3))))
		require.Equal(t, 2*proofTime, s.waitForProof(s.queue, rival))
	})
}

func TestEachTaskIsRecordedWithItsTimesAndOutcome(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.expectProof(firstGuest, 0, 2*proofTime+time.Second-passTime)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 1, proofTime+time.Second)
		s.calls.Wait()
		records, _ := s.records.ListRecords(0)
		var summaries []string
		for _, r := range records {
			summaries = append(summaries, fmt.Sprintf("%s %d-%d %s %s %s %s",
				r.Kind, r.FirstBlock, r.LastBlock, r.Outcome,
				r.ReadyAt.Sub(s.start), r.StartedAt.Sub(s.start), r.EndedAt.Sub(s.start)))
		}
		require.Equal(t, []string{
			"execute 1-60 done 0s 0s 400ms", "leaf 1-60 cancelled 400ms 400ms 1s",
			"execute 61-120 done 1s 1s 1.4s", "leaf 61-120 done 1.4s 1.4s 20.3s", "wrap 61-120 done 20.3s 20.3s 21s",
			"leaf 1-60 done 400ms 21s 39.9s", "wrap 1-60 done 39.9s 39.9s 40.6s",
		}, summaries)
	})
}

func TestGuestDoesNotEndTheJobOfARestartingProver(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		own := s.openCall(ownCall, newSimulatedJob(0))
		time.Sleep(proofTime / 2)
		s.endSession(own)
		s.leaveJob(s.openCall(firstGuest, newSimulatedJob(0)))
		synctest.Wait()
		require.Equal(t, proofTime, s.prove(ownCall, 0))
	})
}

// A prover that knows only executor.proto ends a job by ending its call, and expects the slot to be free.
func TestJobEndsWithItsCall(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.leaveJob(s.openCall(*describeCall(ownProvers, nil), newSimulatedJob(0)))
		synctest.Wait()
		require.Zero(t, s.worker.CountBusySlots())
	})
}

func TestGuestsReadFewTracesAtOnce(t *testing.T) {
	simulateExecutor(t, 1, func(s *simulation) {
		s.nodes.readCount = new(atomic.Int32)
		for segment := range protocol.Uint64(50) {
			s.openCall(firstGuest, newSimulatedJob(segment))
		}
		s.openCall(ownCall, newSimulatedJob(50))
		require.EqualValues(t, 3, s.nodes.readCount.Load())
	})
}
