package service

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// Garbage may fill the Go runtime's memory up to smallHeapLimit, and the whole process up to residentBudget.
	// The executable and Pebble's cache and memtables take 90 to 200 MB of the latter.
	smallHeapLimit = 300 << 20
	residentBudget = 425 << 20
	// minGarbageBytes also covers the runtime's own structures.
	minGarbageBytes     = 48 << 20
	memoryLimitInterval = 100 * time.Millisecond
)

// LimitGarbage keeps the collector from doubling a large heap, until ctx ends. The limit follows the live memory,
// because a fixed one would make the collector run continuously once the state outgrew it.
// gcPercent applies below the limit, and getExtraBytes raises it. An operator's GOMEMLIMIT or GOGC stays as it is.
func LimitGarbage(ctx context.Context, gcPercent int, getExtraBytes func() uint64) error {
	if os.Getenv("GOMEMLIMIT") != "" || os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetMemoryLimit(smallHeapLimit)
	debug.SetGCPercent(gcPercent)
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
	}
	for Sleep(ctx, memoryLimitInterval) {
		metrics.Read(samples)
		liveBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64()
		fragmentedBytes := samples[2].Value.Uint64()
		garbageBytes := minGarbageBytes + liveBytes/8 + getExtraBytes()
		minLimit := min(smallHeapLimit, residentBudget-min(residentBudget, measureExternalBytes()))
		debug.SetMemoryLimit(int64(max(minLimit, liveBytes+fragmentedBytes+garbageBytes)))
	}
	return nil
}

// measureExternalBytes returns the resident memory that the Go runtime does not manage. It is 0 without /proc.
func measureExternalBytes() uint64 {
	var totalPageCount, residentPageCount uint64
	content, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(content), &totalPageCount, &residentPageCount)
	residentBytes := residentPageCount * uint64(os.Getpagesize())
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	runtimeBytes := samples[0].Value.Uint64() - samples[1].Value.Uint64()
	return residentBytes - min(residentBytes, runtimeBytes)
}
