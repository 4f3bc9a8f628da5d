package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"arbiter/internal/platform/statefile"
)

// syncContent makes a never-started directory durable. The tool that copied it to its host need not have synced it.
func (d *Directory) syncContent() error {
	err := fs.WalkDir(os.DirFS(d.path), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(d.path, name); {
		case err != nil:
		case entry.IsDir():
			err = statefile.SyncDirectory(d.fs, path)
		case entry.Type().IsRegular() && name != lockName: // Closing any descriptor of a file releases its lock.
			err = d.syncFile(path)
		}
		return ignoreInaccessible(err)
	})
	// The parent is the instance's directory, which is copied together with this one.
	for _, ancestor := range []string{"..", "../.."} {
		err = errors.Join(err, ignoreInaccessible(statefile.SyncDirectory(d.fs, filepath.Join(d.path, ancestor))))
	}
	return err
}

func (d *Directory) syncFile(path string) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ignoreInaccessible drops the errors of paths that hold no data of the store: lost+found, a temporary file that has
// been renamed, and an ancestor on a read-only file system.
func ignoreInaccessible(err error) error {
	for _, ignored := range []error{fs.ErrPermission, fs.ErrNotExist, syscall.EROFS, syscall.EINVAL} {
		if errors.Is(err, ignored) {
			return nil
		}
	}
	return err
}
