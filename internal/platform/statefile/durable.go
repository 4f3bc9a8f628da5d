package statefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteSyncedFile creates a file with durable content, which it may modify. The caller syncs the directory.
func WriteSyncedFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = restrictToOwner(file); err == nil && len(content) > 0 {
		_, err = file.Write(content)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// restrictToOwner has no effect on a file system without permissions.
func restrictToOwner(file vfs.File) error {
	if osFile, hasMode := file.(interface{ Chmod(os.FileMode) error }); hasMode {
		return osFile.Chmod(0o600)
	}
	return nil
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// replaceFile uses a random temporary name, because several processes may write one path.
func replaceFile(fs vfs.FS, path string, content []byte) error {
	temporaryPath := fs.PathJoin(fs.PathDir(path), fmt.Sprintf(".%s.%s.tmp", fs.PathBase(path), rand.Text()))
	err := WriteSyncedFile(fs, temporaryPath, content)
	if err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // It may not exist.
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// Quarantine durably renames an unusable file or directory to name, in the same directory, and returns its new path.
// It overwrites nothing: if name exists, it takes the first free one of name-2, name-3 and so on.
func Quarantine(fs vfs.FS, path, name string) (string, error) {
	directory := fs.PathDir(path)
	usedNames, err := fs.List(directory)
	if err != nil {
		return "", err
	}
	freeName := name
	for number := 2; slices.Contains(usedNames, freeName); number++ {
		freeName = fmt.Sprintf("%s-%d", name, number)
	}
	newPath := fs.PathJoin(directory, freeName)
	if err := fs.Rename(path, newPath); err != nil {
		return "", err
	}
	return newPath, SyncDirectory(fs, directory)
}
