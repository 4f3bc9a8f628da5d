package bridge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestLowerConfigVersionReplacesTheRecordedRulesOnlyIfItAddsToThem(t *testing.T) {
	newRules := func(version protocol.Uint64, actionCount, certificateCount int) *recordedRules {
		serials := make([]protocol.Hash, certificateCount)
		return &recordedRules{
			Rules:      protocol.Rules{ConfigVersion: version, RevokedCertificates: serials},
			Governance: make([]protocol.GovernanceRecord, actionCount),
		}
	}
	abandoned := newRules(1<<50, 1, 1)
	require.True(t, newRules(5, 2, 1).supersedes(abandoned))
	require.True(t, newRules(5, 1, 2).supersedes(abandoned))
	require.False(t, newRules(5, 1, 1).supersedes(abandoned))
	require.False(t, newRules(5, 0, 3).supersedes(abandoned))
}
