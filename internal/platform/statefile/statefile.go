// Package statefile stores a service's local state in small JSON files with a checksum and a format version. All I/O
// goes through a vfs.FS, so that tests can inject faults.
package statefile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that a file exists, but is unreadable, undecodable or fails its checksum.
var ErrDamaged = errors.New("damaged")

// Policy is the response to a file that is damaged, or has an unknown version. No policy changes the file.
type Policy int

const (
	// Refuse is for content that nothing can replace. LoadValue fails, and the owner stops.
	Refuse Policy = iota
	// RecoverFromPeers is for content that other nodes can replace. LoadValue logs the error and returns it, and the
	// owner continues without trusting what the file guarded.
	RecoverFromPeers
	// Recompute is for content that the owner can derive again. LoadValue logs the error, and never fails.
	Recompute
)

// File describes a file that holds one T. Only Path is required.
type File[T any] struct {
	// FS defaults to vfs.Default.
	FS   vfs.FS
	Path string
	// Version is the format version of T, which defaults to 1. LoadValue decodes every version up to it into a T.
	Version  int
	OnDamage Policy
	// OmitsChecksum makes the file bare JSON, because users edit it, or because T has its own checksum and version.
	OmitsChecksum bool
	// Remedy tells the operator what to do about damage. It ends the error message.
	Remedy string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

func (f File[T]) getFS() vfs.FS { return cmp.Or(f.FS, vfs.Default) }

func (f File[T]) getVersion() int { return max(f.Version, 1) }

func (f File[T]) encodeValue(value T) ([]byte, error) {
	content, err := json.Marshal(value)
	if err != nil || f.OmitsChecksum {
		return content, err
	}
	return wrapJSON(content, f.getVersion()), nil
}

// LoadValue returns the zero value if the file is absent or unusable. OnDamage determines the error.
func (f File[T]) LoadValue() (zero T, _ error) {
	content, err := readFile(f.getFS(), f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return zero, nil
	}
	var value T
	if err == nil {
		if err = decodeValue(content, f.getVersion(), &value); err == nil {
			return value, nil
		}
	} else if !errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if errors.Is(err, ErrDamaged) && f.Remedy != "" {
		err = fmt.Errorf("%w; %s", err, f.Remedy)
	}
	err = fmt.Errorf("read %s: %w", f.Path, err)
	switch logger := cmp.Or(f.Logger, slog.Default()); f.OnDamage {
	case Recompute:
		logger.Warn("recomputing the content of a state file", "error", err)
		return zero, nil
	case RecoverFromPeers:
		logger.Warn("relying on peers for the content of a state file", "error", err)
	}
	return zero, err
}

// SaveValue replaces the file atomically and durably. Only its owner can read it.
func (f File[T]) SaveValue(value T) error {
	content, err := f.encodeValue(value)
	if err == nil {
		err = replaceFile(f.getFS(), f.Path, content)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.Path, err)
	}
	return nil
}

// OverwriteValue writes in place with one system call and no sync. It is for frequent updates of a Recompute file,
// which a power loss can leave old or damaged.
func (f File[T]) OverwriteValue(value T) error {
	content, err := f.encodeValue(value)
	if err != nil {
		return err
	}
	file, err := f.getFS().OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil { // A vfs.File cannot be truncated, so spaces cover the rest of a longer content.
		_, err = file.WriteAt(fmt.Appendf(content, "%*s", max(0, int(info.Size())-len(content)), ""), 0)
	}
	return errors.Join(err, restrictToOwner(file), file.Close())
}

// Remove durably deletes the file, if it exists.
func (f File[T]) Remove() error {
	err := f.getFS().Remove(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, SyncDirectory(f.getFS(), f.getFS().PathDir(f.Path)))
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
