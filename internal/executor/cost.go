package executor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// paddingSize is the number of bytes hashed between two readings of the CPU clock: tens of microseconds of work.
const paddingSize = 64 << 10

// runWithCost calls execute and, if that succeeds, hashes until the thread has used cost of CPU time in all.
// Time in which the thread is not scheduled does not count. reportStep is called after each hash.
func runWithCost(ctx context.Context, cost time.Duration, reportStep func(), execute func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readThreadCPUTime()
	if err := execute(); err != nil {
		return err
	}
	padding := make([]byte, paddingSize)
	for readThreadCPUTime()-start < cost && ctx.Err() == nil {
		digest := sha256.Sum256(padding)
		copy(padding, digest[:])
		reportStep()
	}
	return ctx.Err()
}

// measureThreadCPUTime calls work, and returns the CPU time that it has used on the calling goroutine.
func measureThreadCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readThreadCPUTime()
	work()
	return readThreadCPUTime() - start
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		panic(fmt.Sprintf("read the thread's CPU clock: %v", err))
	}
	return time.Duration(reading.Nano())
}
