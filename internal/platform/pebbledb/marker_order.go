package pebbledb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/statefile"
)

// markerPrefix starts the names of the empty files with which Pebble selects its manifest and its format version.
const markerPrefix = "marker."

// markerOrderingFS syncs the directory before a marker is created or removed. Pebble creates a manifest, creates its
// marker and removes the previous marker without a sync between them, so a power loss could keep any subset of those.
type markerOrderingFS struct{ vfs.FS }

func (f markerOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

func (f markerOrderingFS) Remove(path string) error {
	if err := f.syncBeforeMarker(path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f markerOrderingFS) Unwrap() vfs.FS { return f.FS }

func (f markerOrderingFS) syncBeforeMarker(path string) error {
	if !strings.HasPrefix(f.PathBase(path), markerPrefix) {
		return nil
	}
	return statefile.SyncDirectory(f.FS, f.PathDir(path))
}
