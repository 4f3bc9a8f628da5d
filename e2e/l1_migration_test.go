package e2e

import (
	"encoding/json"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// The steps are those of "Follow an upgrade of the portal" in docs/op-stack.md. No service is restarted.
func TestL1PaysWithdrawalsThroughALockboxChangeAndAFactoryMigration(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	monitorProcess := h.GetProcesses(deployment.Monitor)[0]
	require.NoError(t, deployment.EditConfig(monitorProcess.Instance, func(c *monitor.Config) {
		c.Interval = config.Duration(100 * time.Millisecond)
	}))
	owner, err := h.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	wallet := h.L1.Client.NewWallet(owner)
	wallet.PollInterval = l1test.QuickBlocks.Interval
	deploy := h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")
	pause := h.withAdminKey(deployment.GuardianKey, "l1", "pause")
	requirePayment := func(target protocol.Address, hash protocol.Hash) {
		runClientCommand[any](h.harness, h.withAdminKey(deployment.UserKey, "l1", "finalize", hash.Hex())...)
		require.Equal(t, big.NewInt(1), h.getL1Balance(target))
	}
	targets := []protocol.Address{{0xaa}, {0xbb}}
	hashes := []protocol.Hash{h.startOneWeiWithdrawal(targets[0]), h.startOneWeiWithdrawal(targets[1])}

	// The guardian is that of the fourth release, which stores its identifier.
	stack := l1test.UpgradeStack(h.ctx, t, wallet, h.contracts)
	stack.SetGuardian(stack.CreateDouble("869c424/PortalGuardian",
		owner.Address(), stack.SuperchainConfig, bindings.ExpiringPause.PackPause(stack.Portal.Address)).Address)
	runClientCommand[any](h.harness, deploy...)
	stack.ReplaceLockbox()
	require.NoError(t, monitorProcess.Start())
	h.requireCommandFails("would not pause the portal", pause...)
	h.requirePortalProblem(protocol.L1PauseMisconfigured)
	drill{h.harness}.waitForMonitorSample("arbiter_monitor_can_pause 0")
	require.Error(t, monitorProcess.CheckReadiness(h.ctx))
	runClientCommand[any](h.harness, deploy...)
	drill{h.harness}.waitForMonitorSample("arbiter_monitor_can_pause 1")
	drill{h.harness}.waitForAlertValue(monitor.AlertPortalChanged, 0)
	requirePayment(targets[0], hashes[0])

	// The guardian becomes a Safe, with one module for the monitor and one for the guardian's key.
	safe := stack.InstallSafe()
	var modules []protocol.Address
	for _, keystore := range []config.Path{
		monitorProcess.GetKey().Keystore, h.GetAdminKey(deployment.GuardianKey).Keystore,
	} {
		module := stack.CreateDouble("DeputyPause", safe.Address, stack.SuperchainConfig)
		consent := runClientCommand[struct {
			Deputy    protocol.Address
			Signature protocol.Signature
		}](h.harness, "l1", "deputy", "--module", module.Address.Hex(), "--keystore", string(keystore))
		module.Call("setDeputy", consent.Deputy, consent.Signature[:])
		modules = append(modules, module.Address)
	}
	safe.Call("setModules", modules)

	stack.MigratePortal()
	h.requirePortalProblem(protocol.L1FactoryReplaced)
	status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hashes[1].Hex())
	require.Equal(t, withdrawal.StateOutage, status.State)
	h.requireCommandFails("pass --reattach", deploy...)
	reattach := h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy", "--reattach")
	output, err := newArbiterCommand(t, append(reattach, "--json", "--network", h.Directory)...).Output()
	require.Error(t, err)
	var plan struct{ RemainingCalls []l1.AuthorizedCall }
	require.NoError(t, json.Unmarshal(output, &plan))
	for _, call := range plan.RemainingCalls {
		if call.From == safe.Address {
			safe.Call("execute", call.To, []byte(call.Data))
		}
	}
	runClientCommand[any](h.harness, reattach...)
	requirePayment(targets[1], hashes[1])
	drill{h.harness}.waitForAlertValue(monitor.AlertPortalChanged, 0)
	runClientCommand[any](h.harness, "audit")

	for range 2 {
		runClientCommand[any](h.harness, pause...)
	}
	h.waitUntilPortalIsPaused()
	safe.Call("execute", stack.SuperchainConfig, bindings.ExpiringPause.PackUnpause(stack.Lockbox.Address))

	// The monitor reads the new factory, and pauses the portal for a wrong root in it.
	require.NoError(t, h.GetProcesses(deployment.Relayer)[0].Stop())
	h.contracts, err = h.L1.Client.FindContracts(h.ctx, h.Domain, protocol.Address{})
	require.NoError(t, err)
	stolenKey, err := h.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, err)
	h.waitUntilNoError(func() error { // The relayer's last transaction can take the epoch.
		progress, err := h.contracts.GetProgress(h.ctx, nil)
		require.NoError(t, err)
		parent, err := h.Client.GetRoot(h.ctx, protocol.Uint64(progress.NextEpoch-1))
		require.NoError(t, err)
		wrong := protocol.Root{Epoch: parent.Epoch + 1, L2BlockNumber: h.Domain.EpochEndBlock(parent.Epoch + 1)}
		wrong.Root = protocol.Hash{1}
		forged := (&l1test.Deployment{Contracts: h.contracts}).SignTransition(parent.Root, wrong, stolenKey)
		_, err = wallet.Send(h.ctx, h.contracts.NewTransitionsCall(forged))
		return err
	})
	h.waitUntilPortalIsPaused()
}

// requirePortalProblem requires that the replica's status, `l1 status`, `audit` and the monitor all report a problem.
func (h *l1Harness) requirePortalProblem(kind protocol.L1ProblemKind) {
	h.t.Helper()
	printed := runClientCommand[struct{ Problems []protocol.L1Problem }](h.harness, "l1", "status")
	problem := protocol.L1Status{Problems: printed.Problems}.FindProblem(kind)
	require.NotNil(h.t, problem)
	h.requireCommandFails("violation", "audit")
	h.waitUntilNoError(func() error {
		status, err := h.Client.GetL1Status(h.ctx)
		if err == nil && !status.HasProblem(kind) {
			err = fmt.Errorf("the replica reports the problems %v", status.Problems)
		}
		return err
	})
	drill{h.harness}.waitForAlert(monitor.AlertPortalChanged)
}
