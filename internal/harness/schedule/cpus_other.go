//go:build !linux

package main

import (
	"os/exec"
	"runtime"
)

// Without CPU affinity, a CPU is only a unit of the limit on concurrent jobs.

func listCPUs() ([]int, error) { return make([]int, runtime.NumCPU()), nil }

func startOnCPUs(command *exec.Cmd, _ []int) error { return command.Start() }
