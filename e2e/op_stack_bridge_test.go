package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

var provedLine = regexp.MustCompile(`proved (0x\w+) against the root of L2 block (\d+)`)

func TestOpStackBridgesEtherAndATokenThroughDisputedEpochs(t *testing.T) {
	skipWithoutViem(t)
	buildGethBinaries(t)
	h, descriptor, stop := startL1DevnetCommand(t, "--chain", "op-geth", "--proof-cost", "50ms", "--finalizers", "0")
	require.EqualValues(t, h.Domain.ChainID, descriptor.L2.ChainID)

	// The script asserts each balance on both chains.
	script := filepath.Join(examplesDirectory, "bridge-op-stack.js")
	output, err := exec.CommandContext(h.ctx, "node", script, h.Directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "withdrew 1 ETH\nwithdrew 1 token")
	proofs := provedLine.FindAllStringSubmatch(string(output), -1)
	require.Len(t, proofs, 2)
	for _, proof := range proofs {
		block, err := strconv.ParseUint(proof[2], 10, 64)
		require.NoError(t, err)
		h.waitForEvent(protocol.EventEliminated, h.Domain.EpochOfBlock(protocol.Uint64(block)))
		status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", proof[1])
		assert.Equal(t, withdrawal.StateFinalized, status.State)
	}
	sender, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	listed := h.listWithdrawals(sender.Address().Hex())
	require.Len(t, listed.Items, len(proofs), "the standard bridge's withdrawals are found by their sender")
	for index, status := range listed.Items {
		assert.Equal(t, proofs[len(proofs)-1-index][1], status.TransactionHash.Hex())
		assert.Equal(t, withdrawal.StateFinalized, status.State)
	}
	h.requireSettled(h.getSummary().ResolvedEpoch)
	runClientCommand[any](h.harness, "audit")
	stop()
}

// startL1DevnetCommand runs `arbiter devnet` until it is ready. stop requires that it ends cleanly.
func startL1DevnetCommand(t *testing.T, flags ...string) (h *l1Harness, descriptor devnet.Descriptor, stop func()) {
	directory := t.TempDir()
	command := newArbiterCommand(t, append([]string{"devnet", "--data-dir", directory}, flags...)...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	h = &l1Harness{harness: &harness{t: t, ctx: newHangContext(t)}}
	h.waitUntilNoError(func() error {
		encoded, err := os.ReadFile(filepath.Join(directory, devnet.DescriptorName))
		if err != nil {
			return err
		}
		return json.Unmarshal(encoded, &descriptor)
	})
	network, err := devnet.Attach(directory)
	require.NoError(t, err)
	h = newNetworkHarness(h.ctx, t, network, []string{descriptor.RollupRPCURL})
	return h, descriptor, func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	}
}
