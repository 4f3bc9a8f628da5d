package pebbledb

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newOptions(fs vfs.FS, hasWAL bool) *pebble.Options {
	return &pebble.Options{FS: fs, DisableWAL: !hasWAL, FormatMajorVersion: pebble.FormatTableFormatV6}
}

func readState(t *testing.T, db *pebble.DB) (state string) {
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		state += fmt.Sprintf("%s=%s ", iterator.Key(), iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return state
}

// createDatabase runs steps (w: write, f: flush, c: compact, r: reopen) and returns every state of the database.
func createDatabase(t *testing.T, steps string, hasWAL bool) (*vfs.MemFS, []string) {
	fs := vfs.NewCrashableMem()
	options := newOptions(fs, hasWAL)
	options.DisableAutomaticCompactions = true
	db, err := Open("db", options)
	require.NoError(t, err)
	states := []string{""}
	for index, step := range steps {
		switch step {
		case 'w':
			value := fmt.Append(nil, index)
			batch := db.NewBatch()
			require.NoError(t, batch.Set([]byte("key"), value, nil))
			require.NoError(t, batch.Set(value, value, nil))
			require.NoError(t, batch.Commit(&pebble.WriteOptions{Sync: hasWAL}))
			states = append(states, readState(t, db))
		case 'f':
			require.NoError(t, db.Flush())
		case 'c':
			require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		case 'r':
			require.NoError(t, db.Close())
			db, err = Open("db", options)
			require.NoError(t, err)
		}
	}
	require.NoError(t, db.Close())
	return fs, states
}

func cloneFS(fs *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
}

func readManifest(t *testing.T, fs vfs.FS) (path string, content []byte) {
	description, err := pebble.Peek("db", fs)
	require.NoError(t, err)
	file, err := fs.Open(description.ManifestFilename)
	require.NoError(t, err)
	defer file.Close()
	content, err = io.ReadAll(file)
	require.NoError(t, err)
	return description.ManifestFilename, content
}

func TestTruncatedManifestFailsOrYieldsAnEarlierState(t *testing.T) {
	for hasWAL, histories := range map[bool][]string{
		false: {"wfwfcwfr", "wfwfcwfwfwfwfwfr", "wfrwfwfw"},
		true:  {"wfwfcwfr", "wfwfcwfwfwfwfwfr", "wfwfcwfrw", "wfwfcwfwr", "wfrwfwfw", "wfwfwfw"},
	} {
		for _, steps := range histories {
			original, states := createDatabase(t, steps, hasWAL)
			path, content := readManifest(t, original)
			for length := range content {
				fs := cloneFS(original, 100)
				file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(slices.Clone(content[:length]))
				require.NoError(t, err)
				require.NoError(t, file.Close())
				for _, isReadOnly := range []bool{true, false, false} {
					options := newOptions(fs, hasWAL)
					options.ReadOnly = isReadOnly
					db, err := Open("db", options)
					if err != nil {
						continue
					}
					require.Contains(t, states, readState(t, db), "steps %s, length %d", steps, length)
					if !isReadOnly {
						checkNewWritePersists(t, db)
						require.NoError(t, db.Close())
						break
					}
					require.NoError(t, db.Close())
				}
			}
		}
	}
}

// checkNewWritePersists overwrites a key, and then advances the sequence number past that of every stored write.
func checkNewWritePersists(t *testing.T, db *pebble.DB) {
	require.NoError(t, db.Set([]byte("key"), []byte("new"), pebble.NoSync))
	for range 20 {
		require.NoError(t, db.Set([]byte("other"), nil, pebble.NoSync))
	}
	require.Contains(t, readState(t, db), "key=new")
}

func TestOpenSucceedsAfterAPowerLossDuringOpen(t *testing.T) {
	for steps, hasWAL := range map[string]bool{"wfwfcwf": false, "wfwfcwfw": true, "wfwfcwfr": true} {
		fs, states := createDatabase(t, steps, hasWAL)
		var mutex sync.Mutex
		var clones []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				clones = append(clones, cloneFS(fs, 0), cloneFS(fs, 100))
				for range 8 {
					clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
			}
			return nil
		})
		db, err := Open("db", newOptions(errorfs.Wrap(fs, injector), hasWAL))
		require.NoError(t, err)
		require.NoError(t, db.Close())
		require.NotEmpty(t, clones)
		for index, clone := range clones {
			db, err := Open("db", newOptions(clone, hasWAL))
			require.NoError(t, err, "steps %s, clone %d", steps, index)
			require.Equal(t, states[len(states)-1], readState(t, db))
			require.NoError(t, db.Close())
		}
	}
}
