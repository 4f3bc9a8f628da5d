package cost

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

// Meter measures the CPU time of one goroutine. Time in which its thread is not scheduled does not count.
type Meter struct{ start time.Duration }

// StartMeter locks the calling goroutine to its thread until Stop. Only that goroutine may use the meter.
func StartMeter() Meter {
	runtime.LockOSThread()
	return Meter{start: readThreadCPUTime()}
}

// Stop releases the thread.
func (Meter) Stop() { runtime.UnlockOSThread() }

// GetCPUTime returns the CPU time since StartMeter.
func (m Meter) GetCPUTime() time.Duration { return readThreadCPUTime() - m.start }

// SpendUntil hashes until the meter shows cost or ctx ends. reportStep receives the meter's reading after each hash.
func (m Meter) SpendUntil(ctx context.Context, cost time.Duration, reportStep func(time.Duration)) error {
	padding := make([]byte, paddingSize)
	for spent := m.GetCPUTime(); spent < cost && ctx.Err() == nil; spent = m.GetCPUTime() {
		reportStep(spent)
		digest := sha256.Sum256(padding)
		copy(padding, digest[:])
	}
	return ctx.Err()
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		panic(fmt.Sprintf("read the thread's CPU clock: %v", err))
	}
	return time.Duration(reading.Nano())
}
