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
	require.Equal(t, "0x800c2f7b9ad4e379a00c9d1581b317511eff8b1dc7ea96ac3c87330cf6848fbf", digest.Hex())
}
