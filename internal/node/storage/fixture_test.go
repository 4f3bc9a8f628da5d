package storage

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/tournament"
)

// fixture is a data directory with an open store.
type fixture struct {
	testing.TB
	path      string
	directory *Directory
	store     *Store
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, path: filepath.Join(t.TempDir(), "data")}
	f.openDirectory()
	empty := Snapshot{
		Position: Position{Index: 1, Term: 1}, Cluster: []byte("members"), Pairs: func(func([]byte, []byte) bool) {},
	}
	require.NoError(t, f.directory.Initialize("a", empty))
	f.openStore()
	t.Cleanup(f.close)
	return f
}

func (f *fixture) openDirectory() {
	var err error
	f.directory, err = OpenDirectory(vfs.Default, f.path)
	require.NoError(f, err)
}

func (f *fixture) openStore() {
	var err error
	f.store, err = f.directory.OpenStore()
	require.NoError(f, err)
}

func (f *fixture) closeStore() {
	if f.store != nil {
		require.NoError(f, f.store.Close())
		f.store = nil
	}
}

func (f *fixture) close() {
	f.closeStore()
	if f.directory != nil {
		require.NoError(f, f.directory.Close())
		f.directory = nil
	}
}

// commit appends an entry and applies it with write.
func (f *fixture) commit(data []byte, write func(*State)) (position Position) {
	index, _ := f.store.Log.LastIndex()
	index++
	entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}
	f.store.Log.Stage(raftlog.HardState{Term: 1, Commit: index}, []*raftpb.Entry{entry})
	require.NoError(f, f.store.Log.Sync())
	require.NoError(f, f.store.Update(func(state *State) {
		position = state.ApplyEntry(index, data, func() { write(state) })
	}))
	return position
}

func (f *fixture) readPairs() map[string]string {
	pairs := map[string]string{}
	require.NoError(f, f.store.Read(func(reader tournament.Reader) {
		for key, value := range reader.Scan(nil, nil) {
			pairs[string(key)] = string(value)
		}
	}))
	return pairs
}

func (f *fixture) findFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.path, pattern))
	require.NoError(f, err)
	require.NotEmpty(f, paths)
	return paths
}
