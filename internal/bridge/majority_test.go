package bridge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/protocol"
)

func TestDenialIsPermanentOnlyOnceAMajorityHasReportedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		honest.resolveEpoch(t)
		faulty.resolveEpoch(t)
		faulty.control.DeniedEpoch, honest.err = 1, client.ErrUnreachable
		f, stop := startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, protocol.ReasonRootDenied)
		stop()

		honest.err = nil
		f, _ = startFollower(t, honest, s, newPolledReplicas(honest, honest, faulty)...)
		requireOutcome(t, f, newClaim(t, 1, 1), 0, "")
		for _, epoch := range []protocol.Uint64{1, 0} {
			honest.applyChange(func(a *fakeArbiter) { a.control.DeniedEpoch = epoch })
			advanceClock(time.Second)
			requireOutcome(t, f, newClaim(t, 1, 2), 0, protocol.ReasonRootDenied)
		}
	})
}

func TestSummaryOfOneFaultyReplicaDoesNotStopTheBridge(t *testing.T) {
	for name, falsify := range map[string]func(*fakeArbiter){
		"denial":       func(a *fakeArbiter) { a.control.DeniedEpoch = 1 },
		"pause":        func(a *fakeArbiter) { a.control.Paused = true },
		"lost root":    func(a *fakeArbiter) { a.roots = nil },
		"changed root": func(a *fakeArbiter) { a.roots[0].Root[0]++ },
		"lost payout":  func(a *fakeArbiter) { a.payouts = nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
			honest.appendItems(1)
			faulty.appendItems(1)
			f, _ := startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
			faulty.applyChange(falsify)
			advanceClock(time.Second)
			require.NoError(t, f.checkReadiness(), name)
			require.NoError(t, f.checkControl(1), name)
		})
	}
}
