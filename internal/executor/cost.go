package executor

/*
#include <stdint.h>
#include <time.h>

static int64_t read_clock_ns(clockid_t clock) {
	struct timespec reading = {0};
	clock_gettime(clock, &reading);
	return (int64_t)reading.tv_sec * 1000000000 + reading.tv_nsec;
}

static int64_t read_thread_cpu_ns(void) { return read_clock_ns(CLOCK_THREAD_CPUTIME_ID); }

// compute_until returns once the thread's CPU clock has reached cpu_end_ns, or timeout_ns of real time have passed.
static void compute_until(int64_t cpu_end_ns, int64_t timeout_ns) {
	int64_t deadline_ns = read_clock_ns(CLOCK_MONOTONIC) + timeout_ns;
	while (read_thread_cpu_ns() < cpu_end_ns && read_clock_ns(CLOCK_MONOTONIC) < deadline_ns) {
		for (volatile int count = 0; count < 50000; count++) {
		}
	}
}
*/
import "C"

import (
	"context"
	"runtime"
	"time"
)

// paddingStepDuration is the real time between two reports of progress, and the longest delay of a cancellation.
const paddingStepDuration = 100 * time.Millisecond

// runWithCost calls execute and, if that succeeds, computes until the thread has used cost of CPU time in all.
// Time in which the thread is not scheduled does not count.
//
// The computation is native code, like a real prover's. The Go runtime would preempt a Go loop every 10 ms, and a
// locked thread then sleeps until another one wakes it. See journal/three-host-cpu.md.
func runWithCost(ctx context.Context, cost time.Duration, reportStep func(), execute func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpuEndTime := readThreadCPUTime() + cost
	if err := execute(); err != nil {
		return err
	}
	for readThreadCPUTime() < cpuEndTime && ctx.Err() == nil {
		C.compute_until(C.int64_t(cpuEndTime), C.int64_t(paddingStepDuration))
		reportStep()
	}
	return ctx.Err()
}

func readThreadCPUTime() time.Duration { return time.Duration(C.read_thread_cpu_ns()) }
