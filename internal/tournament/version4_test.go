package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withVersion4(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.RuleVersion4 }

// Once a release has this digest, a change that needs other writes is a new rule version.
func TestVersion4WritesArePinned(t *testing.T) {
	t.Parallel()
	digest := hashRandomHistories(t, newVersion2Domain(t, withVersion4))
	require.Equal(t, "0x7574ef7abbbb3ddecce59a2b23fd4e6cebcf898a9af8657e5995735d398142bd", digest.Hex())
}
