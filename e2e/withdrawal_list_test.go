package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func (h *harness) startWithdrawalTo(target protocol.Address) withdrawal.Status {
	h.t.Helper()
	return runClientCommand[withdrawal.Status](h, "withdrawal", "start", "--amount", "5 gwei",
		"--target", target.Hex(), "--keystore", string(h.GetAdminKey(deployment.UserKey).Keystore))
}

func (h *harness) listWithdrawals(arguments ...string) protocol.Page[withdrawal.Status] {
	h.t.Helper()
	arguments = append([]string{"withdrawal", "list"}, arguments...)
	return runClientCommand[protocol.Page[withdrawal.Status]](h, arguments...)
}

func TestWithdrawalHasAnExpectedTimeBeforeItsSeal(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.BlocksPerEpoch, options.Rollup.EpochInterval = 3600, config.Duration(time.Hour)
	options.Genesis.Window, options.Bridge.Hold = config.Duration(time.Hour), config.Duration(time.Hour)
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Bridge)
	target := protocol.Address{1}

	started := h.startWithdrawalTo(target)

	for _, status := range []withdrawal.Status{started, h.listWithdrawals(target.Hex()).Items[0]} {
		require.Equal(t, withdrawal.StateUnsealed, status.State)
		require.NotNil(t, status.TimeLeftMs)
		timeLeft := time.Duration(*status.TimeLeftMs) * time.Millisecond
		require.Less(t, timeLeft, 3*time.Hour)
		require.Greater(t, timeLeft, 3*time.Hour-hangTimeout)
	}
}

func TestWithdrawalListHasThePaidAndTheUnpaidOnes(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node, deployment.Rollup, deployment.Bridge, deployment.Proposer)
	target := protocol.Address{1}
	paid := h.startWithdrawalTo(target)
	runClientCommand[bridge.Release](h, "withdrawal", "claim", "--wait", paid.Hash.Hex())
	for _, process := range h.GetProcesses(deployment.Proposer) {
		process.Kill()
	}
	h.startWithdrawalTo(protocol.Address{2})
	unpaid := h.startWithdrawalTo(target)

	first := h.listWithdrawals("--limit", "1", target.Hex())
	require.Len(t, first.Items, 1)
	require.Equal(t, unpaid.Hash, first.Items[0].Hash)
	require.Contains(t, []withdrawal.State{withdrawal.StateUnsealed, withdrawal.StateUnproposed}, first.Items[0].State)
	second := h.listWithdrawals("--cursor", fmt.Sprint(uint64(*first.Next)), target.Hex())
	require.Len(t, second.Items, 1)
	require.Equal(t, paid.Hash, second.Items[0].Hash)
	require.Equal(t, withdrawal.StateReleased, second.Items[0].State)
	require.Nil(t, second.Next)
	sender, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	require.Len(t, h.listWithdrawals("--limit", "0", sender.Address().Hex()).Items, 3)
	require.Empty(t, h.listWithdrawals(protocol.Address{3}.Hex()).Items)
	require.Contains(t, runFailingArbiter(t, "withdrawal", "list", "0x12", "--network", h.Directory), `"0x12"`)
}
