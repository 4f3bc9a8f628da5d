package faultfs

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/iomutex"
)

// file journals the old content of every range before it is written.
type file struct {
	vfs.File
	fs     *FS
	name   string
	inode  uint64
	lock   *iomutex.Mutex
	offset int64
}

func (f *FS) wrapFile(open func() (vfs.File, error)) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inner, err := open()
	if err != nil {
		return nil, err
	}
	info, err := inner.Stat()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	inode := getInode(info)
	f.openCounts[inode]++
	if f.inodeLocks[inode] == nil {
		f.inodeLocks[inode] = new(iomutex.Mutex)
	}
	return &file{File: inner, fs: f, name: info.Name(), inode: inode, lock: f.inodeLocks[inode]}, nil
}

func (f *file) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.openCounts[f.inode]--
	return nil
}

func (f *file) Read(data []byte) (int, error) {
	length, err := f.ReadAt(data, f.offset)
	f.offset += int64(length)
	if length > 0 {
		return length, nil
	}
	return 0, err
}

func (f *file) Write(data []byte) (int, error) {
	length, err := f.WriteAt(data, f.offset)
	f.offset += int64(length)
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.checkSpace("write", f.name); err != nil {
		return 0, err
	}
	f.lock.Lock()
	defer f.lock.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	overwrittenLength := max(0, min(int64(len(data)), info.Size()-offset))
	record := undoRecord{size: info.Size(), offset: offset, content: make([]byte, overwrittenLength)}
	if _, err := f.ReadAt(record.content, offset); err != nil {
		return 0, err
	}
	if err := f.fs.journal.appendUndoRecord(f.inode, record); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) Sync() error {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.fs.waitForDisk()
	if f.fs.isPowerCut.Load() {
		return nil
	}
	return ignoreNotExist(os.Remove(f.fs.journal.getUndoPath(f.inode)))
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo gives no durability, like sync_file_range.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Fd hides the descriptor, so that no write bypasses the journal.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

// directory records its entries in the journal when it is synced.
type directory struct {
	vfs.File
	fs *FS
	// root still refers to the directory after a rename.
	root *os.Root
}

func (d *directory) Sync() error {
	d.fs.waitForDisk()
	if d.fs.isPowerCut.Load() {
		return nil
	}
	d.fs.mutex.Lock()
	defer d.fs.mutex.Unlock()
	if err := d.fs.journal.saveListing(d.root.FS()); err != nil {
		return err
	}
	return d.fs.reclaimTrash()
}

func (d *directory) SyncData() error { return d.Sync() }

func (d *directory) Close() error { return errors.Join(d.File.Close(), d.root.Close()) }
