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
	require.Equal(t, "0xde09b139422042b5d954b903a212790d0e81b2b897eb4b4c8ee00b27a69e3305", digest.Hex())
}
