package bridge

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// denyingArbiter applies denials.
type denyingArbiter struct{ *fakeArbiter }

func (a denyingArbiter) ControlBridge(
	_ context.Context, _ protocol.DigestSigner, control protocol.BridgeControl,
) error {
	if control.Action == protocol.BridgeDeny {
		a.control.DeniedEpoch = control.Epoch
	}
	return nil
}

func TestImportAfterARestoreRepeatsADenialAndReportsALostPayout(t *testing.T) {
	arbiter := newArbiter()
	arbiter.appendItems(2)
	record := &protocol.BridgeRecord{Payouts: slices.Clone(arbiter.payouts)}
	record.Bridge.DeniedEpoch = 2
	sender := submitter{arbiter: denyingArbiter{arbiter}}
	require.NoError(t, sender.reconcileRecord(t.Context(), record))
	require.EqualValues(t, 2, arbiter.control.DeniedEpoch)
	arbiter.payouts = arbiter.payouts[:1]
	require.ErrorContains(t, sender.reconcileRecord(t.Context(), record), "lacks payout 2")
	arbiter.listPayout(4)
	require.ErrorContains(t, sender.reconcileRecord(t.Context(), record), "lacks payout 2")
}

func TestImportRefusesADeploymentThatItsRestoreHasPaused(t *testing.T) {
	arbiter := newArbiter()
	arbiter.control = protocol.BridgeState{Open: true, DeniedEpoch: 1, Paused: true, Note: "0 of 1 bridges"}
	err := NewDeploymentSource(arbiter, config.Network{})(t.Context(), newTestDomain(), nil)
	require.ErrorContains(t, err, "0 of 1 bridges")
}

func TestRecordKeepsTheReleasesThatARolledBackArbiterLacks(t *testing.T) {
	dataDir, genesisHash := t.TempDir(), protocol.Hash{1}
	arbiter := newArbiter()
	arbiter.resolveEpoch(t)
	arbiter.listRelease(newClaim(t, 1, 1).toRelease())
	expected := arbiter.releases[0].Release
	require.NoError(t, withStore(dataDir, genesisHash, &pebble.Options{}, func(s *store) error {
		f := newTestFollower(arbiter, s)
		for _, step := range []func(context.Context) error{f.synchronizeControl, f.fetchRoots, f.copyReleases} {
			require.NoError(t, step(t.Context()))
		}
		arbiter.releases = nil
		require.ErrorIs(t, f.copyReleases(t.Context()), errReleasesDiffer)
		return nil
	}))
	record, err := ReadRecord(dataDir, genesisHash)
	require.NoError(t, err)
	require.Equal(t, []protocol.Release{expected}, record.UnlistedReleases)
}

func TestListedProofHasNoPaddingOfTheClaim(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		f, stop := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		claim := newClaim(t, 1, 1)
		expected := slices.Clone(claim.WithdrawalProof)
		claim.WithdrawalProof = append(claim.WithdrawalProof, []byte{})
		requireOutcome(t, f, claim, 0, "")
		stop()
		require.Equal(t, expected, arbiter.releases[0].Proof.WithdrawalProof)
	})
}

func TestImportOfADeniedReleaseAdvisesASecondRestore(t *testing.T) {
	arbiter := newArbiter()
	arbiter.control.DeniedEpoch = 1
	source := func(_ context.Context, _ *protocol.Domain, visit func([]Release) error) error {
		return visit([]Release{{Release: newClaim(t, 1, 1).toRelease()}})
	}
	sender := submitter{domain: newTestDomain(), arbiter: arbiter, signer: bridgeSigner}
	_, err := sender.importReleases(t.Context(), source)
	require.ErrorContains(t, err, "restore it with this bridge's record")
}
