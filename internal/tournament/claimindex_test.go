package tournament

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestClaimIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	index, expected := newClaimIndex(), map[protocol.Hash]*claim{}
	for range 100_000 {
		c := &claim{claimFields: claimFields{id: toHash(fmt.Sprint(random.IntN(8000)))}}
		require.Same(t, expected[c.id], index.getClaim(c.id))
		require.False(t, index.deleteClaim(c))
		if existing := expected[c.id]; existing != nil && random.IntN(2) == 0 {
			require.True(t, index.deleteClaim(existing))
			delete(expected, c.id)
		} else {
			index.setClaim(c)
			expected[c.id] = c
		}
	}
	for _, c := range expected {
		require.True(t, index.deleteClaim(c))
	}
	require.Zero(t, index.shards)
}
