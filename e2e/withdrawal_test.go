package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func (h *bridgeHarness) waitForWithdrawal(hash string, expected withdrawal.State) withdrawal.Status {
	h.t.Helper()
	for ; ; time.Sleep(100 * time.Millisecond) {
		status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hash)
		if status.State == expected {
			return status
		}
		require.NoError(h.t, h.ctx.Err(), "state is %s (%s), expected %s", status.State, status.Detail, expected)
	}
}

func (h *bridgeHarness) requireClaimRefusal(hash string, expected protocol.Reason) {
	h.t.Helper()
	require.Contains(
		h.t,
		runFailingArbiter(h.t, "withdrawal", "claim", hash, "--network", h.Directory),
		string(expected),
	)
}

// The window and the hold last an hour, so each state persists until the test ends it.
func TestWithdrawalCommandReportsEachDelayAndClaimsOnce(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.Window, options.Bridge.Hold = config.Duration(time.Hour), config.Duration(time.Hour)
	options.Prover.Validity, options.Executor.ProofCost = true, config.Duration(time.Millisecond)
	h := startBridgeHarness(t, options, deployment.Node, deployment.Rollup, deployment.Bridge)
	target := protocol.Address{1}
	hash := runClientCommand[withdrawal.Status](
		h.harness,
		"withdrawal",
		"start",
		"--amount",
		"5 gwei",
		"--target",
		target.Hex(),
		"--keystore",
		string(h.GetAdminKey(deployment.UserKey).Keystore),
	).Hash.Hex()
	unknownHash := protocol.Hash{1}.Hex()
	require.Contains(
		t,
		runFailingArbiter(t, "withdrawal", "status", unknownHash, "--network", h.Directory),
		unknownHash,
	)
	h.waitForWithdrawal(hash, withdrawal.StateUnproposed)

	require.NoError(t, h.Start(h.ctx, deployment.Proposer))
	require.Greater(t, *h.waitForWithdrawal(hash, withdrawal.StatePending).TimeLeftMs, h.Domain.WindowMs,
		"the time left includes the hold")
	h.requireClaimRefusal(hash, bridge.ReasonEpochUnresolved)

	attacker := protocol.GenerateSigner()
	require.NoError(t, h.DepositBond(h.ctx, attacker.Address()))
	wrongClaim := &protocol.Propose{
		Parent:      h.Domain.GenesisHash,
		Checkpoints: make([]protocol.Hash, h.Domain.SegmentCount()),
	}
	_, err := h.Client.SignAndSubmit(h.ctx, attacker, &protocol.Submission{Propose: wrongClaim})
	require.NoError(t, err)
	require.Nil(t, h.waitForWithdrawal(hash, withdrawal.StateDisputed).TimeLeftMs)

	for _, process := range h.GetProcesses(deployment.Node)[1:] {
		process.Kill()
	}
	h.waitForWithdrawal(hash, withdrawal.StateOutage)

	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Executor, deployment.Prover))
	require.NotZero(t, *h.waitForWithdrawal(hash, withdrawal.StateHeld).TimeLeftMs)
	h.requireClaimRefusal(hash, bridge.ReasonHoldActive)
	h.process.Kill()
	h.waitForWithdrawal(hash, withdrawal.StateOutage)

	h.killAllReplicas() // A release needs a majority.
	h.restartBridge(func(c *bridge.Config) { c.Hold = 0 })
	h.waitForWithdrawal(hash, withdrawal.StateOutage)
	runFailingArbiter(t, "withdrawal", "claim", hash, "--network", h.Directory)
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	h.restartBridge(func(c *bridge.Config) { c.Hold = config.Duration(2 * time.Second) })
	require.Equal(t, target, runClientCommand[bridge.Release](h.harness, "withdrawal", "claim", "--wait", hash).Target)
	h.restartBridge()
	h.waitForWithdrawal(hash, withdrawal.StateReleased)
	h.requireClaimRefusal(hash, bridge.ReasonAlreadyReleased)
	h.requireBridgeBalance(target, protocol.NewAmount(5e9))
}
