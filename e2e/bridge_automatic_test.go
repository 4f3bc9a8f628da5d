package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// startWithdrawalTo starts a withdrawal of 1 wei with the command, and returns its hash.
func (h *bridgeHarness) startWithdrawalTo(target protocol.Address) string {
	return runClientCommand[withdrawal.Status](h.harness, "withdrawal", "start", "--amount", "1 wei",
		"--target", target.Hex(), "--keystore", string(h.GetAdminKey(deployment.UserKey).Keystore)).Hash.Hex()
}

func TestUserIsPaidWithoutAClaimAlsoByASuccessor(t *testing.T) {
	old := startBridgeHarness(t, newQuickOptions(), settlementServices...)
	user := protocol.Address{1}
	paidHash := old.startWithdrawalTo(user)
	old.waitForWithdrawal(paidHash, withdrawal.StateReleased)
	old.requireBridgeBalance(user, protocol.NewAmount(1))
	release := runClientCommand[bridge.Release](old.harness, "withdrawal", "claim", "--wait", paidHash)
	require.Equal(t, user, release.Target)
	old.requireClaimRefusal(paidHash, bridge.ReasonAlreadyReleased)

	// This withdrawal precedes the successor's anchor, and the old deployment never pays it.
	runArbiter(t, old.appendGuardianFlags("bridge", "deny", "--all")...)
	unpaidHash := old.startWithdrawalTo(user)
	anchorEpoch := old.getSummary().SealedEpoch + 2
	anchor, err := old.bridge.WaitForRoot(old.ctx, anchorEpoch)
	require.NoError(t, err)
	oldRollup := old.GetProcesses(deployment.Rollup)[0]
	require.NoError(t, oldRollup.Stop())
	next := old.createSuccessor(anchor.Root, oldRollup.GetConfigPath())
	nextRollup := next.GetProcesses(deployment.Rollup)[0]
	require.NoError(t, os.Rename(oldRollup.GetDataDirectory(), nextRollup.GetDataDirectory()))
	require.NoError(t, next.Start(next.ctx, deployment.Node, deployment.Rollup, deployment.Proposer))
	next.restartBridge()
	runArbiter(t, next.appendGuardianFlags("bridge", "import", "--from-network", old.Directory)...)
	next.waitForWithdrawal(unpaidHash, withdrawal.StateReleased)
	next.requireBridgeBalance(user, protocol.NewAmount(1))
	old.requireBridgeBalance(user, protocol.NewAmount(1))
}

func TestExamplePayerGetsAnAutomaticRelease(t *testing.T) {
	h := startBridgeHarness(t, newQuickOptions(), settlementServices...)
	binary := filepath.Join(t.TempDir(), "payer")
	output, err := exec.CommandContext(h.ctx, "go", "build", "-o", binary, "../examples/payer").CombinedOutput()
	require.NoError(t, err, "%s", output)
	var signers []string
	for _, signer := range h.GetNetwork().Signers {
		signers = append(signers, signer.Hex())
	}
	payer := exec.CommandContext(h.ctx, binary, "1s", h.Domain.GenesisHash.Hex(),
		strings.Join(h.GetNetwork().ArbiterURLs, ","), strings.Join(signers, ","))
	payer.Stderr = t.Output()
	lines, err := payer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, payer.Start())
	defer func() { _, _ = payer.Process.Kill(), payer.Wait() }()

	user := protocol.Address{1}
	hash := h.startWithdrawalTo(user)
	line, err := bufio.NewReader(lines).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("pay 1 wei to %s for withdrawal %s\n", user, hash), line)
}
