// Package devnettest gives tests the arbiter binary and devnets that run it.
package devnettest

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
)

// binaryDirectory is empty until buildBinary has run.
var binaryDirectory string

var buildBinary = sync.OnceValues(func() (path string, err error) {
	if path := os.Getenv("ARBITER_TEST_BINARY"); path != "" {
		return path, nil
	}
	binaryDirectory, err = os.MkdirTemp("", "arbiter-test-")
	if err != nil {
		return "", err
	}
	return devnet.BuildBinary(context.Background(), binaryDirectory)
})

// RunTests is the TestMain of a package that uses this one. It deletes the binary after the tests.
func RunTests(m *testing.M) {
	// By default the race detector delays every exit by a second, and the tests run thousands of processes.
	os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	m.Run()
	os.RemoveAll(binaryDirectory)
}

// GetBinary returns the path in ARBITER_TEST_BINARY, which scripts/test sets. Without that variable it builds the
// arbiter binary once per test process, with the race detector if the test has it.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// OpenDevnet returns a devnet with no process started. At the end of the test, it calls CheckLogs, and every running
// process must stop cleanly.
func OpenDevnet(t testing.TB, options deployment.Options) *devnet.Devnet {
	t.Helper()
	network, err := devnet.Open(GetBinary(t), t.TempDir(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		CheckLogs(t, slices.Concat(network.Processes, network.Workers)...)
		assert.NoError(t, network.Close())
	})
	return network
}

// CheckLogs fails the test if a process has reported a data race. If the test has failed, it prints the end of each
// log.
func CheckLogs(t testing.TB, processes ...*devnet.Process) {
	for _, process := range processes {
		log, err := os.ReadFile(process.LogPath)
		if _, report, found := strings.Cut(string(log), "WARNING: DATA RACE"); found {
			t.Errorf("data race in %s:%.6000s", process.Name, report)
		} else if err == nil && t.Failed() {
			t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail())
		}
	}
}
