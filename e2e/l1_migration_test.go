package e2e

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// The steps are those of docs/runbooks/portal-upgrades.md. No service is restarted.
func TestL1PaysWithdrawalsThroughALockboxChangeAndAFactoryMigration(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	monitorProcess := h.GetProcesses(deployment.Monitor)[0]
	require.NoError(t, deployment.EditConfig(monitorProcess.Instance, func(c *monitor.Config) {
		c.Interval = config.Duration(100 * time.Millisecond)
	}))
	wallet := h.newOwnerWallet()
	deploy := h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")
	pause := h.withAdminKey(deployment.GuardianKey, "l1", "pause")
	targets := []protocol.Address{{0xaa}, {0xbb}}
	hashes := []protocol.Hash{h.startOneWeiWithdrawal(targets[0]), h.startOneWeiWithdrawal(targets[1])}

	// The guardian is that of arbiter 4, which stores its identifier.
	stack := l1test.UpgradeStack(h.ctx, t, wallet, h.contracts)
	stack.SetGuardian(stack.CreateDouble("869c424/PortalGuardian",
		wallet.Address(), stack.SuperchainConfig, bindings.ExpiringPause.PackPause(stack.Portal.Address)).Address)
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
	h.requireOneWeiPayment(targets[0], hashes[0])

	// The guardian becomes a Safe, with one module for the monitor and one for the guardian's key.
	safe := stack.InstallSafe()
	safe.Call("setModules", h.createDeputyModules(stack, safe,
		monitorProcess.GetKey().Keystore, h.GetAdminKey(deployment.GuardianKey).Keystore))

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
	h.requireOneWeiPayment(targets[1], hashes[1])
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

// The steps are those of "Detach for an upgrade" in docs/runbooks/portal-upgrades.md. The detached portal also
// stands for a trial's.
func TestL1ComparesStockGamesWhileDetachedAndPaysAfterReattaching(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	target := protocol.Address{0xaa}
	hash := h.startOneWeiWithdrawal(target)
	wallet := h.newOwnerWallet()
	sendCall := func(to protocol.Address, data []byte) *types.Receipt {
		receipt, err := wallet.Send(h.ctx, l1.Call{To: to, Data: data})
		require.NoError(t, err)
		return receipt
	}
	stack := l1test.UpgradeStack(h.ctx, t, wallet, h.contracts)
	stack.SetGuardian(wallet.Address())
	runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")...)
	h.requireCommandFails("already trusts", "l1", "compare")
	h.requireSettled(1)

	// A block of the reference rollup has its number as its timestamp.
	const block, outputGameType, superGameType = 20, 0, 5
	root, err := h.rollup.GetFinalizedRoot(h.ctx, block)
	require.NoError(t, err)
	implementation := stack.CreateDouble("StockGame")
	createSuperGame := func(timestamp uint64, chainID protocol.Uint64, root protocol.Hash) {
		preimage := slices.Concat(binary.BigEndian.AppendUint64([]byte{1}, timestamp), make([]byte, 64),
			common.BigToHash(big.NewInt(int64(chainID))).Bytes(), root[:])
		sendCall(stack.Factory, bindings.Factory.PackCreate(superGameType, crypto.Keccak256Hash(preimage), preimage))
	}
	selectGameType := func(gameType uint32) {
		stack.Registry.Call("setRespectedGameType", gameType)
		sendCall(stack.Factory, bindings.Factory.PackSetImplementation(gameType, implementation.Address))
	}
	requireResults := func(expected ...string) {
		var results []string
		for _, row := range runClientCommand[[]struct{ Result string }](h.harness, "l1", "compare") {
			results = append(results, row.Result)
		}
		require.Equal(t, expected, results)
	}
	selectGameType(superGameType)
	h.requireCommandFails("no game has a claim", "l1", "compare")
	createSuperGame(block, h.Domain.ChainID, root)
	createSuperGame(block+1, h.Domain.ChainID, root)
	createSuperGame(block, h.Domain.ChainID+1, root)
	createSuperGame(math.MaxUint64, h.Domain.ChainID, root)
	requireResults("unresolved", "malformed", "different", "equal")

	selectGameType(outputGameType)
	var receipt *types.Receipt
	for _, number := range []uint64{0, math.MaxUint64, block, block + 1} {
		extraData := common.BigToHash(new(big.Int).SetUint64(number))
		receipt = sendCall(stack.Factory, bindings.Factory.PackCreate(outputGameType, root, extraData[:]))
	}
	requireResults("different", "equal", "unresolved", "before_anchor")
	const defenderWins = uint8(2)
	wrongGame := implementation
	wrongGame.Address = common.BytesToAddress(receipt.Logs[0].Topics[1][:])
	wrongGame.Call("setStatus", defenderWins)
	h.requireCommandFails("contradicts the arbiter's epoch 1", "l1", "compare")

	// Without the guardian's second call, the portal would still pay against wrongGame.
	stack.Registry.Call("setRespectedGameType", l1.GetGameType(h.Domain))
	h.requireCommandFails("violation", "audit")
	h.requireCommandFails("still trusts game "+wrongGame.Address.Hex(),
		h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause")...)
	stack.Registry.Call("setRespectedGameType", uint32(outputGameType))

	h.requireCommandFails("pass --reattach", h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")...)
	runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy", "--reattach")...)
	h.requireOneWeiPayment(target, hash)
}

// createDeputyModules follows "Let the monitors pause" in docs/runbooks/op-stack.md, and returns a module for each
// keystore.
func (h *l1Harness) createDeputyModules(
	stack *l1test.Stack, safe l1test.Double, keystores ...config.Path,
) (modules []protocol.Address) {
	for _, keystore := range keystores {
		module := stack.CreateDouble("DeputyPause", safe.Address, stack.SuperchainConfig)
		consent := runClientCommand[struct {
			Deputy    protocol.Address
			Signature protocol.Signature
		}](h.harness, "l1", "deputy", "--module", module.Address.Hex(), "--keystore", string(keystore))
		module.Call("setDeputy", consent.Deputy, consent.Signature[:])
		modules = append(modules, module.Address)
	}
	return modules
}

func (h *l1Harness) newOwnerWallet() *l1.Wallet {
	owner, err := h.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(h.t, err)
	wallet := h.L1.Client.NewWallet(owner)
	wallet.PollInterval = l1test.QuickBlocks.Interval
	return wallet
}

func (h *l1Harness) requireOneWeiPayment(target protocol.Address, hash protocol.Hash) {
	h.t.Helper()
	runClientCommand[any](h.harness, h.withAdminKey(deployment.UserKey, "l1", "finalize", hash.Hex())...)
	require.Equal(h.t, big.NewInt(1), h.getL1Balance(target))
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

// The steps are those of "Leave for good" in docs/runbooks/portal-upgrades.md.
func TestChainLeavesForGoodAndTheAgentsGetTheirBondsBack(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	wallet := h.newOwnerWallet()
	sendCall := func(to protocol.Address, data []byte) {
		_, err := wallet.Send(h.ctx, l1.Call{To: to, Data: data})
		require.NoError(t, err)
	}
	stack := l1test.UpgradeStack(h.ctx, t, wallet, h.contracts)
	runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey, "l1", "deploy")...)
	monitorKey, err := h.GetInstances(deployment.Monitor)[0].GetKey().Load()
	require.NoError(t, err)
	safe := stack.InstallSafe(h.L1.Client.NewWallet(monitorKey))
	require.NoError(t, h.Start(h.ctx, deployment.Monitor))
	var withdrawals [2]*opstack.Withdrawal
	for index := range withdrawals {
		included, err := h.rollup.GetWithdrawal(h.ctx, h.startOneWeiWithdrawal(protocol.Address{0xaa, byte(index)}))
		require.NoError(t, err)
		withdrawals[index] = &included.Withdrawal
		h.waitUntilNoError(func() error {
			game, err := h.contracts.FindGame(h.ctx, included.BlockNumber)
			if err != nil {
				return err
			}
			proof, err := h.rollup.BuildProof(h.ctx, included.Withdrawal.Hash(), game.L2BlockNumber)
			if err == nil {
				_, err = wallet.Send(h.ctx, h.contracts.NewProveCall(&included.Withdrawal, game, proof))
			}
			return err
		})
	}

	// Step 1. An arbiter root still pays, and the monitor can still pause.
	stockGame := stack.CreateDouble("StockGame")
	sendCall(stack.Factory, bindings.Factory.PackSetImplementation(stockGameType, stockGame.Address))
	safe.Call("execute", stack.Registry.Address, bindings.Registry.PackSetRespectedGameType(stockGameType))
	h.requirePortalProblem(protocol.L1NotRespected)
	h.waitUntilNoError(func() error {
		call, err := h.contracts.NewFinalizeCall(h.ctx, withdrawals[0], wallet.Address())
		if err == nil {
			_, err = wallet.Send(h.ctx, call)
		}
		return err
	})
	require.EqualValues(t, 1, h.getL1Balance(withdrawals[0].Target).Int64())
	drill{h.harness}.waitForMonitorSample("arbiter_monitor_can_pause 1")

	// A finalized arbiter game can become the anchor in place of an output root, but not of a super root.
	proof, err := l1.Read(h.ctx, h.contracts.Portal,
		bindings.Portal.PackProvenWithdrawals(withdrawals[0].Hash(), wallet.Address()),
		bindings.Portal.UnpackProvenWithdrawals)
	require.NoError(t, err)
	stack.Registry.Call("setAnchorNumber", big.NewInt(time.Now().Unix()))
	_, err = wallet.EstimateGas(h.ctx, stack.Registry.NewCall("setAnchorState", proof.DisputeGameProxy))
	require.ErrorContains(t, err, "execution reverted")
	stack.Registry.Call("setAnchorNumber", new(big.Int))
	stack.Registry.Call("setAnchorState", proof.DisputeGameProxy)

	// Step 2. No arbiter root pays after the retirement, and no monitor can pause.
	safe.Call("execute", stack.Registry.Address, bindings.Registry.PackUpdateRetirementTimestamp())
	_, err = h.contracts.NewFinalizeCall(h.ctx, withdrawals[1], wallet.Address())
	require.ErrorContains(t, err, "OptimismPortal_InvalidRootClaim")
	safe.Call("setModules", []protocol.Address{})
	drill{h.harness}.waitForMonitorSample("arbiter_monitor_can_pause 0")
	require.NoError(t, h.GetProcesses(deployment.Monitor)[0].Stop())
	sendCall(stack.Factory, bindings.Factory.PackSetImplementation(l1.GetGameType(h.Domain), protocol.Address{}))

	// Step 3. The relayer restarts too, so that it must find the contracts without the factory's entry.
	proposer, relayer := h.GetProcesses(deployment.Proposer)[0], h.GetProcesses(deployment.Relayer)[0]
	require.NoError(t, errors.Join(proposer.Stop(), relayer.Stop(), relayer.Start()))
	h.waitUntilNoError(func() error { // It fails while a proposal is pending.
		return newArbiterCommand(t, "withdraw", "--network", h.Directory,
			"--keystore", string(proposer.GetKey().Keystore)).Run()
	})
	initialBalance := h.getL1Balance(proposer.Signer)
	runClientCommand[any](h.harness,
		h.withAdminKey(deployment.UserKey, "l1", "claim", "--wait", "--account", proposer.Signer.Hex())...)
	require.Equal(t, l1.ToWei(h.Domain.Bond), new(big.Int).Sub(h.getL1Balance(proposer.Signer), initialBalance))
	isPaused, err := h.contracts.IsPaused(h.ctx)
	require.NoError(t, err)
	require.False(t, isPaused)
}
