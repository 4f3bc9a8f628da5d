package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

type runFunction func(ctx context.Context, j job, cpus []int) result

type finishedJob struct {
	job
	result
	cpus  []int
	start time.Time
}

// runJobs returns an error unless every job has run and succeeded. No job overtakes an earlier one that waits for
// CPUs, so small jobs cannot starve a large one.
func runJobs(ctx context.Context, jobs []job, cpus []int, run runFunction, output io.Writer) error {
	start, freeCPUs, finished := time.Now(), slices.Clone(cpus), make(chan finishedJob)
	var failedNames []string
	var excerpts strings.Builder
	waitForJob := func() {
		f := <-finished
		freeCPUs = append(freeCPUs, f.cpus...)
		verdict := "passed"
		if f.err != nil {
			verdict = fmt.Sprintf("FAILED (%v)", f.err)
			failedNames = append(failedNames, f.name)
			fmt.Fprintf(&excerpts, "== Failure of %s:\n%s", f.name, extractFailures(f.output))
		}
		fmt.Fprintf(output, "== %s %s in %.1f s on %d CPUs (start at %.0f s, CPU time %.0f s)\n%s", f.name, verdict,
			time.Since(f.start).Seconds(), len(f.cpus), f.start.Sub(start).Seconds(), f.cpuTime.Seconds(), f.output)
	}
	for _, j := range jobs {
		cpuCount := min(j.cpuCount, len(cpus))
		for len(freeCPUs) < cpuCount {
			waitForJob()
		}
		if ctx.Err() != nil {
			break
		}
		jobCPUs := slices.Clone(freeCPUs[:cpuCount])
		freeCPUs = freeCPUs[cpuCount:]
		go func() {
			jobStart := time.Now()
			finished <- finishedJob{job: j, result: run(ctx, j, jobCPUs), cpus: jobCPUs, start: jobStart}
		}()
	}
	for len(freeCPUs) < len(cpus) {
		waitForJob()
	}
	fmt.Fprint(output, excerpts.String())
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("%d of %d jobs failed: %s", len(failedNames), len(jobs), strings.Join(failedNames, ", "))
	}
	fmt.Fprintf(output, "== %d jobs passed in %.0f s on %d CPUs\n", len(jobs), time.Since(start).Seconds(), len(cpus))
	return nil
}
