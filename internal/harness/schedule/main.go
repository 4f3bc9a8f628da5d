// Command schedule runs shell commands concurrently, each on CPUs that no other one uses.
//
// Each line of the standard input is a job: "CPU_COUNT NAME COMMAND". Empty lines and lines that start with # are
// ignored. Jobs start in the order of their lines, so the longest should come first. A job that requests more CPUs
// than this process has gets all of them.
//
// When a job ends, schedule prints its duration and its output. A failure stops no other job, and makes the exit
// status 1. The output ends with the assertions of each failed job, because a reader may keep only its end.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

func main() {
	if err := runSchedule(); err != nil {
		fmt.Fprintln(os.Stderr, "schedule:", err)
		os.Exit(1)
	}
}

func runSchedule() error {
	jobs, err := parseJobs(os.Stdin)
	if err != nil {
		return err
	}
	cpus, err := listCPUs()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// GOMAXPROCS is below the size of the affinity mask under a container's CPU quota.
	cpus = cpus[:min(len(cpus), runtime.GOMAXPROCS(0))]
	return runJobs(ctx, jobs, cpus, runCommand, os.Stdout)
}
