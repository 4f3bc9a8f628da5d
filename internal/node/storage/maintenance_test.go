package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogIsKeptForAPeerOnlyUpToTheSegmentLimit(t *testing.T) {
	for name, retainLog := range map[string]func(*Store){
		"export":       func(s *Store) { s.countExport(1) },
		"needed index": func(s *Store) { s.RetainEntriesAfter(1) },
	} {
		f := newFixture(t)
		for range 3 {
			f.closeStore()
			f.openStore() // The next entry goes to another segment.
			f.commit([]byte("entry"), func(*State) {})
		}
		retainLog(f.store)
		for _, segmentLimit := range []uint64{3, 2} {
			m := maintainer{Store: f.store, retention: Retention{PassCount: 1}, segmentLimit: segmentLimit}
			for range 2 {
				require.NoError(t, Catch(func() { m.runPass(t.Context()) }))
			}
			firstIndex, _ := f.store.Log.FirstIndex()
			require.Equal(t, segmentLimit == 2, firstIndex > 2, "%s, limit %d", name, segmentLimit)
		}
	}
}

func TestLogIsKeptForAnAbsentVoterInProportionToTheState(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.closeStore()
		f.openStore() // The next entry goes to another segment.
		f.commit([]byte("entry"), func(*State) {})
	}
	lastIndex, _ := f.store.Log.LastIndex()
	f.store.RetainEntriesForAbsentVoter(lastIndex - 3)
	for _, stateSegmentCount := range []int{48, 47} {
		m := maintainer{
			Store: f.store, retention: Retention{PassCount: 1, AbsentVoterFraction: 1.0 / 16},
			segmentLimit: maxRetainedSegments, flushedIndex: lastIndex, keptSegmentCount: stateSegmentCount,
		}
		for range 2 {
			require.NoError(t, Catch(m.compactLog))
		}
		firstIndex, _ := f.store.Log.FirstIndex()
		require.Equal(t, stateSegmentCount == 48, firstIndex == lastIndex-2, stateSegmentCount)
	}
}
