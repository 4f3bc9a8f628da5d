package bridge

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

type fakePortalSource struct{ status *protocol.L1Status }

func (s fakePortalSource) GetL1Status(context.Context) (*protocol.L1Status, error) {
	return s.status, nil
}

func TestBridgePaysNothingOnceMostReplicasReportAPortal(t *testing.T) {
	withPortal := fakePortalSource{new(protocol.L1Status)}
	for expected, third := range map[protocol.Reason]fakePortalSource{"": {}, ReasonPaidOnL1: withPortal} {
		clocktest.RunTest(t, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.resolveEpoch(t)
			f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
			f.portalSources = []portalSource{withPortal, fakePortalSource{}, third}
			runFollower(t, f)
			advanceClock(3 * portalPollInterval)
			requireOutcome(t, f, newClaim(t, 1, 1), 0, expected)
		})
	}
}

func TestBridgeNeverPaysAListedReleaseOfAnotherPayer(t *testing.T) {
	for paidCount, settings := range []Config{{Portal: protocol.Address{1}}, {SuccessorEpoch: 2}, {}} {
		clocktest.RunTest(t, func(t *testing.T) {
			arbiter := newArbiter()
			for number := range uint64(2) {
				arbiter.resolveEpoch(t)
				arbiter.listRelease(newClaim(t, protocol.Uint64(number+1), number+1).toRelease())
			}
			s := openTestStore(t, vfs.NewMem())
			require.NoError(t, s.saveOtherPayers(settings))
			require.NoError(t, s.saveOtherPayers(Config{}))
			startFollower(t, arbiter, s)
			advanceClock(3 * pollInterval)
			requireBalance(t, s, uint64(paidCount)*withdrawalWei)
			require.ErrorContains(t, s.saveOtherPayers(Config{SuccessorEpoch: 1}), "up to epoch 2")
		})
	}
}

func TestBridgeOfPortalDeploymentIsReadyWithoutImport(t *testing.T) {
	for expected, settings := range map[error]Config{errRecordIncomplete: {}, nil: {Portal: protocol.Address{1}}} {
		clocktest.RunTest(t, func(t *testing.T) {
			arbiter := newArbiter()
			arbiter.applyChange(func(a *fakeArbiter) { a.control.Open = false })
			s := openTestStore(t, vfs.NewMem())
			require.NoError(t, s.saveOtherPayers(settings))
			f, _ := startFollower(t, arbiter, s)
			advanceClock(3 * pollInterval)
			require.ErrorIs(t, f.checkReadiness(), expected)
		})
	}
}
