package l1

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexSetEqualsAListOfFlags(t *testing.T) {
	const indexCount = 24
	random := rand.New(rand.NewPCG(1, 2))
	var set indexSet
	var expected [indexCount]bool
	for range 2000 {
		changed := indexRange{random.Uint64N(indexCount + 1), random.Uint64N(indexCount + 1)}
		isAdded := random.IntN(2) == 0
		if isAdded {
			set = set.addRanges(changed)
		} else {
			set = set.removeRange(changed)
		}
		for index := changed.Start; index < changed.End; index++ {
			expected[index] = isAdded
		}

		var actual [indexCount]bool
		for position, r := range set {
			require.False(t, r.isEmpty())
			require.True(t, position == 0 || set[position-1].End < r.Start, "%v", set)
			for index := r.Start; index < r.End; index++ {
				actual[index] = true
			}
		}
		require.Equal(t, expected, actual)
	}
}
