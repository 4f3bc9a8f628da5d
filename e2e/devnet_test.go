package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/devnet"
)

var resolvedLine = regexp.MustCompile(`(?m)^epoch \d+ resolved`)

func TestDevnetSettlesUnderAttackAndResumes(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "a user's devnet")
	output := runArbiter(t, "devnet", "--epochs", "3", "--data-dir", directory, "--blocks-per-epoch", "600")
	assert.Equal(t, []string{"epoch 1 resolved", "epoch 2 resolved", "epoch 3 resolved"},
		resolvedLine.FindAllString(output, -1))
	assert.Len(t, regexp.MustCompile(`(?m)^epoch 2 eliminated`).FindAllString(output, -1), 3, output)

	resumed := resolvedLine.FindAllString(runArbiter(t, "devnet", "--epochs", "1", "--data-dir", directory), -1)
	require.Len(t, resumed, 1)
	assert.NotContains(t, output, resumed[0])
}

func TestDevnetDescriptorRestartsAReplica(t *testing.T) {
	t.Parallel()
	parent, descriptor := startDevnetCommand(t)
	assert.Contains(t, runFailingArbiter(t, "devnet", "--data-dir", filepath.Dir(descriptor.Genesis)),
		filepath.Dir(descriptor.Genesis))

	replica := descriptor.Replicas[0]
	require.NoError(t, syscall.Kill(replica.PID, syscall.SIGKILL))
	waitForHTTPState(t, replica.MetricsURL, false)
	require.NoError(t, os.RemoveAll(replica.DataDir))
	restarted := newArbiterCommand(t, replica.Command[1:]...)
	restarted.Path = replica.Command[0]
	require.NoError(t, restarted.Start())
	waitForHTTPState(t, replica.RPCURL+"/v1/roots/1", true)

	for _, command := range []*exec.Cmd{parent, restarted} {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	}
	for _, child := range slices.Concat(descriptor.Replicas, descriptor.Services) {
		assert.ErrorIs(t, syscall.Kill(child.PID, 0), syscall.ESRCH, child.Name)
	}
}

func TestDevnetChildrenExitWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	parent, descriptor := startDevnetCommand(t)
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	for _, child := range slices.Concat(descriptor.Replicas, descriptor.Services) {
		waitForHTTPState(t, child.MetricsURL, false)
	}
}

func startDevnetCommand(t *testing.T) (command *exec.Cmd, descriptor devnet.Descriptor) {
	command = newArbiterCommand(t, "devnet", "--data-dir", "relative", "--attack", "none",
		"--window", "1s", "--epoch-interval", "1s", "--blocks-per-epoch", "60")
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		encoded, err := os.ReadFile(filepath.Join(command.Dir, "relative", devnet.DescriptorName))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &descriptor))
	}, hangTimeout, 20*time.Millisecond)
	require.Len(t, descriptor.Replicas, 3)
	return command, descriptor
}

// waitForHTTPState waits until a GET of url succeeds, or until it fails.
func waitForHTTPState(t *testing.T, url string, expectSuccess bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		response, err := http.Get(url)
		if err == nil {
			response.Body.Close()
		}
		return (err == nil && response.StatusCode == http.StatusOK) == expectSuccess
	}, hangTimeout, 20*time.Millisecond, url)
}
