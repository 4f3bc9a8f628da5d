package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"arbiter/internal/platform/statefile"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spaceProbeSize     = 4 << 20
	spaceProbeInterval = 200 * time.Millisecond
)

// spaceWaiter turns a full disk into a stalled one: writes wait for space instead of failing, which Pebble would
// treat as fatal.
type spaceWaiter struct {
	fs          vfs.FS
	probePath   string
	waiterCount atomic.Int64
	isStopped   atomic.Bool
}

func (w *spaceWaiter) wait() {
	w.waiterCount.Add(1)
	defer w.waiterCount.Add(-1)
	for !w.isStopped.Load() {
		err := statefile.WriteSyncedFile(w.fs, w.probePath, make([]byte, spaceProbeSize))
		if !errors.Is(errors.Join(err, w.fs.RemoveAll(w.probePath)), syscall.ENOSPC) {
			return
		}
		time.Sleep(spaceProbeInterval)
	}
}
