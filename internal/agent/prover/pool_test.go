package prover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func waitForHealthChecks() { time.Sleep(executor.InfoInterval + time.Millisecond) }

func TestPoolFillsEachExecutorUpToItsSlots(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		small := f.addExecutor(2)
		large := f.addExecutor(5)
		f.startPool(t)
		require.Equal(t, proofCost, f.proveSegments(t, f.getCapacity().SlotCount, f.pool))
		require.Equal(t, []int32{2, 5}, []int32{small.jobCount.Load(), large.jobCount.Load()})

		large.info.Store(nil)
		waitForHealthChecks()
		require.Equal(t, 2, f.getCapacity().SlotCount)
		require.NoError(t, f.checkReadiness())
		small.info.Store(nil)
		waitForHealthChecks()
		require.ErrorIs(t, f.checkReadiness(), executor.ErrUnavailable)
	})
}

func TestPoolAvoidsAnExecutorThatPassesHealthChecksButFailsJobs(t *testing.T) {
	var f *poolFixture
	faults := map[string]func(*protocol.Receipt){
		"wrong post-root":   func(r *protocol.Receipt) { r.PostRoot[0]++ },
		"wrong beneficiary": func(r *protocol.Receipt) { *r = f.foreignReceipt },
		"wrong signature":   func(r *protocol.Receipt) { r.Signature[9]++ },
	}
	for name, corrupt := range faults {
		clocktest.RunTest(t, func(t *testing.T) {
			f = newPoolFixture(t)
			faulty := f.addExecutor(2)
			faulty.corrupt = corrupt
			f.addExecutor(2)
			f.startPool(t)
			require.Equal(t, 2*proofCost, f.proveSegments(t, 1, f.pool), name)

			waitForHealthChecks()
			require.Empty(t, f.getErrors(), name)
			require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool), name)
			require.EqualValues(t, 1, faulty.jobCount.Load(), name)
		})
	}
}

func TestOnlyACorrectlySignedReceiptContradictsTheView(t *testing.T) {
	for _, isSigned := range []bool{true, false} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			added := f.addExecutor(1)
			if !isSigned {
				added.corrupt = func(r *protocol.Receipt) { r.Signature[9]++ }
			}
			isReported := false
			f.reportContradiction = func(epoch protocol.Uint64) { isReported = epoch == 1 }
			f.startPool(t)
			job := &schedule.Job{Epoch: 1, InputsRoot: f.receipts[0].InputsRoot, PreRoot: f.receipts[0].PreRoot}
			_, err := f.computeReceipt(t.Context(), f.newJob(job, nil))
			require.Error(t, err)
			require.Equal(t, isSigned, isReported)
		})
	}
}

func TestJobTimeoutBelowTheProofCostRestartsNothing(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.config.JobTimeout = config.Duration(time.Second)
		f.addExecutor(1)
		f.startPool(t)
		require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool))
	})
}

func TestStalledJobMovesToAnIdleExecutor(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.addExecutor(1).isStalled = true
		f.addExecutor(1)
		f.startPool(t)
		require.LessOrEqual(t, f.proveSegments(t, 1, f.pool), proofCost+stallTimeout+2*heartbeatInterval)
		require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool))
	})
}

func TestJobWithAnEndlessDownloadMovesToAnotherExecutor(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		faulty := f.addExecutor(1)
		faulty.isFetchEndless = true
		f.addExecutor(1)
		f.startPool(t)
		defer time.AfterFunc(time.Hour, func() { faulty.info.Store(nil) }).Stop()
		require.Less(t, f.proveSegments(t, 1, f.pool), time.Minute+proofCost+time.Second)
		require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool))
	})
}

func TestTwoProversShareEveryJob(t *testing.T) {
	for _, slotCounts := range [][]int{{20, 20, 20}, {32, 8, 24}} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			for _, slotCount := range slotCounts {
				f.addExecutor(slotCount)
			}
			f.startPool(t)
			require.Equal(t, proofCost, f.proveSegments(t, segmentCount, f.pool, f.startSecondPool(t)))
			require.Equal(t, segmentCount, f.countJobs())
		})
	}
}

func TestSilentExecutorCostsOneMoreProvingTime(t *testing.T) {
	for _, lossTime := range []time.Duration{proofCost / 2, proofCost - time.Millisecond} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			lost := f.addExecutor(20)
			f.addExecutor(20)
			f.addExecutor(20)
			f.startPool(t)
			second := f.startSecondPool(t)
			time.AfterFunc(lossTime, func() { lost.info.Store(nil) })
			require.LessOrEqual(t, f.proveSegments(t, segmentCount, f.pool, second), 2*proofCost+time.Second)
		})
	}
}

func TestPoolFollowsTheExecutorsInForce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.addExecutor(1)
		appointed := f.rules.Swap(&protocol.Rules{GovernanceCount: 1})
		f.startPool(t)
		require.ErrorIs(t, f.checkReadiness(), ErrUnknownExecutor)
		require.False(t, f.isReceiptUsable(&f.receipts[0]))

		f.rules.Store(appointed)
		waitForHealthChecks()
		require.NoError(t, f.checkReadiness())
		require.True(t, f.isReceiptUsable(&f.receipts[0]))
	})
}

func TestUnknownExecutorIsFatalOnlyAtStart(t *testing.T) {
	for _, change := range []func(*executor.Info){
		func(info *executor.Info) { info.Address[0]++ }, func(info *executor.Info) { info.GenesisHash[0]++ },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			starting := newPoolFixture(t)
			change(&starting.info)
			starting.addExecutor(1)
			require.ErrorIs(t, starting.run(t.Context()), ErrUnknownExecutor)

			running := newPoolFixture(t)
			replaced := running.addExecutor(1)
			running.startPool(t)
			change(&running.info)
			replaced.info.Store(&running.info)
			waitForHealthChecks()
			require.ErrorIs(t, running.checkReadiness(), ErrUnknownExecutor)
			require.Empty(t, running.exited)
		})
	}
}

func TestExecutorThatStartsLateInAnotherDeploymentDoesNotEndTheProver(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		late := f.addExecutor(1)
		late.info.Store(nil)
		f.startPool(t)
		f.info.GenesisHash[0]++
		late.info.Store(&f.info)
		waitForHealthChecks()
		require.ErrorIs(t, f.checkReadiness(), ErrUnknownExecutor)
		require.Empty(t, f.exited)
	})
}

func TestRestartedProverUsesTheOthersBesideOneMisconfiguredExecutor(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.addExecutor(1)
		f.info.GenesisHash[0]++
		f.addExecutor(1)
		f.startPool(t)
		require.Empty(t, f.exited)
		require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool))
	})
}

func TestSlowRollupNodeCostsNoSecondProof(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const fetchTime = 3 * stallTimeout
		f := newPoolFixture(t)
		for range 3 {
			f.addExecutor(1).fetchTime = fetchTime
		}
		f.startPool(t)
		duration := make(chan time.Duration)
		go func() { duration <- f.proveSegments(t, 1, f.pool) }()
		time.Sleep(fetchTime + stallTimeout)
		busySlotCount := 0
		for _, e := range f.executors {
			e.mutex.Lock()
			busySlotCount += len(e.tasks)
			e.mutex.Unlock()
		}
		require.Equal(t, fetchTime+proofCost, <-duration)
		require.Equal(t, 1, busySlotCount)
	})
}

func TestRestartedExecutorGetsAStalledJobAgain(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const restartTime = 10 * time.Second
		f := newPoolFixture(t)
		f.addExecutor(1).isStalled = true
		restarted := f.addExecutor(1)
		f.startPool(t)
		time.AfterFunc(restartTime/2, func() { restarted.info.Store(nil) })
		time.AfterFunc(restartTime, func() { restarted.info.Store(&f.info) })
		require.Less(t, f.proveSegments(t, 1, f.pool), restartTime+proofCost+time.Second)
	})
}

func TestStalledJobWaitsInTheQueueOfABusyExecutor(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.addExecutor(1).isStalled = true
		f.addExecutor(1).isNeverIdle = true
		f.startPool(t)
		require.Less(t, f.proveSegments(t, 1, f.pool), proofCost+2*stallTimeout)
	})
}

func TestJobWithEndlessProgressMovesToAnotherExecutor(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		faulty := f.addExecutor(1)
		faulty.isProofEndless = true
		faulty.info.Load().ProofCost = time.Hour
		f.addExecutor(1)
		f.startPool(t)
		require.Less(t, f.proveSegments(t, 1, f.pool), time.Minute+5*proofCost+time.Second)
		require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool))
	})
}
