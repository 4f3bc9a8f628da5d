package bridge

import (
	"testing"

	"github.com/stretchr/testify/require"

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
