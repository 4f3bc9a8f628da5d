package bridge

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestStartingBridgeDeniesNoPaymentWhileAnOutageWithholdsItsRoot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.appendItems(2)
		arbiter.uncertifiedCount = 1
		release := newClaim(t, 2, 1).toRelease()
		arbiter.listRelease(release)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		advanceClock(pollInterval)
		arbiter.applyChange(func(a *fakeArbiter) { a.err = protocol.Errorf(protocol.ReasonNoQuorum, "no leader") })
		advanceClock(time.Minute)
		methods := &rpcService{follower: f}
		_, err := methods.GetRelease(t.Context(), release.WithdrawalHash)
		require.ErrorContains(t, err, "has not read")

		// The arbiter answers again, and still has no certificate.
		arbiter.applyChange(func(a *fakeArbiter) { a.err = nil })
		advanceClock(time.Minute)
		found, err := methods.GetRelease(t.Context(), release.WithdrawalHash)
		require.NoError(t, err)
		require.Nil(t, found)
		status := methods.GetStatus()
		require.Contains(t, status.NotReadyCause, "root of epoch 2")
		require.True(t, status.LacksLaterRoot)
	})
}
