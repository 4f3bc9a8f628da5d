package bridge

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

const testHold = 10 * time.Second

func newHoldingFollower(t *testing.T, arbiter *fakeArbiter) *follower {
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	f.hold = testHold
	return f
}

func requireHeldBalance(t *testing.T, f *follower) {
	t.Helper()
	requireBalance(t, f.store, 0)
	_, err := (&rpcService{follower: f}).GetBalance(t.Context(), recipient)
	require.ErrorContains(t, err, "delays a listed payment")
	_, err = (&rpcService{follower: f}).GetBalance(t.Context(), protocol.Address{1})
	require.NoError(t, err)
}

func TestListedReleaseWaitsForTheHoldAndThePause(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter, claim := newArbiter(), newClaim(t, 1, 1)
		arbiter.resolveEpoch(t)
		arbiter.listRelease(claim.toRelease())
		f := newHoldingFollower(t, arbiter)
		runFollower(t, f)
		advanceClock(testHold - time.Second)
		requireHeldBalance(t, f)
		_, err := (&rpcService{follower: f}).GetRelease(t.Context(), claim.Withdrawal.Hash())
		require.ErrorContains(t, err, "delays a listed payment")
		var refusal rpcError
		require.ErrorAs(t, err, &refusal)
		data, err := json.Marshal(refusal.ErrorData())
		require.NoError(t, err)
		require.JSONEq(t, `{"reason": "recovering", "held": true, "epoch": "0x1"}`, string(data))
		requireOutcome(t, f, claim, testHold, ReasonAlreadyReleased)
		requirePayments := func(expected ...*protocol.Uint64) {
			hashes := []protocol.Hash{{1}, claim.Withdrawal.Hash()}
			numbers, err := (&rpcService{follower: f}).GetPayments(t.Context(), hashes)
			require.NoError(t, err)
			require.Equal(t, expected, numbers)
		}
		requirePayments(nil, nil)
		advanceClock(2 * time.Second)
		requireBalance(t, f.store, withdrawalWei)
		requirePayments(nil, new(protocol.Uint64(1)))

		arbiter.applyChange(func(a *fakeArbiter) {
			a.control.Paused = true
			a.listRelease(newClaim(t, 1, 2).toRelease())
		})
		advanceClock(testHold)
		requireBalance(t, f.store, withdrawalWei)
		arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
		advanceClock(time.Second)
		requireBalance(t, f.store, 2*withdrawalWei)
		require.Zero(t, f.store.getHeader().HeldCount)
	})
}

func TestDenialStopsAHeldReleaseUnlessAnotherBridgeHasPaidIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		arbiter.listRelease(newClaim(t, 1, 1).toRelease())
		first := newHoldingFollower(t, arbiter)
		runFollower(t, first)
		advanceClock(2 * testHold)
		arbiter.resolveEpoch(t)
		arbiter.applyChange(func(a *fakeArbiter) {
			a.listRelease(newClaim(t, 2, 2).toRelease())
			a.control.DeniedEpoch = 1
		})
		second := newHoldingFollower(t, arbiter)
		addPeer(second, first)
		runFollower(t, second)
		advanceClock(2 * testHold)
		requireBalance(t, first.store, withdrawalWei)
		requireBalance(t, second.store, withdrawalWei)

		payers := previousPayers{releaseCount: 2, bridges: []*Status{nil, {Totals: first.store.getHeader().Totals}}}
		require.ErrorContains(t, payers.checkNothingHeld(), "has not credited 1 listed releases")
		payers.bridges[0] = &Status{Totals: Totals{ReleaseCount: 2}}
		require.NoError(t, payers.checkNothingHeld())
	})
}

func TestEmptyBridgeCreditsOnlyTheTrustedReleasesOfADeniedRoot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter, paid := newArbiter(), newClaim(t, 1, 1).toRelease()
		arbiter.resolveEpoch(t)
		arbiter.listRelease(paid)
		arbiter.listRelease(newClaim(t, 1, 2).toRelease())
		arbiter.control.DeniedEpoch = 1
		f := newHoldingFollower(t, arbiter)
		f.trusted.Releases = []protocol.Release{paid, paid}
		runFollower(t, f)
		advanceClock(2 * testHold)
		requireBalance(t, f.store, withdrawalWei)
		require.EqualValues(t, 1, f.store.getHeader().HeldCount)
	})
}

func TestRepairedRecordCreditsAPaidReleaseAfterADenial(t *testing.T) {
	dataDir := createDamagedRecord(t, "MANIFEST-*", Totals{ClearedEpoch: 1})
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		for epoch := protocol.Uint64(1); epoch <= 2; epoch++ {
			arbiter.resolveEpoch(t)
			arbiter.listRelease(newClaim(t, epoch, uint64(epoch)).toRelease())
		}
		arbiter.control.DeniedEpoch = 1
		f := newHoldingFollower(t, arbiter)
		require.NoError(t, f.store.prepareForWrites(loadWatermarkFile(vfs.Default, dataDir)))
		runFollower(t, f)
		advanceClock(2 * testHold)
		requireBalance(t, f.store, withdrawalWei)
	})
}

func TestPauseButNoDenialDelaysPayouts(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.appendItems(1)
		arbiter.control.Paused, arbiter.control.DeniedEpoch = true, 1
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		advanceClock(time.Second)
		requireHeldBalance(t, f)
		arbiter.applyChange(func(a *fakeArbiter) { a.control.Paused = false })
		advanceClock(time.Second)
		requireBalance(t, f.store, 3)
	})
}
