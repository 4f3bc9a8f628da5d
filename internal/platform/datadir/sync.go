package datadir

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteSyncedFile creates a file with durable content. The caller syncs the directory.
func WriteSyncedFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, bytes.NewReader(content))
	return errors.Join(err, file.Sync(), file.Close())
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReplaceSyncedFile replaces the content of a file atomically and durably.
func ReplaceSyncedFile(fs vfs.FS, path string, content []byte) error {
	if err := WriteSyncedFile(fs, path+".new", content); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}
