package bridge

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestBridgeHaltsIfOnlyTheIDOfARecordedDepositChanges(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.listDeposit(signDeposit(custodian, 1, 10))
		f, stop := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		arbiter.applyChange(func(a *fakeArbiter) {
			a.deposits = nil
			a.listDeposit(signDeposit(custodian, 2, 10))
			a.listDeposit(signDeposit(custodian, 1, 10))
			a.listPayout(20)
		})
		advanceClock(3 * pollInterval)
		require.Contains(t, f.store.getHeader().HaltCause, "deposit 1 differs")
		stop()
		require.ErrorIs(t, newTestFollower(arbiter, f.store).clearHalt(t.Context()), ErrContradiction)
	})
}
