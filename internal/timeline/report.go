package timeline

import (
	"cmp"
	"slices"
	"time"

	"arbiter/internal/platform/tasklog"
)

// MaxReportedTasks limits each list of tasks in a Report. It is over twice what 8,000 busy slots finish in a second.
const MaxReportedTasks = 8192

// Cursor is a position in the records of one executor process.
type Cursor struct {
	InstanceID      uint64 `json:"instanceId"`
	OwnTaskCount    uint64 `json:"ownTasks"`
	WorkerTaskCount uint64 `json:"workerTasks"`
}

// Report is an executor's answer to a replica. Its times are those of the executor's clock.
type Report struct {
	Time time.Time `json:"time"`
	// Cursor follows the tasks.
	Cursor      Cursor           `json:"cursor"`
	OwnTasks    []tasklog.Record `json:"ownTasks"`
	WorkerTasks []tasklog.Record `json:"workerTasks"`
	// Machines are those that the executor can use, with itself.
	Machines     []Machine `json:"machines"`
	BacklogCPUMs int64     `json:"backlogCpuMs"`
}

// MergeFleet combines the last reports of the executors, by name. The report of one that has not answered is nil.
func MergeFleet(reports map[string]*Report, nowUnixMs int64) *Fleet {
	fleet := &Fleet{TimeUnixMs: nowUnixMs, Machines: mergeMachines(reports)}
	for _, report := range reports {
		if report != nil {
			fleet.BacklogCPUMs += report.BacklogCPUMs
		}
	}
	var coreCount float64
	for _, machine := range fleet.Machines {
		fleet.SlotCount += machine.SlotCount
		fleet.ComputingCount += machine.ComputingCount
		fleet.WaitingCount += machine.WaitingCount
		fleet.IdleCount += machine.IdleCount
		if machine.IsExecutor {
			fleet.ExecutorCount++
		} else {
			fleet.WorkerCount++
		}
		if machine.State == StateActive {
			coreCount += float64(machine.SlotCount) * machine.Speed
		} else {
			fleet.InactiveCount++
		}
	}
	if fleet.BacklogCPUMs > 0 && coreCount > 0 {
		fleet.BacklogEndUnixMs = nowUnixMs + int64(float64(fleet.BacklogCPUMs)/coreCount)
	}
	return fleet
}

// mergeMachines prefers the executor with the largest backlog, because only the planning one measures the machines.
func mergeMachines(reports map[string]*Report) []Machine {
	var answers []*Report
	var unreachable Report
	for name, report := range reports {
		if report != nil {
			answers = append(answers, report)
		} else {
			unreachable.Machines = append(unreachable.Machines,
				Machine{Name: name, IsExecutor: true, State: StateUnreachable})
		}
	}
	slices.SortFunc(answers, func(a, b *Report) int {
		return cmp.Or(cmp.Compare(b.BacklogCPUMs, a.BacklogCPUMs),
			cmp.Compare(a.Cursor.InstanceID, b.Cursor.InstanceID))
	})
	// Workers that one executor lists under the same name stay apart.
	machines, sources := []Machine{}, map[string]*Report{}
	for _, report := range append(answers, &unreachable) {
		for _, machine := range report.Machines {
			if sources[machine.Name] = cmp.Or(sources[machine.Name], report); sources[machine.Name] == report {
				machines = append(machines, machine)
			}
		}
	}
	slices.SortStableFunc(machines, func(a, b Machine) int {
		switch {
		case a.IsExecutor == b.IsExecutor:
			return cmp.Compare(a.Name, b.Name)
		case a.IsExecutor:
			return -1
		}
		return 1
	})
	return machines
}
