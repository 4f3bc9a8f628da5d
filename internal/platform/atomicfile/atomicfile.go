// Package atomicfile writes files durably, so that a crash leaves either the old content or the new content. It is
// for keys, configuration and other files that users handle. Package statefile stores a service's own state.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces the file at path with data.
func Write(path string, data []byte, mode fs.FileMode) error {
	return writeFile(path, mode, writeBytes(data), os.Rename)
}

// WriteFunc replaces the file at path with the output of write. If write fails, the file is unchanged.
func WriteFunc(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return writeFile(path, mode, write, os.Rename)
}

// Create is like Write, but returns an error that wraps fs.ErrExist if path exists.
func Create(path string, data []byte, mode fs.FileMode) error {
	err := writeFile(path, mode, writeBytes(data), os.Link)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create %s: %w", path, fs.ErrExist)
	}
	return err
}

// SyncDirectory makes the creation, renaming and removal of the directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeBytes(data []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}
}

func writeFile(
	path string, mode fs.FileMode, write func(io.Writer) error, publish func(source, target string) error,
) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(write(temporary), temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := publish(temporary.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}
