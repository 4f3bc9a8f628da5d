package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/protocol"
)

// runCommandLine runs the arguments of a documented command in the deployment's directory, and returns its output.
func (h *l1Harness) runCommandLine(l1URL, format string, arguments ...any) (string, error) {
	line := fmt.Sprintf(format, arguments...)
	command := newArbiterCommand(h.t, strings.Fields(line)...)
	command.Dir = h.Directory
	command.Env = append(os.Environ(), "ARBITER_L1_URL="+l1URL)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("arbiter %s: %w: %s", line, err, output)
	}
	return string(output), err
}

func (h *l1Harness) requireCommandLine(l1URL, format string, arguments ...any) string {
	h.t.Helper()
	output, err := h.runCommandLine(l1URL, format, arguments...)
	require.NoError(h.t, err)
	return output
}

// startOneWeiWithdrawal returns the withdrawal's hash.
func (h *l1Harness) startOneWeiWithdrawal(target protocol.Address) protocol.Hash {
	start := h.withAdminKey(deployment.UserKey, "withdrawal", "start", "--amount", "1wei", "--target", target.Hex())
	return runClientCommand[withdrawal.Status](h.harness, start...).Hash
}

// The steps are those of "Restore with a vault" in docs/runbooks/restore.md.
func TestL1RestoreOfABackupThatLacksRootsOnL1(t *testing.T) {
	services := []deployment.Service{deployment.Node, deployment.Rollup, deployment.Proposer, deployment.Relayer}
	h := startL1Harness(t, newQuickOptions(), deployment.Node)
	url := h.L1.URL
	h.requireCommandLine(url, "backup --tls-dir admin/operator --output arbiter.backup --peer %s",
		h.GetInstances(deployment.Node)[0].PeerAddress)
	require.NoError(t, h.Start(h.ctx, services...))
	target := protocol.GenerateSigner().Address()
	hash := h.startOneWeiWithdrawal(target)
	h.requireSettled(2)
	h.waitForL1()

	for _, process := range h.Processes {
		process.Kill()
	}
	h.requireCommandLine(url, "l1 deposit --genesis genesis.toml --keystore admin/user.json --amount 1wei")
	var steps []string
	for line := range strings.Lines(h.requireCommandLine(url, "init --dir . --replace-signers")) {
		if arguments, isCommand := strings.CutPrefix(strings.TrimSpace(line), "arbiter "); isCommand {
			steps = append(steps, arguments)
		}
	}
	require.Len(t, steps, 4)
	changeSigners, restore, unpause, audit := steps[0], steps[1], steps[2], steps[3]
	h.requireCommandLine(url, "%s", changeSigners)
	h.requireCommandLine(url, "%s", changeSigners) // An interrupted run can be repeated.
	h.requireCommandLine(url, "%s", restore)
	for _, replica := range h.GetInstances(deployment.Node) {
		require.NoError(t, os.RemoveAll(replica.GetDataDirectory()))
		require.NoError(t, os.Rename(filepath.Join(h.Directory, "restored", replica.Name), replica.GetDataDirectory()))
	}

	// In the worst order, the monitor starts before anything can confirm the roots on L1.
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	monitor := h.GetProcesses(deployment.Monitor)[0]
	require.NoError(t, monitor.Start())
	h.waitUntilPortalIsPaused()
	require.NoError(t, h.Start(h.ctx, services...))
	h.waitUntilNoError(func() error {
		status := runClientCommand[struct {
			Summary protocol.Summary
			L1      protocol.L1Status
		}](h.harness, "status")
		if status.Summary.ResolvedEpoch < status.L1.RelayedEpoch {
			return fmt.Errorf("the arbiter has resolved only epoch %d", status.Summary.ResolvedEpoch)
		}
		return nil
	})
	h.requireCommandLine(url, "%s", unpause)
	h.requireCommandLine(url, "l1 finalize %s --network . --keystore admin/user.json", hash)
	require.EqualValues(t, 1, h.getL1Balance(target).Int64())
	h.requireCommandLine(url, "%s", audit)
	require.NoError(t, monitor.WaitUntilReady(h.ctx))
	require.False(t, runClientCommand[struct{ Paused bool }](h.harness, "l1", "status").Paused)
}

// The steps are those of docs/runbooks/wrong-root.md, for a portal. The signers' keys can create a game that
// no replica knows, so the arbiter's own roots stay correct.
func TestL1WrongRootPausesThePortalAndASuccessorPaysTheWithdrawals(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	old := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	url := old.L1.URL
	getKey := func(name string) string { return string(old.GetAdminKey(name).Keystore) }
	finalize := "l1 finalize %s --network . --keystore " + getKey(deployment.UserKey)
	target := protocol.GenerateSigner().Address()
	paidHash := old.startOneWeiWithdrawal(target)
	old.requireCommandLine(url, finalize, paidHash)
	unpaidHash := old.startOneWeiWithdrawal(target)

	// A correct root follows the wrong one, and must not hide it.
	relayer := old.GetProcesses(deployment.Relayer)[0]
	require.NoError(t, relayer.Stop())
	relayerKey, relayerError := relayer.GetKey().Load()
	stolenKey, stolenError := old.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, errors.Join(relayerError, stolenError))
	_, err := old.L1.Client.NewWallet(relayerKey).Send(old.ctx, l1.Call{To: relayer.Signer}) // follows its last root
	require.NoError(t, err)
	progress, err := old.contracts.GetProgress(old.ctx, nil)
	require.NoError(t, err)
	wrongEpoch := protocol.Uint64(progress.NextEpoch)
	old.requireSettled(wrongEpoch + 1)
	anchor, anchorError := old.Client.GetRoot(old.ctx, wrongEpoch-1)
	genuine, genuineError := old.Client.GetRoot(old.ctx, wrongEpoch+1)
	require.NoError(t, errors.Join(anchorError, genuineError))
	forger := &l1test.Deployment{Contracts: old.contracts}
	old.forgeRoots(stolenKey, anchor.Root, forger.NewRoot(wrongEpoch), *genuine)
	require.NoError(t, old.Start(old.ctx, deployment.Monitor))
	old.waitUntilPortalIsPaused()

	for _, line := range []string{"audit --network .", "l1 unpause --network . --keystore admin/l1-owner.json"} {
		_, err = old.runCommandLine(url, "%s", line)
		require.ErrorContains(t, err, fmt.Sprintf("wrong root on L1: epoch %d", wrongEpoch))
	}
	directory := t.TempDir()
	basePort := devnettest.OpenDevnet(t, newQuickOptions()).BasePort
	old.requireCommandLine(url, "init --dir %s --base-port %d --anchor-block %d --anchor-root %s --l1-chain-id 1337 "+
		"--chain-config rollup-1/config.toml --chain-id %d --blocks-per-epoch %d --blocks-per-segment %d "+
		"--replicas 1 --window 2s --epoch-interval 1s", directory, basePort,
		anchor.L2BlockNumber, anchor.Root, old.Domain.ChainID, old.Domain.BlocksPerEpoch, old.Domain.BlocksPerSegment)
	next := &l1Harness{harness: old.attachDeployment(directory)}
	oldRollup := old.GetProcesses(deployment.Rollup)[0]
	require.NoError(t, oldRollup.Stop())
	require.NoError(t, os.Rename(oldRollup.GetDataDirectory(),
		next.GetInstances(deployment.Rollup)[0].GetDataDirectory()))
	require.NoError(t, next.Start(next.ctx, deployment.Node, deployment.Rollup))

	newOwner, err := next.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	old.sendAsUser(l1.Call{To: newOwner.Address(), Value: protocol.NewAmount(10e18)})
	deploy := fmt.Sprintf("l1 deploy --network . --portal %s --keystore", old.contracts.Portal.Address)
	next.requireCommandLine(url, "%s admin/l1-owner.json --trial", deploy)
	_, err = next.runCommandLine(url, "l1 deploy --network . --keystore %s", getKey(deployment.L1OwnerKey))
	require.ErrorContains(t, err, "has not resolved an epoch", "the vault names the portal")
	next.requireCommandLine(url, "apply --network .")
	next.waitForEvent(protocol.EventDeposited, 0)
	require.NoError(t, next.GetProcesses(deployment.Proposer)[0].Start())
	require.NoError(t, next.Start(next.ctx, deployment.Monitor, deployment.Relayer))
	next.waitForEvent(protocol.EventResolved, 1)
	next.requireCommandLine(url, "%s %s", deploy, getKey(deployment.L1OwnerKey))
	next.requireCommandLine(url, "l1 unpause --network . --keystore %s", getKey(deployment.L1OwnerKey))

	next.requireCommandLine(url, finalize, unpaidHash)
	_, err = next.runCommandLine(url, finalize, paidHash)
	require.ErrorContains(t, err, "already finalized")
	require.EqualValues(t, 2, old.getL1Balance(target).Int64())
	_, err = old.runCommandLine(url, "l1 deploy --network . --keystore admin/l1-owner.json")
	require.ErrorContains(t, err, "has replaced this deployment")
	_, err = old.runCommandLine(url, "audit --network . --no-rollup")
	require.ErrorContains(t, err, "the portal trusts another game type")
	pausers, err := old.contracts.GetPausers(old.ctx)
	require.NoError(t, err)
	require.Nil(t, pausers, "the old deployment's apply must leave the pausers alone")
	next.requireCommandLine(url, "audit --network . --strict")
}
