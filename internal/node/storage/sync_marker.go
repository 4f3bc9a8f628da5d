package storage

import (
	"fmt"
	"os"
	"path/filepath"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/datadir"
)

const (
	// SyncMarkerPrefix starts the name of a SyncMarker's file.
	SyncMarkerPrefix = "synced-"
	// syncMarkerFormat has the last segment of the log, its size, and the birth time and inode generation of the
	// marker's own file. Arbiter 3 omits and ignores the generation.
	syncMarkerFormat = SyncMarkerPrefix + "%d-%d-%d-%d"
)

// SyncMarker is an empty file in the generation whose name says how far the log has been synced. It reveals a copy that
// is newer than the manifest's marker. Writing a copy over the directory restores the content of files, but either
// leaves the newer name or deletes it, and the older name then belongs to a new file with another birth time.
//
// It is never synced, and bypasses the directory's vfs.FS: after a power loss it is merely older, or absent.
// The goroutine that appends to the log owns it.
type SyncMarker struct {
	log         *raftlog.Log
	path        string
	birthTimeNs int64
	generation  uint64
}

// OpenSyncMarker returns ErrCopied or ErrDamaged if the log lacks records that have been synced in this directory.
func (s *Store) OpenSyncMarker() (*SyncMarker, error) {
	generationPath := filepath.Join(s.directory.path, s.directory.Manifest().Generation)
	names, err := s.directory.fs.List(generationPath)
	if err != nil {
		return nil, err
	}
	m := &SyncMarker{log: s.Log}
	for _, name := range names {
		if err := m.checkFile(filepath.Join(generationPath, name)); err != nil {
			return nil, err
		}
	}
	if m.path == "" {
		m.path = filepath.Join(generationPath, SyncMarkerPrefix+"new")
		if err := os.WriteFile(m.path, nil, 0o600); err != nil {
			return nil, err
		}
	}
	m.birthTimeNs, m.generation, err = datadir.ReadBirthTime(m.path)
	return m, err
}

// checkFile adopts the file at path if that is a marker.
func (m *SyncMarker) checkFile(path string) error {
	var segment, size, expectedGeneration uint64
	var expectedBirthTimeNs int64
	name := filepath.Base(path)
	count, _ := fmt.Sscanf(name, syncMarkerFormat, &segment, &size, &expectedBirthTimeNs, &expectedGeneration)
	if count < 3 {
		return nil
	}
	m.path = path
	birthTimeNs, generation, err := datadir.ReadBirthTime(path)
	switch {
	case err != nil:
		return err
	case birthTimeNs != expectedBirthTimeNs, expectedGeneration != 0 && generation != expectedGeneration:
		return ErrCopied
	case !m.log.HasReached(segment, size):
		return fmt.Errorf("%w, or has %w: the log ends before byte %d of segment %d, which was synced",
			ErrCopied, ErrDamaged, size, segment)
	}
	return nil
}

// RecordSync must follow each Log.Sync before anything in it is acknowledged.
func (m *SyncMarker) RecordSync() error {
	segment, size := m.log.GetEnd()
	name := fmt.Sprintf(syncMarkerFormat, segment, size, m.birthTimeNs, m.generation)
	path := filepath.Join(filepath.Dir(m.path), name)
	if err := os.Rename(m.path, path); err != nil {
		return err
	}
	m.path = path
	return nil
}
