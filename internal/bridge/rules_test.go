package bridge

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func newRules(version protocol.Uint64, actionCount int, serials ...protocol.Hash) recordedRules {
	return recordedRules{
		Rules:      protocol.Rules{ConfigVersion: version, RevokedCertificates: serials},
		Governance: make([]protocol.GovernanceRecord, actionCount),
	}
}

func TestLowerConfigVersionOnlyAddsToTheRecordedRules(t *testing.T) {
	const restoredVersion = 1 << 50
	first, second := protocol.Hash{1}, protocol.Hash{2}
	for _, test := range []struct{ received, expected recordedRules }{
		{newRules(5, 2), newRules(5, 2, first)},
		{newRules(5, 1, first, second), newRules(restoredVersion, 1, first, second)},
		{newRules(5, 1, first), newRules(restoredVersion, 1, first)},
		{newRules(5, 0, second), newRules(restoredVersion, 1, first, second)},
	} {
		recorded := newRules(restoredVersion, 1, first)
		recorded.mergeRules(test.received)
		require.Equal(t, test.expected, recorded)
	}
}

func TestActionOfAnAbandonedRestoreHidesNoLaterAction(t *testing.T) {
	received := newRules(5, 1)
	received.Governance[0].Signatures = []protocol.Signature{{1}}
	abandoned, rolledBack := newRules(1<<50, 2), newRules(7, 2)
	abandoned.mergeRules(received)
	require.Equal(t, received.Governance, abandoned.Governance)
	rolledBack.mergeRules(received)
	require.Len(t, rolledBack.Governance, 2)
}

func TestRecordKeepsOnlyRevocationsThatNoMajorityContradicts(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		honest, faulty, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		revoked, forged := protocol.Hash{1}, protocol.Hash{2}
		honest.revoked, faulty.revoked = []protocol.Hash{revoked}, []protocol.Hash{revoked, forged}
		requireSerials := func(expected ...protocol.Hash) {
			advanceClock(10 * time.Second)
			recorded, err := readValue[recordedRules](s, tableRules.makeKey())
			require.NoError(t, err)
			require.Equal(t, expected, recorded.RevokedCertificates)
		}
		honest.err = client.ErrUnreachable
		_, stop := startFollower(t, faulty, s, newPolledReplicas(honest, honest, faulty)...)
		requireSerials(revoked, forged)
		honest.applyChange(func(a *fakeArbiter) { a.err = nil })
		requireSerials(revoked)
		stop()

		honest.revoked = nil // A rollback has lost the confirmed revocation.
		startFollower(t, honest, s, newPolledReplicas(honest, honest, honest)...)
		requireSerials(revoked)
	})
}
