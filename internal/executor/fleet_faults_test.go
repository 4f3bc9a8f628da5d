package executor

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

var threeHosts = []int{7, 7, 7}

// splitTime is what one proof takes on threeHosts.
const splitTime = 3100 * time.Millisecond

func (s *simulation) countConfirmations() int {
	return s.countTasks(tasklog.KindConfirm, tasklog.OutcomeDone)
}

func TestOneProofUsesTheSlotsOfAllExecutors(t *testing.T) {
	simulateExecutors(t, threeHosts, func(s *simulation) {
		require.Equal(t, 21, s.countSlots())
		require.Less(t, s.prove(ownCall, 0), splitTime)
		leafCount := s.countTasks(tasklog.KindLeaf, tasklog.OutcomeDone)
		require.GreaterOrEqual(t, leafCount, 20)
		require.Equal(t, leafCount-1, s.countTasks(tasklog.KindJoin, tasklog.OutcomeDone))
		require.Zero(t, s.countConfirmations())
	})
}

func TestFaultyPeerCostsSecondsAndNoWrongRoot(t *testing.T) {
	for name, test := range map[string]struct {
		inject  func(*simulatedExecutor)
		maxTime time.Duration
	}{
		"wrong results":   {func(e *simulatedExecutor) { e.system.fork = 1 }, 4500 * time.Millisecond},
		"50 times slower": {func(e *simulatedExecutor) { e.system.slowdown = 50 }, 8 * time.Second},
		"no data": {func(e *simulatedExecutor) {
			e.system.intercept = func(context.Context, worker.Assignment) error {
				return status.Error(codes.NotFound, "")
			}
		}, 4500 * time.Millisecond},
		"hung tasks": {func(e *simulatedExecutor) {
			e.system.intercept = func(ctx context.Context, _ worker.Assignment) error {
				<-ctx.Done()
				return ctx.Err()
			}
		}, 5 * time.Second},
		"silent": {func(e *simulatedExecutor) {
			time.AfterFunc(time.Second, func() { e.isMuted.Store(true) })
		}, 5 * time.Second},
		"killed": {func(e *simulatedExecutor) { time.AfterFunc(time.Second, e.kill) }, 4 * time.Second},
	} {
		for index := 1; index < len(threeHosts); index++ {
			simulateExecutors(t, threeHosts, func(s *simulation) {
				test.inject(s.executors[index])
				require.Less(t, s.prove(ownCall, 0), test.maxTime, name)
				require.Zero(t, s.countConfirmations(), name)
			})
		}
	}
}

func TestLyingPeerGetsNoTaskOfTheNextJob(t *testing.T) {
	simulateExecutors(t, threeHosts, func(s *simulation) {
		liar := s.executors[1]
		liar.system.fork = 1
		s.prove(ownCall, 0)
		synctest.Wait()
		before, _ := liar.records.ListRecords(0)
		s.prove(ownCall, 1)
		after, _ := liar.records.ListRecords(0)
		require.Len(t, after, len(before))
	})
}

func TestOwnExecutionConfirmsAProofUnlessThreeRollupNodesCan(t *testing.T) {
	for name, test := range map[string]struct {
		nodes    simulatedNodes
		call     call
		peerFork byte
	}{
		"fewer than three nodes":         {nodes: simulatedNodes{areFew: true}},
		"no majority":                    {nodes: simulatedNodes{err: errors.New("no majority")}},
		"nodes with another seal":        {nodes: simulatedNodes{err: errContradicted}},
		"wrong majority":                 {nodes: simulatedNodes{fork: 1}},
		"one wrong node and lying peers": {nodes: simulatedNodes{fork: 1, areFew: true}, peerFork: 1},
		"check, wrong majority and peers": {
			nodes: simulatedNodes{fork: 1}, call: call{distrustsNodes: true}, peerFork: 1,
		},
	} {
		simulateExecutors(t, threeHosts, func(s *simulation) {
			s.nodes = test.nodes
			s.executors[1].system.fork, s.executors[2].system.fork = test.peerFork, test.peerFork
			require.Less(t, s.prove(test.call, 0), proofTime/2, name)
			require.Equal(t, 1, s.countConfirmations(), name)
		})
	}
}

func TestAnotherExecutorContinuesTheJobOfALostOne(t *testing.T) {
	for lossTime := 100 * time.Millisecond; lossTime < splitTime; lossTime += 400 * time.Millisecond {
		simulateExecutors(t, threeHosts, func(s *simulation) {
			s.openCall(ownCall, newSimulatedJob(0))
			time.Sleep(lossTime)
			s.kill()
			s.simulatedExecutor = s.executors[1]
			require.Less(t, s.prove(ownCall, 0), 4*time.Second, lossTime)
		})
	}
}

func TestResultsFromBeforeTheSealOutlastTheirExecutor(t *testing.T) {
	simulateExecutors(t, threeHosts, func(s *simulation) {
		beforeSeal := s.openCall(call{class: fleet.ClassBeforeSeal}, newSimulatedJob(0).RemoveSeal())
		finishTime := s.waitForProof(s.queue, beforeSeal)
		synctest.Wait()
		s.kill()
		s.simulatedExecutor = s.executors[2]
		require.Equal(t, finishTime, s.prove(ownCall, 0))
	})
}

func TestTwoPlannersAtOnceFinishEveryJob(t *testing.T) {
	simulateExecutors(t, threeHosts, func(s *simulation) {
		const jobCount = 30
		for segment := range protocol.Uint64(jobCount) {
			// Each executor gets two thirds of the jobs.
			for _, e := range []*simulatedExecutor{s.executors[segment%3], s.executors[(segment+1)%3]} {
				c := new(ownCall)
				require.NoError(t, e.joinJob(newSimulatedJob(segment), c))
				s.calls.Go(func() { s.waitForProof(e.queue, c) })
			}
		}
		s.calls.Wait()
		require.Less(t, time.Since(s.start), 3*proofTime)
	})
}

func TestStolenExecutorCannotKeepAnotherFromItsOwnSlots(t *testing.T) {
	simulateExecutors(t, threeHosts, func(s *simulation) {
		attacker := s.executors[1]
		for segment := range protocol.Uint64(1000) {
			junk := Job{Epoch: 1, Segment: segment, Beneficiary: protocol.Address{9}}
			require.NoError(t, attacker.joinJob(junk, new(ownCall)))
		}
		time.Sleep(time.Second)
		job := Job{Epoch: 2, InputsRoot: protocol.Hash{1}}
		require.LessOrEqual(t, s.waitForProof(s.queue, s.openCall(ownCall, job)), time.Second+proofTime*14/10)
	})
}

func TestFailuresThatNoWorkerCausedDoNotSlowTheNextJob(t *testing.T) {
	for name, failingCall := range map[string]call{"a guest's jobs": firstGuest, "an outage": ownCall} {
		simulateExecutors(t, threeHosts, func(s *simulation) {
			for _, e := range s.executors {
				e.system.intercept = func(_ context.Context, a worker.Assignment) error {
					if a.Job.Segment > 0 {
						return status.Error(codes.NotFound, "")
					}
					return nil
				}
			}
			for range 100 {
				c := s.openCall(failingCall, newSimulatedJob(1))
				<-c.entry.finished
				s.leaveJob(c)
				time.Sleep(time.Second)
			}
			s.start = time.Now()
			require.Less(t, s.prove(ownCall, 0), splitTime, name)
		})
	}
}

// Provers that find no planner for all slots count only each executor's own.
func TestCallThatCannotWaitNeedsOneOfTheExecutorsOwnSlots(t *testing.T) {
	simulateExecutors(t, []int{1, 7}, func(s *simulation) {
		s.openCall(noWaitCall, newSimulatedJob(0))
		require.ErrorIs(t, classifyError(s.joinJob(newSimulatedJob(1), new(noWaitCall))), ErrBusy)
	})
}

// Two provers use different planners while one of them avoids the first.
func TestOptionalJobTakesNoSlotFromAnotherPlannersRequiredOne(t *testing.T) {
	simulateExecutors(t, []int{1, 1}, func(s *simulation) {
		s.expectProof(ownCall, 0, proofTime)
		s.expectProof(ownCall, 1, proofTime)
		time.Sleep(proofTime / 2)
		require.NoError(t, s.executors[1].joinJob(newSimulatedJob(2), &call{class: fleet.ClassOptional}))
	})
}
