package datadir

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/statefile"
)

// MarkerPrefix starts the name of every marker file.
const MarkerPrefix = "marker-"

// ErrCopied means that a directory is not the one in which its marker was created.
var ErrCopied = errors.New("the data directory is a copy of the one that this process last wrote")

// Marker is the identity of an empty file. No tool can set a birth time, so a copy has another identity even if it
// reuses the inode number, while chown, chmod and new hard links leave the identity as it is. The owner replaces the
// marker as its data advances, so that an older copy written over the directory has to create the file again.
type Marker struct {
	Name  string `json:"name"`
	Inode uint64 `json:"inode"`
	// ChangeTimeNs takes the place of the birth time on a file system without birth times and generations.
	ChangeTimeNs int64 `json:"changeTimeNs"`
	// BirthTimeNs is 0 in the markers of arbiter 1.
	BirthTimeNs int64 `json:"birthTimeNs,omitzero"`
	// ContentBirthTimeNs belongs to the subdirectory with the data. It reveals a copy that consists of hard links.
	ContentBirthTimeNs int64 `json:"contentBirthTimeNs,omitzero"`
	// Generation and ContentGeneration are inode generations, which take the place of missing birth times.
	Generation        uint64 `json:"generation,omitzero"`
	ContentGeneration uint64 `json:"contentGeneration,omitzero"`
}

// fileIdentity has a birthTimeNs of 0 if the file system records none, and only then a generation.
type fileIdentity struct {
	inode        uint64
	changeTimeNs int64
	birthTimeNs  int64
	generation   uint64
}

// ReadBirthTime returns a file's birth time in Unix nanoseconds, or else its inode generation. What the file system
// does not record is 0.
func ReadBirthTime(path string) (birthTimeNs int64, generation uint64, _ error) {
	identity, err := readIdentity(path)
	return identity.birthTimeNs, identity.generation, err
}

// CreateMarker durably creates a marker file in directory, whose subdirectory contentPath holds the data.
func CreateMarker(fs vfs.FS, directory, contentPath string) (Marker, error) {
	name := MarkerPrefix + rand.Text()
	if err := statefile.WriteSyncedFile(fs, filepath.Join(directory, name), nil); err != nil {
		return Marker{}, err
	}
	if err := statefile.SyncDirectory(fs, directory); err != nil {
		return Marker{}, err
	}
	return readMarker(directory, contentPath, name)
}

func readMarker(directory, contentPath, name string) (Marker, error) {
	file, err := readIdentity(filepath.Join(directory, name))
	if err != nil {
		return Marker{}, err
	}
	// Missing content is damage, which the owner finds when it opens the content.
	content, err := readIdentity(contentPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Marker{}, err
	}
	return Marker{
		Name: name, Inode: file.inode, ChangeTimeNs: file.changeTimeNs,
		BirthTimeNs: file.birthTimeNs, ContentBirthTimeNs: content.birthTimeNs,
		Generation: file.generation, ContentGeneration: content.generation,
	}, nil
}

// Verify returns ErrCopied unless the directory holds the very file that m describes. The zero Marker always passes.
func (m Marker) Verify(directory, contentPath string) error {
	if m == (Marker{}) {
		return nil
	}
	found, err := readMarker(directory, contentPath, m.Name)
	if errors.Is(err, os.ErrNotExist) || (err == nil && !m.matches(found)) {
		return ErrCopied
	}
	return err
}

func (m Marker) matches(found Marker) bool {
	switch {
	case found.Inode != m.Inode:
		return false
	case found.Generation != 0 && m.Generation != 0:
		return found.Generation == m.Generation && found.ContentGeneration == m.ContentGeneration
	case found.BirthTimeNs == 0:
		return found.ChangeTimeNs == m.ChangeTimeNs
	case m.BirthTimeNs == 0:
		// The recorded change time is that of the file's creation, and every copy is born after it.
		return max(found.BirthTimeNs, found.ContentBirthTimeNs) <= m.ChangeTimeNs ||
			found.ChangeTimeNs == m.ChangeTimeNs
	}
	return found.BirthTimeNs == m.BirthTimeNs && found.ContentBirthTimeNs == m.ContentBirthTimeNs
}
