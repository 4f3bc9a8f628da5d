package bridge

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestPayoutsExecuteOnceAcrossPowerLoss(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const itemCount = 2*pageSize + 1
		arbiter := newArbiter()
		arbiter.appendItems(itemCount)
		fs := vfs.NewCrashableMem()
		_, stop := startFollower(t, arbiter, openTestStore(t, fs))
		stop()

		s := reopenAfterPowerLoss(t, fs)
		requireBalance(t, s, 3*itemCount)
		arbiter.appendItems(1)
		arbiter.servedCount = 0
		for range 2 {
			_, stop = startFollower(t, arbiter, s)
			stop()
			requireBalance(t, s, 3*(itemCount+1))
		}
		require.EqualValues(t, itemCount+1, s.getHeader().Epoch)
		require.Less(t, arbiter.servedCount, 20, "a restart reads only the new items")
	})
}

type silentReplica struct{ replicaClient }

func (silentReplica) GetSummary(ctx context.Context) (protocol.Summary, error) {
	<-ctx.Done()
	return protocol.Summary{}, ctx.Err()
}

func (silentReplica) StreamRoots(ctx context.Context, _ protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(func(protocol.Root, error) bool) { <-ctx.Done() }
}

func TestRootsArriveFromAnyStreamOrWithoutOne(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		streaming, stop := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()), silentReplica{}, arbiter)
		polling, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()), silentReplica{})
		arbiter.resolveEpoch(t)
		advanceClock(time.Nanosecond)
		require.EqualValues(t, 1, streaming.store.getHeader().Epoch)
		stop()

		start := time.Now()
		root, err := (&rpcService{follower: polling}).WaitForRoot(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, arbiter.roots[0], root.Root)
		require.LessOrEqual(t, time.Since(start), pollInterval)
	})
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
		for _, ruleVersion := range []protocol.Uint64{protocol.RuleVersion1, protocol.RuleVersion2} {
			t.Run(fmt.Sprint(name, " ", ruleVersion), func(t *testing.T) {
				clocktest.RunTest(t, func(t *testing.T) {
					arbiter := newArbiter()
					arbiter.ruleVersion = ruleVersion
					arbiter.appendItems(3)
					f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
					require.NoError(t, f.checkReadiness())

					arbiter.applyChange(func(a *fakeArbiter) {
						a.appendItems(1)
						change(a)
					})
					advanceClock(pollInterval)
					require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
					requireBalance(t, f.store, 3*3)
				})
			})
		}
	}
}

func TestOldPayoutThatChangedUnderVersion1IsDetectedWhenTheVersionRises(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := &fakeArbiter{ruleVersion: protocol.RuleVersion1}
		arbiter.appendItems(3)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		arbiter.applyChange(func(a *fakeArbiter) {
			a.payouts[0].Amount = protocol.NewAmount(2)
			a.ruleVersion = protocol.RuleVersion3
		})
		advanceClock(pollInterval)
		require.ErrorContains(t, f.checkReadiness(), "payout 1 differs")
		require.Equal(t, ReasonHalted, protocol.GetReason(f.checkReadiness()))
	})
}

func TestChangedOldPayoutIsDetectedUnderVersion1(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := &fakeArbiter{ruleVersion: protocol.RuleVersion1}
		arbiter.appendItems(3)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		advanceClock(2 * pollInterval)
		arbiter.applyChange(func(a *fakeArbiter) { a.payouts[0].Amount = protocol.NewAmount(2) })
		advanceClock(comparisonInterval)
		require.ErrorContains(t, f.checkReadiness(), "payout 1 differs")
	})
}

func TestHaltPersistsUntilOperatorResumesWithAgreeingArbiter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.appendItems(2)
		fs := vfs.NewCrashableMem()
		f, stop := startFollower(t, arbiter, openTestStore(t, fs))
		stop()
		rolledBack := newArbiter()
		startFollower(t, rolledBack, f.store)

		s := reopenAfterPowerLoss(t, fs)
		require.ErrorIs(t, newTestFollower(rolledBack, s).clearHalt(t.Context()), ErrContradiction)
		arbiter.appendItems(1)
		f, stop = startFollower(t, arbiter, s)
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
	arbiter := newArbiter()
	arbiter.appendItems(2)
	arbiter.payouts[1].Number = 1
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	require.ErrorIs(t, f.custody.synchronizeLists(t.Context()), client.ErrInvalidResponse)
	requireBalance(t, f.store, 0)
}
