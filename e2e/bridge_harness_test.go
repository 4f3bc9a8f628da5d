package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// settlementServices are the services that a withdrawal needs.
var settlementServices = []deployment.Service{
	deployment.Node,
	deployment.Rollup,
	deployment.Proposer,
	deployment.Bridge,
}

// bridgeHarness is a devnet with access to its bridge.
type bridgeHarness struct {
	*harness
	process *devnet.Process
	bridge  *bridge.Client
}

func startBridgeHarness(t *testing.T, options deployment.Options, services ...deployment.Service) *bridgeHarness {
	return startHarness(t, options, services...).selectBridge(0)
}

func (h *harness) selectBridge(index int) *bridgeHarness {
	process := h.GetProcesses(deployment.Bridge)[index]
	client, err := bridge.NewClient(process.GetRPCURL())
	require.NoError(h.t, err)
	return &bridgeHarness{harness: h, process: process, bridge: client}
}

// requireClaimOutcome submits a claim. An empty reason means that it must be released.
func (h *bridgeHarness) requireClaimOutcome(claim bridge.WithdrawalClaim, expected protocol.Reason) {
	h.t.Helper()
	_, err := h.bridge.ClaimWithdrawal(h.ctx, claim)
	require.Equal(h.t, expected, protocol.GetReason(err), "%v", err)
	require.Equal(h.t, expected == "", err == nil, "%v", err)
}

// restartBridge sends SIGKILL, applies the edits to the configuration, and waits until the new process answers.
func (h *bridgeHarness) restartBridge(edits ...func(*bridge.Config)) bridge.Status {
	h.t.Helper()
	h.process.Kill()
	for _, edit := range edits {
		require.NoError(h.t, deployment.EditConfig(h.process.Instance, edit))
	}
	require.NoError(h.t, h.process.Start())
	return h.waitForBridge(func(bridge.Status) bool { return true })
}

func (h *bridgeHarness) waitForBridge(condition func(bridge.Status) bool) bridge.Status {
	h.t.Helper()
	for ; ; time.Sleep(10 * time.Millisecond) {
		status, err := h.bridge.GetStatus(h.ctx)
		if err == nil && condition(status) {
			return status
		}
		require.NoError(h.t, h.ctx.Err())
	}
}

func (h *bridgeHarness) requireBridgeBalance(address protocol.Address, expected protocol.Amount) {
	h.t.Helper()
	balance, err := h.bridge.GetBalance(h.ctx, address)
	for protocol.GetReason(err) == protocol.ReasonRecovering {
		balance, err = h.bridge.GetBalance(h.ctx, address)
	}
	require.NoError(h.t, err)
	require.Equal(h.t, expected.String(), balance.String())
}

// createPayout deposits amount for identity and withdraws it.
func (h *bridgeHarness) createPayout(identity *protocol.Signer, amount protocol.Amount) {
	h.t.Helper()
	deposit := newUniqueDeposit()
	deposit.Deposit.Account, deposit.Deposit.Amount = identity.Address(), amount
	_, err := h.Client.SignAndSubmit(h.ctx, h.Custodian, deposit)
	require.NoError(h.t, err)
	account, err := h.Client.GetAccount(h.ctx, identity.Address())
	require.NoError(h.t, err)
	_, err = h.Client.SignAndSubmit(
		h.ctx,
		identity,
		&protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}},
	)
	require.NoError(h.t, err)
}
