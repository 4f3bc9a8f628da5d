package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spaceProbeSize     = 4 << 20
	spaceProbeInterval = 200 * time.Millisecond
)

// spaceWaiter turns a full disk into a stalled one: writes wait for space instead of failing, which Pebble would
// treat as fatal.
type spaceWaiter struct {
	fs        vfs.FS
	probePath string
	isWaiting atomic.Bool
	isStopped atomic.Bool
}

func (w *spaceWaiter) wait() {
	w.isWaiting.Store(true)
	defer w.isWaiting.Store(false)
	for !w.isStopped.Load() {
		err := writeSyncedFile(w.fs, w.probePath, make([]byte, spaceProbeSize))
		if !errors.Is(errors.Join(err, w.fs.RemoveAll(w.probePath)), syscall.ENOSPC) {
			return
		}
		time.Sleep(spaceProbeInterval)
	}
}
