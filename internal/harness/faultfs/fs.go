// Package faultfs is a file system on real files that simulates power loss and full, slow or stalled disks.
//
// Every operation reaches the real files at once, so a killed process keeps its unsynced writes, as it does in the
// page cache. A journal directory records what is not yet synced, also across restarts, and DropUnsynced reverts it.
// No real fsync is issued. Only arbiter-bench and tests import this package.
package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/iomutex"
)

// Conditions describes the simulated disk. The zero value is a healthy disk without latency.
type Conditions struct {
	// Full fails every write and file creation with ENOSPC.
	Full bool `json:"full"`
	// Stalled blocks every sync until the conditions change.
	Stalled bool `json:"stalled"`
	// SyncLatency is the time before a sync takes effect.
	SyncLatency time.Duration `json:"syncLatency"`
}

// FS implements vfs.FS for the files under one root directory.
type FS struct {
	vfs.FS
	root       string
	journal    journal
	isPowerCut atomic.Bool
	// isClockSimulated is set by OpenSimulated.
	isClockSimulated bool

	// mutex orders changes to directories and guards the fields below.
	mutex             sync.Mutex
	conditions        Conditions
	conditionsChanged *sync.Cond
	// inodeLocks keeps a write from overlapping a sync of the same file.
	inodeLocks map[uint64]*iomutex.Mutex
	// openCounts holds the number of open handles of each inode.
	openCounts map[uint64]int
	// trash holds the paths of the removed files whose content is still kept.
	trash map[string]bool
}

// Open returns the file system for root, which it creates if needed. journalDirectory must be outside root, on the
// same device. If it does not exist, the present content of root counts as synced.
func Open(root, journalDirectory string) (*FS, error) {
	f := &FS{
		FS: vfs.Default, root: root, journal: journal(journalDirectory),
		inodeLocks: map[uint64]*iomutex.Mutex{}, openCounts: map[uint64]int{}, trash: map[string]bool{},
	}
	names, _ := fs.Glob(os.DirFS(journalDirectory), "trash-*") // Only an invalid pattern is an error.
	for _, name := range names {
		f.trash[f.PathJoin(journalDirectory, name)] = true
	}
	f.conditionsChanged = sync.NewCond(&f.mutex)
	if err := os.MkdirAll(root, directoryMode); err != nil {
		return nil, err
	}
	return f, f.journal.initialize(root)
}

// OpenSimulated is Open for a test on a simulated clock. The syncs of pebble.Open neither stall nor take time: it
// holds a sync.Mutex during them, and a goroutine that waits for that mutex would stop the clock for good.
func OpenSimulated(root, journalDirectory string) (*FS, error) {
	f, err := Open(root, journalDirectory)
	if err == nil {
		f.isClockSimulated = true
	}
	return f, err
}

func isCalledByPebbleOpen() bool { return bytes.Contains(debug.Stack(), []byte("/pebble/v2.Open(")) }

// CutPower makes every later sync ineffective, so that a process can stop cleanly before DropUnsynced.
func (f *FS) CutPower() { f.isPowerCut.Store(true) }

// SetConditions replaces the conditions.
func (f *FS) SetConditions(conditions Conditions) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.conditions = conditions
	f.conditionsChanged.Broadcast()
}

func (f *FS) checkSpace(operation, name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.conditions.Full {
		return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

func (f *FS) waitForDisk() {
	f.mutex.Lock()
	if f.isClockSimulated && f.conditions != (Conditions{}) && isCalledByPebbleOpen() {
		f.mutex.Unlock()
		return
	}
	for f.conditions.Stalled {
		f.conditionsChanged.Wait()
	}
	latency := f.conditions.SyncLatency
	f.mutex.Unlock()
	time.Sleep(latency)
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace("create", name); err != nil {
		return nil, err
	}
	return f.wrapFile(func() (vfs.File, error) {
		if err := f.retainFile(name); err != nil {
			return nil, err
		}
		return f.FS.Create(name, category)
	})
}

// Open implements vfs.FS. A read-only handle can sync its file, as on Linux.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	root, err := os.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	inner, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &directory{File: inner, fs: f, root: root}, nil
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.retainFile(newName); err != nil {
		return err
	}
	return f.FS.Rename(oldName, newName)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if entries, _ := os.ReadDir(name); len(entries) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	return os.Rename(name, f.newTrashPath())
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	entries, _ := os.ReadDir(name)
	for _, entry := range entries {
		if err := f.RemoveAll(f.PathJoin(name, entry.Name())); err != nil {
			return err
		}
	}
	return ignoreNotExist(f.Remove(name))
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
