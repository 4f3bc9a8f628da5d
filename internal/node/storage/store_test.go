package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func TestDeadBodiesFreeTheirSegmentsAndLiveOnesSurvive(t *testing.T) {
	f := newFixture(t)
	const bodyCount, bodiesPerSegment = 34, 16
	for number := range byte(bodyCount) {
		data := bytes.Repeat([]byte{number}, raftlog.SegmentSize/bodiesPerSegment)
		f.commit(data, func(state *State) { state.SetBodyAt([]byte{number}, data[3:], 3) })
	}
	// The first full segment keeps one live body, and the second keeps all.
	f.commit(nil, func(state *State) {
		for number := range byte(bodiesPerSegment - 1) {
			state.Delete([]byte{number})
		}
	})
	expected, segments := f.readPairs(), f.findFiles("*/log/*.segment")
	require.Len(t, expected, bodyCount-bodiesPerSegment+1)
	m := maintainer{Store: f.store, retention: Retention{EntryCount: 1}}
	require.NoError(t, Catch(func() { m.runPass(t.Context()) }))
	require.Equal(t, segments[len(segments)-2:], f.findFiles("*/log/*.segment"))
	f.closeStore()
	f.openStore()
	require.True(t, maps.Equal(expected, f.readPairs()))
}

func TestStateHashDependsOnWritesAndNotOnLayout(t *testing.T) {
	first, second, data := newFixture(t), newFixture(t), []byte("a signed proposal")
	second.closeStore()
	second.openStore() // Its body goes to another segment.
	setBody := func(state *State) { state.SetBodyAt([]byte("key"), data[2:], 2) }
	require.Equal(t, first.commit(data, setBody), second.commit(data, setBody))
	require.NotEqual(t,
		first.commit(nil, func(state *State) { state.Set([]byte("ab"), []byte("c")) }),
		second.commit(nil, func(state *State) { state.Set([]byte("a"), []byte("bc")) }))
}

// Replicas of different releases compare this hash. The expected value is that of arbiter 1.
func TestStateHashOfEachKindOfWriteIsPinned(t *testing.T) {
	data := []byte("a signed proposal")
	position := newFixture(t).commit(data, func(state *State) {
		state.Set([]byte("key"), []byte("value"))
		state.SetBodyAt([]byte("body"), data[2:], 2)
		state.Delete([]byte("key"))
		state.SetCluster([]byte("members"))
	})
	require.Equal(t, "0x8ae69440d50b0a6932d64052dfd5327fca9b8c7e9b6cc36948280c1a8ea0dc94", position.StateHash.Hex())
}

func TestWritesAndPositionAreSavedAtomically(t *testing.T) {
	f := newFixture(t)
	flushed := f.commit(nil, func(state *State) { state.Set([]byte("flushed"), nil) })
	require.NoError(t, f.store.db.waitForCommits().Flush())
	f.commit(nil, func(state *State) { state.Set([]byte("unflushed"), nil) })
	f.closeStore()
	f.openStore()
	require.Equal(t, flushed, f.store.state.Position())
	require.Equal(t, map[string]string{"flushed": ""}, f.readPairs())
	require.Equal(t, flushed.Index+1, f.store.Log.HardState().Commit, "the log replays the rest")
}

func TestReserveKeepsTheEarlierWritesOfItsUpdate(t *testing.T) {
	f := newFixture(t)
	f.commit(nil, func(state *State) {
		state.Reserve(4 << 20)
		state.Set([]byte("before"), []byte("1"))
		state.Reserve(8 << 20)
		state.Set([]byte("after"), state.Get([]byte("before")))
		require.Greater(t, cap(state.batch.Repr()), 8<<20)
	})
	require.Equal(t, map[string]string{"before": "1", "after": "1"}, f.readPairs())
}

func TestDamagedFileFailsTheStore(t *testing.T) {
	for _, pattern := range []string{"*/log/*.segment", "*/state/*.sst"} {
		f, data := newFixture(t), make([]byte, 1000)
		f.commit(data, func(state *State) {
			state.SetBodyAt([]byte("body"), data[1:], 1)
			state.Set([]byte("inline"), data)
		})
		require.NoError(t, f.store.db.waitForCommits().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		paths := f.findFiles(pattern)
		file, err := vfs.Default.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		flipBit(t, file, 500)
		require.NoError(t, file.Close())
		require.ErrorIs(t, f.store.Read(func(reader tournament.Reader) {
			reader.Get([]byte("body"))
		}), ErrDamaged, pattern)
		require.ErrorIs(t, f.store.Maintain(t.Context(), DefaultRetention), ErrDamaged, pattern)
		f.closeStore()
		_, err = f.directory.OpenStore()
		require.Error(t, err, pattern)
	}
}

func TestScrubFindsDamageInACachedBlock(t *testing.T) {
	f := newFixture(t)
	f.commit(nil, func(state *State) { state.Set([]byte("key"), make([]byte, 1000)) })
	require.NoError(t, f.store.db.waitForCommits().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	m := maintainer{Store: f.store}
	require.NoError(t, Catch(m.scrub))
	paths := f.findFiles("*/state/*.sst")
	file, err := vfs.Default.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	flipBit(t, file, 500)
	require.NoError(t, file.Close())
	m.scrubAt = m.scrubAt.Add(-scrubInterval)
	require.ErrorIs(t, Catch(m.scrub), ErrDamaged)
}

func TestScrubFindsTheDeletionOfAnOpenSegment(t *testing.T) {
	f, data := newFixture(t), []byte("a signed proposal")
	f.commit(data, func(state *State) { state.SetBodyAt([]byte("body"), data[1:], 1) })
	require.Len(t, f.readPairs(), 1)
	paths := f.findFiles("*/log/*.segment")
	require.NoError(t, vfs.Default.Remove(paths[len(paths)-1]))
	m := maintainer{Store: f.store, retention: DefaultRetention}
	require.ErrorIs(t, Catch(func() { m.runPass(t.Context()) }), ErrDamaged)
}

func TestInstallReplacesTheStateOnlyWithACompleteSnapshot(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	var position Position
	for number := range 20 {
		data := fmt.Appendf(nil, "body %d", number)
		position = source.commit(data, func(state *State) { state.SetBodyAt(data, data[1:], 1) })
	}
	var exported bytes.Buffer
	require.NoError(t, source.store.Export(&exported, protocol.Hash{1}))
	install := func(data []byte) error {
		target.closeStore()
		defer target.openStore()
		snapshot, err := ReadSnapshot(bytes.NewReader(data))
		require.NoError(t, err)
		return target.directory.Install(snapshot, raftlog.HardState{Term: 1}, func(*Manifest) {})
	}
	require.ErrorIs(t, install(exported.Bytes()[:exported.Len()-record.HeaderSize]), ErrDamaged)
	require.Empty(t, target.readPairs())
	require.NoError(t, install(exported.Bytes()))
	require.Equal(t, source.readPairs(), target.readPairs())
	require.Equal(t, position, target.store.state.Position())
	require.Len(t, target.findFiles(generationPrefix+"*"), 1)
}

func FuzzReadSnapshot(f *testing.F) {
	f.Add([]byte(`{"version":1}`), []byte("\x03keyvalue"))
	f.Fuzz(func(t *testing.T, header, pair []byte) {
		snapshot, err := ReadSnapshot(bytes.NewReader(record.Append(record.Append(record.Append([]byte(snapshotMagic),
			header), pair))))
		if err != nil {
			return
		}
		if err := Catch(func() {
			for key, value := range snapshot.Pairs {
				require.True(t, bytes.HasSuffix(pair, append(key, value...)))
			}
		}); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func TestVerifyStateFindsADamagedBodyInACompactedSegment(t *testing.T) {
	f, data := newFixture(t), make([]byte, raftlog.SegmentSize)
	f.commit(data, func(state *State) { state.SetBodyAt([]byte("body"), data[1:], 1) })
	paths := f.findFiles("*/log/*.segment")
	path := paths[len(paths)-2] // The entry has filled it.
	position := f.commit(nil, func(*State) {})
	f.commit(nil, func(*State) {})
	require.NoError(t, f.store.db.waitForCommits().Flush())
	require.NoError(t, f.store.Log.Compact(position.Index, 1))
	require.NoError(t, f.store.VerifyState(t.Context()))
	f.closeStore()
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	flipBit(t, file, 500)
	require.NoError(t, file.Close())
	f.store, err = f.directory.OpenStore()
	require.NoError(t, err)
	require.ErrorIs(t, f.store.VerifyState(t.Context()), ErrDamaged)
}

func TestBodyKeyRangeHasEveryReference(t *testing.T) {
	f, data := newFixture(t), []byte("a signed proposal")
	listKeys := func() (keys []string) {
		require.NoError(t, f.store.readSnapshot(func(r *reader) {
			if found, hasBodies := r.findBodyKeyRange(); hasBodies {
				for key := range r.scanStored(found.lower, found.upper) {
					keys = append(keys, string(key[1:]))
				}
			}
		}))
		return keys
	}
	f.commit(nil, func(state *State) {
		state.Set([]byte("a"), data)
		state.Set([]byte("z"), data)
	})
	require.Empty(t, listKeys())
	for _, key := range []string{"n", "m", "nn"} {
		f.commit(data, func(state *State) { state.SetBodyAt([]byte(key), data[1:], 1) })
	}
	require.Equal(t, []string{"m", "n", "nn"}, listKeys())
}

func TestVerifyStateFindsADamagedTableBeyondTheLimitOfOpenStore(t *testing.T) {
	defer func(size uint64) { startupVerifySize = size }(startupVerifySize)
	startupVerifySize = 0
	f := newFixture(t)
	f.commit(nil, func(state *State) {
		for index := range 2000 {
			value := sha256.Sum256(fmt.Append(nil, index))
			state.Set(value[:], value[:])
		}
	})
	require.NoError(t, f.store.db.waitForCommits().Flush())
	paths := f.findFiles("*/state/*.sst")
	file, err := vfs.Default.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	readable, err := sstable.NewSimpleReadable(file)
	require.NoError(t, err)
	table, err := sstable.NewReader(t.Context(), readable, newPebbleOptions(vfs.Default, nil).MakeReaderOptions())
	require.NoError(t, err)
	layout, err := table.Layout()
	require.NoError(t, err)
	flipBit(t, file, int64(layout.Filter[0].Offset)) // The scan for bodies reads no filter block.
	require.NoError(t, table.Close())
	require.ErrorIs(t, f.store.VerifyState(t.Context()), ErrDamaged)
}
