package storage

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/pebbledb"
	"arbiter/protocol"
)

func TestGetAllEqualsGetInTablesMemtablesAndTheRunningBatch(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	// Keys repeat, and some are prefixes of others.
	newKey := func() []byte { return fmt.Append(nil, random.IntN(300)) }
	requireEqualReads := func(state *State) {
		var keys, expected [][]byte
		for range 1 + random.IntN(300) {
			key := newKey()
			keys = append(keys, key)
			expected = append(expected, state.Get(key))
		}
		require.Equal(t, expected, state.GetAll(keys))
	}
	for number := range 40 {
		data := fmt.Appendf(nil, "the data of entry %d", number)
		f.commit(data, func(state *State) {
			for range 10 {
				state.Set(newKey(), data[random.IntN(len(data)+1):])
				state.SetBodyAt(newKey(), data[1:], 1)
				state.Delete(newKey())
			}
			state.Reserve(random.IntN(4 << 20))
			requireEqualReads(state)
		})
		if number%8 == 0 {
			require.NoError(t, f.store.db.waitForCommits().Flush())
		}
		require.NoError(t, f.store.View(requireEqualReads))
	}
}

func TestParallelReadsOfADamagedBodyFailTheStore(t *testing.T) {
	keys := make([][]byte, 4*pebbledb.MinKeysPerIterator)
	for index := range keys {
		keys[index] = []byte{byte(index)}
	}
	for name, read := range map[string]func(*Store) error{
		"GetAll": func(s *Store) error { return s.View(func(state *State) { state.GetAll(keys) }) },
		"Export": func(s *Store) error { return s.Export(io.Discard, protocol.Hash{}) },
	} {
		f, data := newFixture(t), make([]byte, 1000)
		f.commit(data, func(state *State) { state.SetBodyAt(keys[len(keys)-1], data[1:], 1) })
		paths := f.findFiles("*/log/*.segment")
		file, err := vfs.Default.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		flipBit(t, file, 500)
		require.NoError(t, file.Close())
		require.ErrorIs(t, read(f.store), ErrDamaged, name)
	}
}

// The expected bytes are those that both earlier versions write and read.
func TestExportHasTheSameBytesForAnyNumberOfChunks(t *testing.T) {
	f := newFixture(t)
	var pairs []byte
	for number := range byte(4*chunkCount + 2) {
		data := bytes.Repeat([]byte{number}, snapshotBufferSize/2)
		position := f.commit(data, func(state *State) { state.SetBodyAt([]byte{number}, data[1:], 1) })
		pairs = record.Append(pairs, []byte{1, number}, data[1:])
		header := fmt.Appendf(nil, `{"version":1,"genesisHash":"%s","position":{"index":%d,"term":1,"stateHash":"%s"},`+
			`"cluster":"bWVtYmVycw=="}`, protocol.Hash{1}, position.Index, position.StateHash)
		expected := slices.Concat(record.Append([]byte("arbiter snapshot\n"), header), pairs, record.Append(nil))
		var exported bytes.Buffer
		require.NoError(t, f.store.Export(&exported, protocol.Hash{1}))
		require.True(t, bytes.Equal(expected, exported.Bytes()), "%d pairs", number+1)
	}
}
