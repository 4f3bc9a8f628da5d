package timetable

import (
	"fmt"
	"strings"

	"arbiter/internal/platform/cliutil"
)

const maxPrintedMachines = 24

// String returns the three values in seconds.
func (q Quantiles) String() string {
	return fmt.Sprintf("%.2f / %.2f / %.2f", q.Half/1000, q.Ninety/1000, q.Last/1000)
}

// AddRows appends the table as text.
func (t *Table) AddRows(text *cliutil.Table) {
	text.AddRow(fmt.Sprintf("Where the time goes. Times are seconds from %s, and triples are half / 90%% / last.",
		t.ZeroEvent))
	text.AddRow()
	text.AddRow("last root at the bridge", fmt.Sprintf("%.2f", t.DelayMs/1000))
	text.AddRow("limit", fmt.Sprintf("%.2f: %s", t.FloorMs/1000, t.FloorBasis))
	text.AddRow("proving can start", fmt.Sprintf("%.2f", t.StartAtMs/1000))
	text.AddRow("roots arrive", t.RootsAtMs)
	if len(t.Phases) > 0 {
		text.AddRow("machines finish", t.MachinesAtMs)
		text.AddRow("slots until 90%", fmt.Sprintf(
			"%.0f%% computing, %.0f%% waiting for a core, %.0f%% waiting for data, %.0f%% idle",
			t.Slots.Computing, t.Slots.WaitingForCore, t.Slots.WaitingForData, t.Slots.Idle))
		var causes []string
		for _, cause := range t.CriticalPath {
			causes = append(causes, fmt.Sprintf("%.2f %s", cause.DurationMs/1000, cause.Name))
		}
		text.AddRow("why the last was last", strings.Join(causes, ", "))
	}
	text.AddRow("CPU seconds", fmt.Sprintf(
		"%.1f: %.1f done, %.1f duplicate, %.1f lost, %.1f confirming, %.1f unrecorded; the limit is %.1f",
		t.CPU.Total, t.CPU.Done, t.CPU.Duplicate, t.CPU.Lost, t.CPU.Confirm, t.CPU.Unrecorded, t.CPU.Floor))
	if s := t.Scheduler; s.Name != "" {
		text.AddRow("scheduler", fmt.Sprintf("%s: %.2f cores beside its tasks, at most %s",
			s.Name, s.Cores, formatSize(s.PeakRSSBytes)))
	}
	text.AddRow("rollup nodes send until 90%", formatSize(t.OriginBytes))
	if len(t.Unmeasured) > 0 {
		text.AddRow("not measured", strings.Join(t.Unmeasured, ", "))
	}
	if len(t.Phases) > 0 {
		text.AddRow()
		text.AddRow("PHASE", "TASKS", "FINISH", "WAIT FOR A SLOT", "WAIT FOR DATA", "COMPUTE")
	}
	for _, p := range t.Phases {
		text.AddRow(p.Kind, p.TaskCount, p.EndedAtMs, p.SlotWaitMs, p.DataWaitMs, p.ComputeMs)
	}
	text.AddRow()
	text.AddRow("UNTIL 90%", "SLOTS", "OWN CORES", "BUSY CORES", "DISK WAIT", "STOLEN", "SENT", "LOOPBACK",
		"DISK READ", "DISK WRITTEN")
	for _, m := range t.Machines[:min(len(t.Machines), maxPrintedMachines)] {
		text.AddRow(m.Name, m.SlotCount, m.ProcessCores, m.BusyCores, m.DiskWaitCores, m.StolenCores,
			formatSize(m.SentBytes), formatSize(m.LoopbackBytes), formatSize(m.DiskReadBytes),
			formatSize(m.DiskWrittenBytes))
	}
	if count := len(t.Machines) - maxPrintedMachines; count > 0 {
		text.AddRow(fmt.Sprintf("%d more in --json", count))
	}
}

func formatSize(size uint64) string { return fmt.Sprintf("%.1f MB", float64(size)/1e6) }
