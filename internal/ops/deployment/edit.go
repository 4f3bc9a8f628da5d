package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/statefile"
)

const (
	// stagingName is the directory in which an edit writes its files.
	stagingName = ".edit"
	// commitName is the file that exists from the moment at which all files are staged until all are in place.
	commitName = ".edit.json"
)

// commitRecord is the content of commitName.
type commitRecord struct {
	Request string
	Change  *Change
}

func getCommitFile(directory string) statefile.File[*commitRecord] {
	return statefile.File[*commitRecord]{Path: filepath.Join(directory, commitName), OnDamage: statefile.Refuse}
}

// Edit runs edit as a transaction on the deployment in directory, and returns the edited deployment. If edit fails, no
// file changes. If the process ends while the files move into place, a call with an equal request completes the change
// instead of making another. request is the arbiter command that the operator must then repeat.
func Edit(directory, request string, edit func(*Deployment) (*Change, error)) (*Deployment, *Change, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, nil, fmt.Errorf("lock the deployment's directory: %w", err)
	}
	defer lock.Close()
	record, err := getCommitFile(directory).LoadValue()
	if err == nil && record == nil {
		record, err = stageEdit(directory, request, edit)
	}
	if err != nil {
		return nil, nil, err
	}
	if record.Request != request {
		return nil, nil, checkNoInterruptedEdit(directory)
	}
	d, err := commitEdit(directory)
	if err != nil {
		return nil, nil, errors.Join(err, checkNoInterruptedEdit(directory))
	}
	return d, record.Change, nil
}

func checkNoInterruptedEdit(directory string) error {
	record, err := getCommitFile(directory).LoadValue()
	if err != nil || record == nil {
		return err
	}
	return fmt.Errorf("the last change of %s is incomplete: repeat arbiter %s", directory, record.Request)
}

// stageEdit runs edit on symbolic links to the deployment's files. Every write replaces a link instead of following it,
// so the regular files in the staging directory are exactly the changed ones.
func stageEdit(directory, request string, edit func(*Deployment) (*Change, error)) (*commitRecord, error) {
	d, err := Load(directory)
	if err != nil {
		return nil, err
	}
	directory = d.Directory
	staging := filepath.Join(directory, stagingName)
	if err := os.RemoveAll(staging); err != nil {
		return nil, err
	}
	record := &commitRecord{Request: request}
	if err = errors.Join(d.linkFiles(staging), d.setDirectory(staging)); err == nil {
		record.Change, err = edit(d)
	}
	if err == nil {
		err = walkEntries(staging, fs.ModeDir, atomicfile.SyncDirectory)
	}
	if err != nil {
		return nil, errors.Join(errors.New(strings.ReplaceAll(err.Error(), staging, directory)), os.RemoveAll(staging))
	}
	return record, getCommitFile(directory).SaveValue(record)
}

// linkFiles mirrors the directories that an edit reads in staging. It omits data directories.
func (d *Deployment) linkFiles(staging string) error {
	authority := d.getAuthorityDirectory()
	directories := []string{d.Directory, filepath.Dir(authority), authority, filepath.Join(authority, "issued")}
	for _, instance := range slices.Concat(d.listDirectoryOwners(), d.RetiredInstances) {
		directories = append(directories, instance.Directory)
	}
	for _, source := range directories {
		entries, err := os.ReadDir(source)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		target := filepath.Join(staging, strings.TrimPrefix(source, d.Directory))
		err = errors.Join(err, os.MkdirAll(target, 0o700))
		for _, entry := range entries {
			path := filepath.Join(source, entry.Name())
			if info, statError := os.Stat(path); statError == nil && !info.IsDir() {
				err = errors.Join(err, os.Symlink(path, filepath.Join(target, entry.Name())))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commitEdit moves the staged files into place. It is idempotent.
func commitEdit(directory string) (*Deployment, error) {
	staging := filepath.Join(directory, stagingName)
	err := walkEntries(staging, 0, func(path string) error {
		return moveFile(path, filepath.Join(directory, strings.TrimPrefix(path, staging)))
	})
	if err != nil {
		return nil, err
	}
	d, err := Load(directory)
	if err != nil {
		return nil, err
	}
	if err := d.moveRetiredDirectories(); err != nil {
		return nil, err
	}
	if err := os.Remove(getCommitFile(directory).Path); err != nil {
		return nil, err
	}
	return d, errors.Join(atomicfile.SyncDirectory(directory), os.RemoveAll(staging))
}

// walkEntries calls visit for each entry under root that has entryType, which is 0 for a regular file.
func walkEntries(root string, entryType fs.FileMode, visit func(path string) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() != entryType {
			return err
		}
		return visit(path)
	})
}

// moveFile also works across file systems, such as to an admin directory on a removable disk.
func moveFile(source, target string) error {
	content, readError := os.ReadFile(source)
	info, statError := os.Stat(source)
	if err := errors.Join(readError, statError, os.MkdirAll(filepath.Dir(target), 0o700)); err != nil {
		return err
	}
	if err := atomicfile.Write(target, content, info.Mode().Perm()); err != nil {
		return err
	}
	return os.Remove(source)
}
