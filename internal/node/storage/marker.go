package storage

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const markerPrefix = "marker-"

// marker is the identity of an empty file. No copy tool can set a change time, so a restored directory has another
// identity even if it was written over the original or reuses its inode numbers.
type marker struct {
	Name         string `json:"name"`
	Inode        uint64 `json:"inode"`
	ChangeTimeNs int64  `json:"changeTimeNs"`
}

func createMarker(fs vfs.FS, directory string) (marker, error) {
	name := markerPrefix + rand.Text()
	if err := writeSyncedFile(fs, filepath.Join(directory, name), nil); err != nil {
		return marker{}, err
	}
	if err := syncDirectory(fs, directory); err != nil {
		return marker{}, err
	}
	return readMarker(directory, name)
}

func readMarker(directory, name string) (marker, error) {
	var stat unix.Stat_t
	err := unix.Stat(filepath.Join(directory, name), &stat)
	return marker{Name: name, Inode: stat.Ino, ChangeTimeNs: stat.Ctim.Nano()}, err
}

// verify returns ErrCopied unless the directory holds the very file that m describes.
func (m marker) verify(directory string) error {
	if m == (marker{}) {
		return nil
	}
	found, err := readMarker(directory, m.Name)
	if errors.Is(err, os.ErrNotExist) || (err == nil && found != m) {
		return ErrCopied
	}
	return err
}
