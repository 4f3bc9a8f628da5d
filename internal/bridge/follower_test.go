package bridge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/protocol"
)

// startFollower runs a follower in the current synctest bubble until stop is called or the test ends.
func startFollower(t *testing.T, arbiter *fakeArbiter, s *store) (f *follower, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	f = newFollower(arbiter, s)
	var group errgroup.Group
	group.Go(func() error { return f.run(ctx, discardLogger) })
	stop = func() {
		cancel()
		require.NoError(t, group.Wait())
	}
	t.Cleanup(stop)
	synctest.Wait()
	return f, stop
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestPayoutsExecuteOnceAcrossPowerLoss(t *testing.T) {
	const itemCount = 2*pageSize + 1
	arbiter, fs := &fakeArbiter{}, vfs.NewCrashableMem()
	arbiter.appendItems(itemCount)
	require.NoError(t, newFollower(arbiter, openTestStore(t, fs)).synchronizeRecord(t.Context(), discardLogger, true))

	s := reopenAfterPowerLoss(t, fs)
	requireBalance(t, s, 3*itemCount)
	arbiter.appendItems(1)
	for range 2 {
		require.NoError(t, newFollower(arbiter, s).synchronizeRecord(t.Context(), discardLogger, true))
		requireBalance(t, s, 3*(itemCount+1))
	}
	require.EqualValues(t, itemCount+1, s.getTotals().Epoch)
}

func TestContradictionHaltsBeforeAnyNewPayout(t *testing.T) {
	for name, change := range map[string]func(*fakeArbiter){
		"changed root":          func(a *fakeArbiter) { a.roots[2].Root[31]++ },
		"changed ancestor":      func(a *fakeArbiter) { a.roots[2].ClaimID[0]++ },
		"removed root":          func(a *fakeArbiter) { a.roots = a.roots[:2] },
		"changed deposit":       func(a *fakeArbiter) { a.deposits[2].Account[0]++ },
		"removed deposit":       func(a *fakeArbiter) { a.deposits = a.deposits[:2] },
		"changed payout":        func(a *fakeArbiter) { a.payouts[2].Recipient[0]++ },
		"removed payout":        func(a *fakeArbiter) { a.payouts = a.payouts[:2] },
		"payout above deposits": func(a *fakeArbiter) { a.payouts[3].Amount = protocol.NewAmount(4*10 - 3*3 + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				arbiter, s := &fakeArbiter{}, openTestStore(t, vfs.NewMem())
				arbiter.appendItems(3)
				f, _ := startFollower(t, arbiter, s)
				require.NoError(t, f.checkReadiness())

				arbiter.applyChange(func(a *fakeArbiter) {
					a.appendItems(1)
					change(a)
				})
				advanceClock(pollInterval)
				require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
				requireBalance(t, s, 3*3)
			})
		})
	}
}

func TestOldPayoutIsComparedAfterOutageAndPeriodically(t *testing.T) {
	for _, hasOutage := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			arbiter := &fakeArbiter{}
			arbiter.appendItems(3)
			f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
			detectionDelay := completeCheckInterval
			if hasOutage {
				arbiter.applyChange(func(a *fakeArbiter) { a.err = client.ErrUnreachable })
				advanceClock(pollInterval)
				require.ErrorIs(t, f.checkReadiness(), client.ErrUnreachable)
				detectionDelay = pollInterval
			}
			arbiter.applyChange(func(a *fakeArbiter) { a.err, a.payouts[0].Amount = nil, protocol.NewAmount(2) })
			advanceClock(detectionDelay)
			require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
		})
	}
}

func TestHaltPersistsUntilOperatorResumesWithAgreeingArbiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arbiter, rolledBack, fs := &fakeArbiter{}, &fakeArbiter{}, vfs.NewCrashableMem()
		arbiter.appendItems(2)
		s := openTestStore(t, fs)
		require.NoError(t, newFollower(arbiter, s).synchronizeRecord(t.Context(), discardLogger, true))
		startFollower(t, rolledBack, s)

		s = reopenAfterPowerLoss(t, fs)
		require.ErrorIs(t, newFollower(rolledBack, s).clearHalt(t.Context()), ErrContradiction)
		arbiter.appendItems(1)
		f, stop := startFollower(t, arbiter, s)
		require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
		requireBalance(t, s, 2*3)
		stop()

		require.NoError(t, f.clearHalt(t.Context()))
		f, _ = startFollower(t, arbiter, s)
		require.NoError(t, f.checkReadiness())
		requireBalance(t, s, 3*3)
	})
}

func TestRepeatedPayoutNumberIsNotExecuted(t *testing.T) {
	arbiter, s := &fakeArbiter{}, openTestStore(t, vfs.NewMem())
	arbiter.appendItems(2)
	arbiter.payouts[1].Number = 1
	require.ErrorIs(t, newFollower(arbiter, s).synchronizeRecord(t.Context(), discardLogger, true), client.ErrInvalidResponse)
	requireBalance(t, s, 0)
}
