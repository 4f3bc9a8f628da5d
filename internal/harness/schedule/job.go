package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

type job struct {
	cpuCount int
	name     string
	command  string
}

type result struct {
	output  []byte
	cpuTime time.Duration
	err     error
}

var jobPattern = regexp.MustCompile(`^([1-9][0-9]{0,3})\s+(\S+)\s+(.+)$`)

func parseJobs(input io.Reader) ([]job, error) {
	var jobs []job
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		line := strings.TrimSpace(scanner.Text())
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		fields := jobPattern.FindStringSubmatch(line)
		if fields == nil {
			return nil, fmt.Errorf("job is %q, expected CPU_COUNT NAME COMMAND", line)
		}
		cpuCount, _ := strconv.Atoi(fields[1]) // jobPattern admits only valid numbers.
		jobs = append(jobs, job{cpuCount: cpuCount, name: fields[2], command: fields[3]})
	}
	if len(jobs) == 0 && scanner.Err() == nil {
		return nil, errors.New("the standard input has no job")
	}
	return jobs, scanner.Err()
}

// runCommand runs the job's command on cpus. The end of ctx sends SIGTERM to its process group.
func runCommand(ctx context.Context, j job, cpus []int) result {
	// With a pipe instead of a file, a leaked child would delay the job's end.
	log, err := os.CreateTemp("", "arbiter-job-")
	if err != nil {
		return result{err: err}
	}
	defer os.Remove(log.Name())
	defer log.Close()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", j.command)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", len(cpus)))
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	if err := startOnCPUs(command, cpus); err != nil {
		return result{err: err}
	}
	exitError := command.Wait()
	output, readError := os.ReadFile(log.Name())
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return result{output: output, cpuTime: cpuTime, err: errors.Join(exitError, readError)}
}
