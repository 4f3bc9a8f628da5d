package main

import (
	"fmt"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// listCPUs returns the CPUs of this process's affinity mask.
func listCPUs() ([]int, error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// startOnCPUs forks from a thread that is restricted to cpus, so that the child inherits the restriction.
func startOnCPUs(command *exec.Cmd, cpus []int) error {
	var mask unix.CPUSet
	for _, cpu := range cpus {
		mask.Set(cpu)
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread stays locked, so no other goroutine runs with its mask.
		if err := unix.SchedSetaffinity(0, &mask); err != nil {
			started <- fmt.Errorf("set the CPU affinity to %v: %w", cpus, err)
			return
		}
		started <- command.Start()
	}()
	return <-started
}
