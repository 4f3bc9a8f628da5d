package bridge

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/djherbis/times"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

// checkAuthority clears IsAuthoritative if the directory is a copy or has been overwritten with one. A copy may lack
// releases that the original made later, and both may be running.
func (s *store) checkAuthority() error {
	recorded := s.getHeader()
	if !recorded.IsAuthoritative {
		return nil
	}
	err := recorded.Marker.Verify(filepath.Dir(s.directory), s.directory)
	if recorded.Marker == (datadir.Marker{}) {
		err = s.verifyVersion1Directory()
	}
	if errors.Is(err, datadir.ErrCopied) {
		return s.revokeAuthority()
	}
	if err != nil {
		return err
	}
	if err := s.updateAuthority(s.replaceMarker); err != nil {
		return err
	}
	// With a new LOCK, a version 1 backup that is written over the directory fails verifyVersion1Directory.
	// The lock of data_dir still excludes other processes.
	return os.Remove(s.getLockPath())
}

func (s *store) getLockPath() string { return filepath.Join(s.directory, "LOCK") }

// verifyVersion1Directory returns datadir.ErrCopied unless the store's files are the ones that accepted its first root.
func (s *store) verifyVersion1Directory() error {
	firstRoot, err := readValue[acceptedRoot](s, tableRoots.makeNumberKey(1))
	if err != nil {
		return err
	}
	// Pebble creates LOCK with the store and never replaces it. No rename, chown or touch changes a birth time.
	lockTimes, err := times.Stat(s.getLockPath())
	if err != nil {
		return err
	}
	if firstRoot != nil && lockTimes.HasBirthTime() && lockTimes.BirthTime().Before(firstRoot.AcceptedAt) {
		return nil
	}
	return datadir.ErrCopied
}

// releaseLocally pays from an authoritative record. Once it returns, no earlier copy of the record has a valid marker.
func (s *store) releaseLocally(release protocol.Release) error {
	return s.updateAuthority(func(t *transaction) error {
		if err := t.releaseLocally(release); err != nil || t.header.Marker == (datadir.Marker{}) {
			return err
		}
		return s.replaceMarker(t)
	})
}

func (s *store) revokeAuthority() error {
	return s.updateAuthority(func(t *transaction) error {
		t.header.IsAuthoritative = false
		t.header.Marker = datadir.Marker{}
		return nil
	})
}

func (s *store) replaceMarker(t *transaction) (err error) {
	t.header.Marker, err = datadir.CreateMarker(vfs.Default, filepath.Dir(s.directory), s.directory)
	return err
}

// updateAuthority is updateState, followed by the durable removal of the markers that body has made obsolete.
func (s *store) updateAuthority(body func(*transaction) error) error {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	previous := s.getHeader().Marker
	if err := s.updateState(body); err != nil || s.getHeader().Marker == previous {
		return err
	}
	dataDir := filepath.Dir(s.directory)
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, datadir.MarkerPrefix) && name != s.getHeader().Marker.Name {
			err = errors.Join(err, os.Remove(filepath.Join(dataDir, name)))
		}
	}
	return errors.Join(err, datadir.SyncDirectory(vfs.Default, dataDir))
}
