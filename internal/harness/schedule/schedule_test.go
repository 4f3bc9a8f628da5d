package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

// simulateJobs runs jobs whose command is their duration, and returns each one's start time and CPU count.
func simulateJobs(t *testing.T, input string, cpus ...int) map[string]string {
	jobs, err := parseJobs(strings.NewReader(input))
	require.NoError(t, err)
	starts := map[string]string{}
	clocktest.RunTest(t, func(t *testing.T) {
		var mutex sync.Mutex
		var owners sync.Map
		start := time.Now()
		run := func(_ context.Context, j job, jobCPUs []int) result {
			mutex.Lock()
			starts[j.name] = fmt.Sprint(time.Since(start), " on ", len(jobCPUs))
			mutex.Unlock()
			assert.Subset(t, cpus, jobCPUs)
			for _, cpu := range jobCPUs {
				owner, isShared := owners.LoadOrStore(cpu, j.name)
				assert.False(t, isShared, "%s and %s share CPU %d", owner, j.name, cpu)
				defer owners.Delete(cpu)
			}
			duration, err := time.ParseDuration(j.command)
			time.Sleep(duration)
			return result{err: err}
		}
		require.NoError(t, runJobs(t.Context(), jobs, cpus, run, io.Discard))
	})
	return starts
}

func TestJobsStartInOrderOnDisjointCPUs(t *testing.T) {
	const input = "# comment\n4 a 10s\n\n1 b 3s\n2 c 20s\n6 d 1s\n1 e 1s\n"
	assert.Equal(t,
		map[string]string{"a": "0s on 4", "b": "0s on 1", "c": "3s on 2", "d": "23s on 6", "e": "24s on 1"},
		simulateJobs(t, input, 1, 3, 4, 5, 8, 9))
	assert.Equal(t,
		map[string]string{"a": "0s on 2", "b": "10s on 1", "c": "13s on 2", "d": "33s on 2", "e": "34s on 1"},
		simulateJobs(t, input, 6, 7))
}

func TestMalformedInputIsRefused(t *testing.T) {
	for _, input := range []string{"", "# comment", "0 name true", "two name true", "2 name"} {
		_, err := parseJobs(strings.NewReader(input))
		assert.Error(t, err, "input %q", input)
	}
}

func TestFailureIsReportedWithItsOutputAndStopsNoOtherJob(t *testing.T) {
	cpus, err := listCPUs()
	require.NoError(t, err)
	jobs := []job{{1, "first", "echo reason >&2; false | cat; echo unreachable"}, {1, "second", "echo done"}}
	var output strings.Builder
	require.EqualError(t, runJobs(t.Context(), jobs, cpus[:1], runCommand, &output), "1 of 2 jobs failed: first")
	assert.Regexp(t, `^== first FAILED \(exit status 1\) .*\nreason\n== second passed .*\ndone\n`+
		`== Failure of first:\n  reason\n$`, output.String())
}

func TestExcerptHasTheAssertionsAndNoProcessLog(t *testing.T) {
	noise := strings.Repeat("noise\n", 100)
	output := noise + "\tError Trace:\ta_test.go:1\n\tError:\tNot equal\n    a.go:2: log of node-1:\n" + noise +
		"    a.go:3: data race in node-2:\n\tRead at 0x1\n    a.go:2: log of node-3:\n" + noise
	assert.Equal(t, "  Error Trace:\ta_test.go:1\n  Error:\tNot equal\n  a.go:3: data race in node-2:\n  Read at 0x1\n",
		extractFailures([]byte(output)))

	longLine := "panic: " + strings.Repeat("x", 10*maxLineLength) + "\n"
	assert.Equal(t, strings.Repeat("  "+longLine[:maxLineLength]+"\n", maxExcerptLines),
		extractFailures([]byte(strings.Repeat(longLine, 100))))
	assert.Equal(t, strings.Repeat("  noise\n", linesPerFailure-1)+"  last\n", extractFailures([]byte(noise+"last")))
}

func TestCancellationStartsNoFurtherJob(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cause := errors.New("interrupted")
	run := func(_ context.Context, j job, _ []int) result {
		assert.Equal(t, "first", j.name)
		cancel(cause)
		return result{}
	}
	require.ErrorIs(t, runJobs(ctx, []job{{1, "first", ""}, {1, "second", ""}}, []int{0}, run, io.Discard), cause)
}

func TestCommandIsRestrictedToItsCPUs(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has CPU affinity")
	}
	cpus, err := listCPUs()
	require.NoError(t, err)
	lastCPU := cpus[len(cpus)-1]
	j := job{command: "echo $GOMAXPROCS; grep Cpus_allowed_list /proc/self/status"}
	finished := runCommand(t.Context(), j, []int{lastCPU})
	require.NoError(t, finished.err)
	assert.Equal(t, fmt.Sprintf("1\nCpus_allowed_list:\t%d\n", lastCPU), string(finished.output))
}
