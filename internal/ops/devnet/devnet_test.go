package devnet

import (
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
)

func startScript(t *testing.T, script string) *Process {
	process := NewProcess(&deployment.Instance{Name: "script", Directory: t.TempDir()}, "sh", "-c", script)
	require.NoError(t, process.Start())
	t.Cleanup(process.Kill)
	return process
}

func TestReserveBlockNeedsEveryPort(t *testing.T) {
	lock, lockPort, err := reserveAnyBlock()
	require.NoError(t, err)
	_, err = reserveBlock(lockPort)
	assert.ErrorIs(t, err, syscall.EADDRINUSE)

	leftover, err := listenOnLoopback(lockPort + portsPerBlock - 1)
	require.NoError(t, err)
	defer leftover.Close()
	require.NoError(t, lock.Close())
	_, err = reserveBlock(lockPort)
	assert.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestStopResumesAPausedProcessAndReportsItsStatus(t *testing.T) {
	process := startScript(t, `trap 'echo terminating; exit 3' TERM; echo started; while :; do sleep 0.05; done`)
	require.Eventually(t, func() bool { return process.ReadLogTail() == "started" }, time.Minute, pollInterval)
	assert.Error(t, process.Start(), "the process is running")
	process.Signal(syscall.SIGSTOP)

	var exitError *exec.ExitError
	require.ErrorAs(t, process.Stop(), &exitError)
	assert.Equal(t, 3, exitError.ExitCode())
	assert.Equal(t, "started\nterminating", process.ReadLogTail())
	assert.NoError(t, process.Stop(), "the process has already stopped")
}

func TestUsageAccumulatesAcrossRestarts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the usage of a running process needs /proc")
	}
	const cpuTime = 50 * time.Millisecond
	process := startScript(t, "while :; do :; done")
	require.Eventually(t, func() bool { return process.GetUsage().CPUTime > cpuTime }, time.Minute, pollInterval)
	process.Kill()
	process.Command = []string{"sleep", "60"}
	require.NoError(t, process.Start())
	assert.GreaterOrEqual(t, process.GetUsage().CPUTime, cpuTime)
	assert.Positive(t, process.GetUsage().PeakRSSBytes)
}
