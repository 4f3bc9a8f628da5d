package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/raftlog"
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
	const maxWriteCount = 3 * raftlog.SegmentSize / writeWeight
	for name, test := range map[string]struct {
		stateSegmentCount         int
		writeCount, expectedIndex uint64
	}{
		"at the limits":   {48, maxWriteCount, lastIndex - 3},
		"too much log":    {47, 0, lastIndex},
		"too many writes": {48, 2 * maxWriteCount, lastIndex},
	} {
		m := maintainer{
			Store: f.store, retention: DefaultRetention, segmentLimit: maxRetainedSegments,
			keptSegmentCount: test.stateSegmentCount, writeCount: 10 * maxWriteCount,
		}
		m.limitForAbsentVoter(lastIndex)
		m.writeCount += test.writeCount
		require.Equal(t, test.expectedIndex, m.limitForAbsentVoter(lastIndex), name)
	}
}
