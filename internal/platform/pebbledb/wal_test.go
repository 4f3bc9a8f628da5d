package pebbledb

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"
)

// Pebble starts a WAL file whenever its memtable grows, long before it flushes. The compaction then records a sequence
// number that is beyond all of those files.
func TestOpenRefusesALostWALFileBeforeAnotherOne(t *testing.T) {
	t.Run("after a start", func(t *testing.T) { checkLostWALFiles(t, false) })
	t.Run("after a flush", func(t *testing.T) { checkLostWALFiles(t, true) })
}

func checkLostWALFiles(t *testing.T, isFlushed bool) {
	original, _ := createDatabase(t, "wfwf", true)
	options := newOptions(original, true)
	options.MemTableSize, options.DisableAutomaticCompactions = 64<<20, true
	db, err := Open("db", options)
	require.NoError(t, err)
	if isFlushed {
		require.NoError(t, db.Flush())
	}
	var keys [][]byte
	for index := range byte(24) {
		keys = append(keys, []byte{'z', index})
		require.NoError(t, db.Set(keys[index], make([]byte, 100<<10), pebble.Sync))
	}
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte("y"), false))
	require.NoError(t, db.Close())
	logs, err := wal.Scan(wal.Dir{FS: original, Dirname: "db"})
	require.NoError(t, err)

	var refusalCount int
	for _, log := range logs {
		fs := cloneFS(original, 100)
		_, path := log.SegmentLocation(0)
		require.NoError(t, fs.Remove(path))
		if db, err = Open("db", newOptions(fs, true)); err != nil {
			require.ErrorIs(t, err, pebble.ErrCorruption)
			refusalCount++
			continue
		}
		hasGap := false
		for _, key := range keys {
			_, closer, err := db.Get(key)
			if err == nil {
				require.NoError(t, closer.Close())
				require.False(t, hasGap, "without %s, key %x follows a lost one", path, key)
			}
			hasGap = err != nil
		}
		require.NoError(t, db.Close())
	}
	require.GreaterOrEqual(t, refusalCount, 2, "the first and a middle file")
	db, err = Open("db", newOptions(original, true))
	require.NoError(t, err)
	require.NoError(t, db.Close())
}

// The small memtable makes Pebble rotate, flush and recycle WAL files in every run.
func TestOpenAcceptsEveryIntactWALAfterAPowerLoss(t *testing.T) {
	fs, _ := createDatabase(t, "", true)
	random := rand.New(rand.NewPCG(1, 2))
	for run := range 40 {
		options := newOptions(fs, true)
		options.MemTableSize = 1 << 20
		db, err := Open("db", options)
		require.NoError(t, err, "run %d", run)
		for index := range run % 5 * random.IntN(8) {
			// The largest values bypass the memtable.
			value := make([]byte, 80<<(10+random.IntN(4)))
			require.NoError(t, db.Set([]byte{byte(index)}, value, pebble.Sync))
		}
		fs = cloneFS(fs, run%2*100)
		require.NoError(t, db.Close())
	}
}
