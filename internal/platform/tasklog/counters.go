package tasklog

import (
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const loopbackInterface = "lo"

// Counters holds cumulative readings of the operating system. All but ProcessCPUTime are zero without Linux's /proc.
type Counters struct {
	// ProcessCPUTime, DiskReadBytes and DiskWrittenBytes are those of the process.
	ProcessCPUTime   time.Duration `json:"processCpuTimeNs"`
	DiskReadBytes    uint64        `json:"diskReadBytes"`
	DiskWrittenBytes uint64        `json:"diskWrittenBytes"`
	// PeakRSSBytes is the process's highest resident memory.
	PeakRSSBytes uint64 `json:"peakRssBytes"`
	// These times are summed over the cores in the process's CPU affinity, whichever process used them. StolenTime is
	// what a hypervisor gave to other machines.
	BusyTime   time.Duration `json:"busyTimeNs"`
	IdleTime   time.Duration `json:"idleTimeNs"`
	IOWaitTime time.Duration `json:"ioWaitTimeNs"`
	StolenTime time.Duration `json:"stolenTimeNs"`
	// SentBytes and ReceivedBytes cover all of the machine's network interfaces except the loopback interface.
	SentBytes     uint64 `json:"sentBytes"`
	ReceivedBytes uint64 `json:"receivedBytes"`
	LoopbackBytes uint64 `json:"loopbackBytes"`
}

// ReadCounters returns the counters of the calling process. Those that cannot be read are zero.
func ReadCounters() (counters Counters) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		counters.ProcessCPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	process, err := system.Self()
	if err != nil {
		return counters
	}
	disk, _ := process.IO()
	counters.DiskReadBytes, counters.DiskWrittenBytes = disk.ReadBytes, disk.WriteBytes
	status, _ := process.NewStatus()
	counters.PeakRSSBytes = status.VmHWM
	statistics, _ := system.Stat()
	for number, core := range statistics.CPU {
		if slices.Contains(status.CpusAllowedList, uint64(number)) {
			counters.BusyTime += toDuration(core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ)
			counters.IdleTime += toDuration(core.Idle)
			counters.IOWaitTime += toDuration(core.Iowait)
			counters.StolenTime += toDuration(core.Steal)
		}
	}
	interfaces, _ := process.NetDev()
	counters.LoopbackBytes = interfaces[loopbackInterface].TxBytes
	delete(interfaces, loopbackInterface)
	total := interfaces.Total()
	counters.SentBytes, counters.ReceivedBytes = total.TxBytes, total.RxBytes
	return counters
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
