package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

const examplesDirectory = "../examples"

func (h *bridgeHarness) runExample(script string, arguments ...string) (string, error) {
	arguments = append([]string{filepath.Join(examplesDirectory, script), h.Directory}, arguments...)
	output, err := exec.CommandContext(h.ctx, "node", arguments...).CombinedOutput()
	return string(output), err
}

func skipWithoutViem(t *testing.T) {
	if _, err := os.Stat(filepath.Join(examplesDirectory, "node_modules")); err != nil && os.Getenv("CI") == "" {
		t.Skip("viem is not installed: run npm ci in examples/")
	}
}

func TestNodeExamples(t *testing.T) {
	skipWithoutViem(t)
	h := startBridgeHarness(t, newQuickOptions(), settlementServices...)
	require.NoError(t, h.WriteDescriptor())

	output, err := h.runExample("propose.js")
	require.NoError(t, err, output)
	require.Equal(t, h.Domain.Bond,
		h.waitForBridge(func(status bridge.Status) bool { return status.PayoutCount > 0 }).Paid)

	output, err = h.runExample("withdraw.js")
	require.NoError(t, err, output)
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	h.requireBridgeBalance(user.Address(), protocol.NewAmount(1e12))

	output, err = h.runExample("follow-roots.js", "2")
	require.NoError(t, err, output)
	root, err := h.rollup.GetEpochRoot(h.ctx, 2)
	require.NoError(t, err)
	require.Contains(t, output, "epoch 2: verified root "+root.Hex())

	for _, process := range h.GetProcesses(deployment.Node)[1:] {
		process.Signer = protocol.GenerateSigner().Address()
	}
	require.NoError(t, h.WriteDescriptor())
	output, err = h.runExample("follow-roots.js", "2")
	require.Error(t, err, "a certificate from a minority of the pinned signers was accepted")
	require.NotContains(t, output, "epoch 1: verified")
}
