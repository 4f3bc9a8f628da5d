package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnevenAttackKeepsItsTotal(t *testing.T) {
	counts := (&Scenario{Identities: 25, AttackedEpochs: 200, IsUneven: true}).listIdentityCounts()
	total := 0
	for _, count := range counts {
		total += count
	}
	require.Equal(t, 5000, total)
	require.Greater(t, slices.Max(counts), 100*slices.Min(counts))
}
