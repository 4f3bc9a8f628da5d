package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/statefile"
)

func reopenLog(t require.TestingT, fs vfs.FS) *Log {
	log, err := Open(fs, "/log")
	require.NoError(t, err)
	require.NoError(t, log.startAppending())
	return log
}

func newMemoryLog(t require.TestingT) (*vfs.MemFS, *Log) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, Create(fs, "/log", 0, 0, HardState{Term: 1}))
	require.NoError(t, statefile.SyncDirectory(fs, "/"))
	return fs, reopenLog(t, fs)
}

func TestLogKeepsSyncedEntriesThroughPowerLoss(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, log := newMemoryLog(t)
		expected, state := []*raftpb.Entry{nil}, HardState{Term: 1}
		for range 60 {
			switch random.IntN(5) {
			case 0:
				state.Commit = uint64(len(expected) - 1)
				require.NoError(t, log.Compact(state.Commit, 1+random.IntN(3)))
				segments, err := log.ListCompactedSegments()
				require.NoError(t, err)
				for _, segment := range segments {
					require.NoError(t, fs.Remove(log.getSegmentPath(segment)))
				}
			case 1:
				torn := newEntryRecord(newEntry(uint64(len(expected)), state.Term, make([]byte, 9000))).appendTo(nil)
				_, err := log.active.WriteAt(torn[:random.IntN(len(torn))], int64(log.activeSize))
				require.NoError(t, err)
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				log = reopenLog(t, fs)
			case 2: // A new leader replaces uncommitted entries.
				state.Term, state.Vote = state.Term+1, random.Uint64()
				expected = expected[:int(state.Commit)+1+random.IntN(len(expected)-int(state.Commit))]
				fallthrough
			default:
				first := len(expected)
				for range 1 + random.IntN(3) {
					data := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(5000))
					expected = append(expected, newEntry(uint64(len(expected)), state.Term, data))
				}
				log.Stage(state, expected[first:])
				require.NoError(t, log.Sync())
			}
			require.Equal(t, []uint64{state.Term, state.Vote}, []uint64{log.hardState.Term, log.hardState.Vote},
				"seed %d", seed)
			require.EqualValues(t, len(expected)-1, log.getLastIndex(), "seed %d", seed)
			entries, err := log.Entries(log.baseIndex+1, uint64(len(expected)), math.MaxUint64)
			require.NoError(t, err, "seed %d", seed)
			for offset, entry := range entries {
				require.Equal(t, newEntryRecord(expected[int(log.baseIndex)+1+offset]), newEntryRecord(entry),
					"seed %d", seed)
			}
		}
	}
}

func TestReopeningWithoutAppendsAddsNoSegment(t *testing.T) {
	fs, log := newMemoryLog(t)
	for index := uint64(1); index <= 3; index++ {
		log.Stage(HardState{Term: 1}, []*raftpb.Entry{newEntry(index, 1, []byte("acknowledged"))})
		require.NoError(t, log.Sync())
		for range 5 {
			require.NoError(t, log.Close())
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			log = reopenLog(t, fs)
		}
		require.Equal(t, index, log.getLastIndex())
		require.Equal(t, index+1, log.activeNumber)
	}
}

func TestLogReportsEveryAlteredByteAsDamage(t *testing.T) {
	fs, log := newMemoryLog(t)
	for index := range uint64(2) {
		log = reopenLog(t, fs)
		log.Stage(HardState{Term: 2, Vote: 7}, []*raftpb.Entry{newEntry(index+1, 2, []byte("acknowledged"))})
		require.NoError(t, log.Sync())
	}
	names, err := fs.List("/log")
	require.NoError(t, err)
	for _, name := range names {
		file, err := fs.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		for offset := range info.Size() {
			flipBit(t, file, offset)
			_, err := Open(fs, "/log")
			require.ErrorIs(t, err, record.ErrDamaged, "byte %d of %s", offset, name)
			flipBit(t, file, offset)
		}
	}
	require.NoError(t, fs.Remove(log.getSegmentPath(log.activeNumber)))
	_, err = Open(fs, "/log")
	require.ErrorIs(t, err, record.ErrDamaged)
}

func flipBit(t *testing.T, file vfs.File, offset int64) {
	var value [1]byte
	_, err := file.ReadAt(value[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 0x80}, offset)
	require.NoError(t, err)
}

func FuzzReplayRecord(f *testing.F) {
	f.Add(newEntryRecord(newEntry(1, 1, []byte("data"))).appendTo(nil)[record.HeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		log := new(Log)
		if err := log.replayRecord(payload, Extent{}); err != nil {
			require.ErrorIs(t, err, record.ErrDamaged)
		}
		require.LessOrEqual(t, log.getLastIndex(), uint64(1))
	})
}

// A replica with two configuration changes after its commit index could form a majority disjoint from the current one.
func TestCommitIndexPrecedesAConfigurationChange(t *testing.T) {
	fs, log := newMemoryLog(t)
	log.Stage(HardState{Term: 1}, []*raftpb.Entry{newEntry(1, 1, nil)})
	first, second := newEntry(2, 1, nil), newEntry(3, 1, nil)
	first.Type, second.Type = raftpb.EntryConfChange.Enum(), raftpb.EntryConfChange.Enum()
	log.Stage(HardState{Term: 1, Commit: 1}, []*raftpb.Entry{first})
	require.NoError(t, log.Sync())
	log.Stage(HardState{Term: 1, Commit: 3}, []*raftpb.Entry{second})
	_, err := log.active.WriteAt(log.buffer[:len(log.buffer)-1], int64(log.activeSize))
	require.NoError(t, err)
	log = reopenLog(t, fs)
	require.EqualValues(t, 3, log.getLastIndex())
	require.EqualValues(t, 2, log.HardState().Commit)
}

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

func TestTrimmedCacheKeepsLaterEntriesAndAllStayReadable(t *testing.T) {
	_, log := newMemoryLog(t)
	const entryCount, entrySize = 8, 1 << 20
	for index := range uint64(entryCount) {
		data := bytes.Repeat([]byte{byte(index)}, entrySize)
		log.Stage(HardState{Term: 1}, []*raftpb.Entry{newEntry(index+1, 1, data)})
	}
	require.NoError(t, log.Sync())
	log.TrimCache(2)
	require.Equal(t, entryCount-2, log.cachedCount)
	log.TrimCache(entryCount)
	require.Equal(t, 3, log.cachedCount)
	entries, err := log.Entries(1, entryCount+1, math.MaxUint64)
	require.NoError(t, err)
	for index := range entryCount {
		require.Equal(t, entrySize, bytes.Count(entries[index].GetData(), []byte{byte(index)}))
	}
}

// The count bounds the log that is kept for a peer, also for one that is behind the first entry.
func TestSegmentsAreCountedAfterACompactedIndex(t *testing.T) {
	fs, log := newMemoryLog(t)
	for index := range uint64(5) {
		log.Stage(HardState{Term: 1}, []*raftpb.Entry{newEntry(index+1, 1, nil)})
		require.NoError(t, log.Sync())
		log = reopenLog(t, fs)
	}
	require.NoError(t, log.Compact(2, 1))
	require.EqualValues(t, 3, log.CountSegmentsAfter(1))
}
