package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkerWithoutBirthTimesUsesInodeGenerations(t *testing.T) {
	newMarker := func(changeTimeNs int64, generation, contentGeneration uint64) Marker {
		return Marker{ChangeTimeNs: changeTimeNs, Generation: generation, ContentGeneration: contentGeneration}
	}
	for name, test := range map[string]struct {
		recorded, found Marker
		isMatch         bool
	}{
		"chown":                     {newMarker(1, 7, 8), newMarker(2, 7, 8), true},
		"copy with the same inode":  {newMarker(1, 7, 8), newMarker(2, 9, 8), false},
		"copy of hard links":        {newMarker(1, 7, 8), newMarker(2, 7, 9), false},
		"earlier version":           {newMarker(1, 0, 0), newMarker(1, 7, 8), true},
		"copy of earlier version":   {newMarker(1, 0, 0), newMarker(2, 7, 8), false},
		"chown without generations": {newMarker(1, 0, 0), newMarker(2, 0, 0), false},
	} {
		require.Equal(t, test.isMatch, test.recorded.matches(test.found), name)
	}
}
