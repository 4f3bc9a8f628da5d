package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrExposedSecret is returned for a secret file that every user of the host can read or write.
var ErrExposedSecret = errors.New("every user of this host can access the secret")

// ReadSecret is like ReadText, but returns ErrExposedSecret if the modes of a regular file and of all its parent
// directories give every user access to it. Access by the file's group is allowed, for mounted secrets.
func ReadSecret(path string) ([]byte, error) {
	const readWriteByOthers = 0o006
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode(); mode.IsRegular() && mode&readWriteByOthers != 0 && !hasPrivateAncestor(path) {
		return nil, fmt.Errorf("%w: %s has mode %#o, expected 0600; "+
			"change the mode, and replace the secret if it may have been read",
			ErrExposedSecret, path, mode.Perm())
	}
	return ReadText(path)
}

// hasPrivateAncestor reports whether other users are unable to search a directory above the target of path.
func hasPrivateAncestor(path string) bool {
	const searchByOthers fs.FileMode = 0o001
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return false
	}
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		if info, err := os.Stat(parent); err == nil && info.Mode()&searchByOthers == 0 {
			return true
		}
	}
	return false
}
