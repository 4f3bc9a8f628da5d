package bridge

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestRecordIdentifiesItsBridgeAndTheEndOfAFreeze(t *testing.T) {
	dataDir := t.TempDir()
	require.NoError(t, withStore(dataDir, protocol.Hash{1}, new(pebble.Options), func(s *store) error {
		f := newTestFollower(newArbiter(), s)
		require.NoError(t, f.synchronizeControl(t.Context()))
		require.Zero(t, s.getHeader().Signer, "the record has not caught up")
		require.NoError(t, f.synchronizeReleases(t.Context()))
		require.Equal(t, bridgeSigner.Address(), s.getHeader().Signer)
		require.NoError(t, f.saveRestoreInputs(protocol.Summary{NowMs: 10, FrozenUntilMs: 10}))
		return f.saveRestoreInputs(protocol.Summary{NowMs: 20, FrozenUntilMs: 30})
	}))
	record, err := ReadRecord(dataDir, protocol.Hash{1})
	require.NoError(t, err)
	require.Equal(t, bridgeSigner.Address(), record.Signer)
	require.EqualValues(t, 10, record.EndedFreezeMs)
}

func TestBridgeIgnoresAReplacedCluster(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const restoredVersion = 1 << 50
		arbiter, unreachable := newCluster(protocol.RuleVersion5)
		arbiter.appendItems(1)
		arbiter.control.Version, unreachable.err = restoredVersion, client.ErrUnreachable
		s := openTestStore(t, vfs.NewMem())
		f, _ := startFollower(t, arbiter, s, newPolledReplicas(arbiter, unreachable, unreachable)...)
		arbiter.applyChange(func(a *fakeArbiter) {
			a.control.Version = 0
			a.listPayout(5)
		})
		advanceClock(time.Minute)
		requireBalance(t, s, 3)
		require.ErrorContains(t, f.checkReadiness(), "a restore has replaced")

		arbiter.applyChange(func(a *fakeArbiter) { a.control.Version = restoredVersion })
		advanceClock(time.Minute)
		requireBalance(t, s, 8)
	})
}

func TestRecordIsPartialFromItsFirstSummaryUntilItHasEveryRelease(t *testing.T) {
	dataDir := t.TempDir()
	isPartialAfter := func(step func(*follower) error) bool {
		require.NoError(t, withStore(dataDir, protocol.Hash{}, new(pebble.Options), func(s *store) error {
			return step(newTestFollower(newArbiter(), s))
		}))
		record, err := ReadRecord(dataDir, protocol.Hash{})
		require.NoError(t, err)
		return record.IsPartial
	}
	require.True(t, isPartialAfter(func(f *follower) error { return f.saveControl(protocol.BridgeState{Open: true}) }))
	require.False(t, isPartialAfter(func(f *follower) error { return f.copyReleases(t.Context()) }))
}

func TestOnlyAMajorityOfReplicasOverrulesTheRecordedVersion(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		first, second, third := newArbiter(), newArbiter(), newArbiter()
		for _, replica := range []*fakeArbiter{first, second, third} {
			replica.control.Version = 1 << 50
		}
		s := openTestStore(t, vfs.NewMem())
		f := newTestFollower(first, s, first, second, third)
		require.NoError(t, f.synchronizeControl(t.Context()))
		first.control.Version = 1
		require.ErrorContains(t, f.synchronizeControl(t.Context()), "a restore has replaced")
		second.control.Version = 1
		require.NoError(t, f.synchronizeControl(t.Context()))
		require.EqualValues(t, 1, s.getHeader().Control.Version)
	})
}
