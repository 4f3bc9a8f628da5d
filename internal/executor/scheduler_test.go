package executor

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

const proofTime = 20 * time.Second

// sleepingSystem takes proofTime of the simulated clock for each proof.
type sleepingSystem struct{ ProofSystem }

func (sleepingSystem) Prove(ctx context.Context, assignment Assignment) (Transition, error) {
	assignment.ReportWork(StageProving, 1)
	select {
	case <-time.After(proofTime):
	case <-ctx.Done():
	}
	return Transition{}, ctx.Err()
}

type simulation struct {
	*scheduler
	t     *testing.T
	start time.Time
	calls sync.WaitGroup
}

func simulateScheduler(t *testing.T, slotCount int, run func(*simulation)) {
	clocktest.RunTest(t, func(t *testing.T) {
		s := &simulation{
			scheduler: newScheduler(sleepingSystem{}, slotCount, rolluptest.NewRuntime()), t: t, start: time.Now(),
		}
		defer s.close()
		run(s)
		s.calls.Wait()
	})
}

// expectProof starts a call, and checks that it ends at expectedTime.
func (s *simulation) expectProof(caller call, segment protocol.Uint64, expectedTime time.Duration) {
	joined, err := s.joinTask(Job{Segment: segment}, caller)
	require.NoError(s.t, err)
	s.calls.Go(func() {
		defer s.leaveTask(joined, caller)
		<-joined.finished
		assert.NoError(s.t, joined.err)
		assert.Equal(s.t, expectedTime, time.Since(s.start), "segment %d", segment)
	})
}

var (
	firstGuest  = call{caller: protocol.Address{1}, priority: priorityGuest}
	secondGuest = call{caller: protocol.Address{2}, priority: priorityGuest}
	ownCall     = call{priority: priorityOwn}
	noWaitCall  = call{priority: priorityOwn, noWait: true}
)

func TestGuestsNeverDelayOwnProvers(t *testing.T) {
	simulateScheduler(t, 2, func(s *simulation) {
		s.expectProof(firstGuest, 0, proofTime)
		s.expectProof(firstGuest, 1, 2*proofTime)
		s.expectProof(firstGuest, 2, 2*proofTime+time.Second)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 3, proofTime+time.Second)
	})
}

func TestGuestsTakeTurns(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		for segment, turn := range []int{1, 2, 4, 6, 7} {
			s.expectProof(firstGuest, protocol.Uint64(segment), time.Duration(turn)*proofTime)
		}
		s.expectProof(secondGuest, 10, 3*proofTime)
		s.expectProof(secondGuest, 11, 5*proofTime)
	})
}

func TestEqualJobsShareOneSlot(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		s.expectProof(firstGuest, 0, proofTime)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 0, proofTime)
		_, err := s.joinTask(Job{Segment: 1}, noWaitCall)
		require.ErrorIs(t, classifyError(err), ErrBusy)
		time.Sleep(2*proofTime - time.Second)
		s.expectProof(ownCall, 0, 2*proofTime)
	})
}

func TestAbandonedJobContinuesOnlyBrieflyInAnIdleSlot(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		abandonJob := func(segment protocol.Uint64) {
			abandoned, err := s.joinTask(Job{Segment: segment}, noWaitCall)
			require.NoError(t, err)
			s.leaveTask(abandoned, ownCall)
		}
		abandonJob(0)
		abandonJob(1)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 1, proofTime)
		s.calls.Wait()
		abandonJob(2)
		time.Sleep(2 * abandonTimeout)
		s.expectProof(ownCall, 2, 2*proofTime+2*abandonTimeout)
	})
}

func TestGuestCallsAreLimited(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		for range maxCallsPerGuest {
			s.expectProof(firstGuest, 0, proofTime)
		}
		_, err := s.joinTask(Job{}, firstGuest)
		require.ErrorIs(t, classifyError(err), ErrBusy)
		s.expectProof(secondGuest, 0, proofTime)
	})
}

func TestJobsWithASealPreemptThoseBeforeItAndThoseTheirBackups(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		s.expectProof(call{priority: priorityBackup}, 0, 3*proofTime+2*time.Second)
		time.Sleep(time.Second)
		s.expectProof(call{priority: priorityBeforeSeal}, 1, 2*proofTime+2*time.Second)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 2, proofTime+2*time.Second)
	})
}

// uncancellableSystem counts its concurrent proofs, each of which holds a witness in memory.
type uncancellableSystem struct {
	ProofSystem
	runningCount *atomic.Int32
}

func (u uncancellableSystem) Prove(context.Context, Assignment) (Transition, error) {
	u.runningCount.Add(1)
	defer u.runningCount.Add(-1)
	time.Sleep(proofTime)
	return Transition{}, nil
}

func TestCancelledJobsOfGuestsStayWithinTheSlots(t *testing.T) {
	simulateScheduler(t, 2, func(s *simulation) {
		var runningCount atomic.Int32
		s.system = uncancellableSystem{runningCount: &runningCount}
		for segment := range protocol.Uint64(50) {
			abandoned, err := s.joinTask(Job{Segment: segment}, firstGuest)
			require.NoError(t, err)
			synctest.Wait()
			s.leaveTask(abandoned, firstGuest)
		}
		require.EqualValues(t, 2, runningCount.Load())
		s.expectProof(ownCall, 50, proofTime)
	})
}

// steppingSystem reports work once per second of the simulated clock, so it can be paused.
type steppingSystem struct{ ProofSystem }

func (steppingSystem) Prove(ctx context.Context, assignment Assignment) (Transition, error) {
	for range proofTime / time.Second {
		assignment.ReportWork(StageProving, 1)
		time.Sleep(time.Second)
	}
	return Transition{}, ctx.Err()
}

func TestJobsBeforeTheSealPauseBesideAJobWithASealAndKeepTheirWork(t *testing.T) {
	simulateScheduler(t, 5, func(s *simulation) {
		s.system = steppingSystem{}
		const sealTime = 4500 * time.Millisecond
		const remainingWork = proofTime - 5*time.Second
		s.expectProof(call{priority: priorityBeforeSeal}, 0, sealTime+proofTime+remainingWork)
		s.expectProof(firstGuest, 4, proofTime)
		s.expectProof(call{priority: priorityBackup}, 1, sealTime+proofTime+remainingWork)
		s.expectProof(call{priority: priorityBackup}, 2, sealTime+time.Second+remainingWork)
		time.Sleep(sealTime)
		s.expectProof(ownCall, 3, sealTime+proofTime)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 2, sealTime+time.Second+remainingWork)
	})
}

// fetchingSystem stays in StageFetching for the whole proof.
type fetchingSystem struct{ sleepingSystem }

func (f fetchingSystem) Prove(ctx context.Context, _ Assignment) (Transition, error) {
	return f.sleepingSystem.Prove(ctx, Assignment{ReportWork: func(Stage, int) {}})
}

func TestOwnProverGetsAJobThatAGuestAbandonedDuringItsDownload(t *testing.T) {
	for _, own := range []call{noWaitCall, ownCall} {
		simulateScheduler(t, 1, func(s *simulation) {
			s.system = fetchingSystem{}
			abandoned, err := s.joinTask(Job{}, firstGuest)
			require.NoError(s.t, err)
			s.leaveTask(abandoned, firstGuest)
			s.expectProof(own, 0, proofTime)
		})
	}
}

func TestGuestDoesNotDelayAnotherGuestsJobByRequestingItFirst(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		for segment, turn := range []int{1, 2, 4, 5, 3} {
			s.expectProof(firstGuest, protocol.Uint64(segment), time.Duration(turn)*proofTime)
		}
		s.expectProof(secondGuest, 4, 3*proofTime)
	})
}

func TestGuestDoesNotReorderOwnJobs(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		s.expectProof(ownCall, 0, proofTime)
		s.expectProof(firstGuest, 2, 3*proofTime)
		s.expectProof(ownCall, 1, 2*proofTime)
		s.expectProof(ownCall, 2, 3*proofTime)
	})
}

func TestEachAttemptIsRecordedWithItsTimesAndOutcome(t *testing.T) {
	simulateScheduler(t, 1, func(s *simulation) {
		log := tasklog.New()
		s.recordTask = log.Add
		s.expectProof(firstGuest, 0, 2*proofTime+time.Second)
		time.Sleep(time.Second)
		s.expectProof(ownCall, 1, proofTime+time.Second)
		s.calls.Wait()
		records, _ := log.ListRecords(0)
		var summaries []string
		for _, record := range records {
			summaries = append(summaries, fmt.Sprint(record.Segment, " ", record.Outcome, " ",
				record.ReadyAt.Sub(s.start), record.StartedAt.Sub(s.start), record.EndedAt.Sub(s.start)))
		}
		require.Equal(t, []string{"0 cancelled 0s 0s 1s", "1 done 1s 1s 21s", "0 done 1s 21s 41s"}, summaries)
	})
}
