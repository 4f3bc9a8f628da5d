package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"arbiter/internal/node/recorder"
)

// damageRandomFile flips a bit of one file, zeroes its end, truncates it or deletes it. It changes only the bytes
// before a file's trailing zeros, so that it never picks unused, preallocated space.
func damageRandomFile(directory string, random *rand.Rand) (description string, err error) {
	var paths []string
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == recorder.DirectoryName {
			return filepath.SkipDir // No promise depends on those files, which would outnumber the others.
		}
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for _, path := range shuffle(random, paths) {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if usedLength := len(bytes.TrimRight(content, "\x00")); usedLength > 0 {
			offset := random.IntN(usedLength)
			method, err := damageFile(path, content, offset, random)
			return fmt.Sprintf("%s at offset %d of %d in %s", method, offset, usedLength, path), err
		}
	}
	return "", fmt.Errorf("%s has no file to damage", directory)
}

// changeFileMetadata does to each file what one of chown -R, chmod -R, touch and cp -al does. No content changes.
func changeFileMetadata(directory string, random *rand.Rand) error {
	link := directory + "-link"
	change := choose(random, []func(path string) error{
		func(path string) error { return os.Chown(path, os.Getuid(), os.Getgid()) },
		func(path string) error { return os.Chmod(path, 0o660) },
		func(path string) error { return os.Chtimes(path, time.Now(), time.Now()) },
		func(path string) error { return errors.Join(os.Link(path, link), os.Remove(link)) },
	})
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = change(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The running replica has deleted the file.
		}
		return err
	})
}

func damageFile(path string, content []byte, offset int, random *rand.Rand) (method string, err error) {
	switch random.IntN(4) {
	case 0:
		return "deletion", os.Remove(path)
	case 1:
		return "truncation", os.Truncate(path, int64(offset))
	case 2:
		clear(content[offset:])
		return "zeros", os.WriteFile(path, content, 0)
	default:
		content[offset] ^= 1 << random.IntN(8)
		return "bit flip", os.WriteFile(path, content, 0)
	}
}
