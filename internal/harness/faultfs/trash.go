package faultfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// newTrashPath returns the path that keeps a file which the caller is about to remove or replace. The caller holds
// the mutex.
func (f *FS) newTrashPath() string {
	path := f.journal.newTrashPath()
	f.trash[path] = true
	return path
}

// retainFile keeps the regular file at path, if there is one, before it is replaced. The caller holds the mutex.
func (f *FS) retainFile(path string) error {
	if info, err := os.Lstat(path); err != nil || info.IsDir() {
		return ignoreNotExist(err)
	}
	return os.Link(path, f.newTrashPath())
}

// reclaimTrash frees the content of each removed file that is closed and that no power loss can restore. The inode
// stays allocated, because the journal identifies files by it. The caller holds the mutex.
func (f *FS) reclaimTrash() error {
	if len(f.trash) == 0 {
		return nil
	}
	restorable := map[uint64]bool{}
	err := filepath.Walk(f.root, func(_ string, info fs.FileInfo, err error) error {
		if err != nil || !info.IsDir() {
			return ignoreNotExist(err)
		}
		return f.journal.markRestorable(getInode(info), restorable)
	})
	for path := range f.trash {
		if err == nil {
			err = f.reclaimFile(path, restorable)
		}
	}
	return err
}

func (f *FS) reclaimFile(path string, restorable map[uint64]bool) error {
	info, err := os.Lstat(path)
	if err == nil && (restorable[getInode(info)] || f.openCounts[getInode(info)] > 0) {
		return nil
	}
	delete(f.trash, path)
	switch {
	case err != nil || info.IsDir():
		return ignoreNotExist(err)
	case info.Sys().(*syscall.Stat_t).Nlink > 1:
		return os.Remove(path)
	default:
		return os.Truncate(path, 0)
	}
}

// markRestorable marks an inode and everything below it in the synced listings.
func (j journal) markRestorable(inode uint64, restorable map[uint64]bool) error {
	if restorable[inode] {
		return nil
	}
	restorable[inode] = true
	entries, err := j.loadListing(inode)
	for _, child := range entries {
		if err == nil {
			err = j.markRestorable(child, restorable)
		}
	}
	return err
}
