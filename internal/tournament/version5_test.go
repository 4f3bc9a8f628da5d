package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withVersion5(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.RuleVersion5 }

func TestVersion4RisesToVersion5(t *testing.T) {
	h := newVersion2Harness(t, withVersion4)
	require.False(t, h.hasVersion5())
	h.requireAccepted(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion5}))
	require.True(t, h.hasVersion5())
}

// Once a release has this digest, a change that needs other writes is a new rule version.
func TestVersion5WritesArePinned(t *testing.T) {
	t.Parallel()
	digest := hashRandomHistories(t, newVersion2Domain(t, withVersion5))
	require.Equal(t, "0x8d55eef90fbfc4b4c529209a0d0c514f6c31862058894453919845ff416d52ef", digest.Hex())
}
