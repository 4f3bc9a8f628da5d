package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

func TestL1DevnetPaysAViemWithdrawalAndResumesAfterSIGKILL(t *testing.T) {
	skipWithoutViem(t)
	l1test.GetGethBinary(t)
	t.Parallel()
	directory := t.TempDir()
	newDevnetCommand := func(arguments ...string) *exec.Cmd {
		command := newArbiterCommand(t, append([]string{"devnet", "--l1", "--data-dir", directory}, arguments...)...)
		command.Stderr = t.Output()
		return command
	}
	parent := newDevnetCommand("--blocks-per-epoch", "600", "--finalizers", "0")
	stdout, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	lines := bufio.NewScanner(stdout)
	waitForLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "the devnet ended before printing %q", text)
		}
	}
	waitForLine(" eliminated 0x")
	disputedEpoch := strings.Fields(lines.Text())[1]

	var descriptor devnet.Descriptor
	encoded, err := os.ReadFile(filepath.Join(directory, devnet.DescriptorName))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &descriptor)))
	user, userError := descriptor.User.Load()
	client, clientError := l1.NewClient(descriptor.L1.RPCURL)
	require.NoError(t, errors.Join(userError, clientError))
	getBalance := func(address protocol.Address) *big.Int {
		balance, err := client.BalanceAt(t.Context(), address, nil)
		require.NoError(t, err)
		return balance
	}
	userBalance := getBalance(user.Address())
	portalBalance := getBalance(descriptor.L1.Portal)

	script := filepath.Join(examplesDirectory, "withdraw-l1.js")
	output, err := exec.CommandContext(newHangContext(t), "node", script, directory).CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Regexp(t, `(?s)covers it: ready-to-prove.* gas: finalized`, string(output))
	require.EqualValues(t, 5e17, portalBalance.Sub(portalBalance, getBalance(descriptor.L1.Portal)).Int64())
	require.InEpsilon(t, 5e17, userBalance.Sub(getBalance(user.Address()), userBalance).Int64(), 0.01)
	waitForLine("epoch " + disputedEpoch + " is on L1")

	if runtime.GOOS == "linux" { // Elsewhere the children would outlive a killed parent.
		require.NoError(t, parent.Process.Kill())
	} else {
		require.NoError(t, parent.Process.Signal(syscall.SIGTERM))
	}
	_ = parent.Wait()
	waitForHTTPState(t, descriptor.L1.RPCURL, false)
	resumed, err := newDevnetCommand("--epochs", "1").Output()
	require.NoError(t, err, "%s", resumed)
	require.Contains(t, string(resumed), "which covers the ledger")
}

func TestL1RelayersSurviveFaultsThatNeverDelaySettlement(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Relayer] = 2
	h := startL1Harness(t, options, deployment.Node, deployment.Relayer, deployment.Rollup, deployment.Proposer)
	relayers := h.GetProcesses(deployment.Relayer)
	h.requireSettled(1)
	h.waitForL1()

	// A node that hangs is the worst outage: every request of the replicas and the relayers stays open.
	h.L1.Process.Signal(syscall.SIGSTOP)
	h.requireSettled(h.getSummary().SealedEpoch + 2)
	relayers[0].Kill()
	h.L1.Process.Signal(syscall.SIGCONT)
	h.waitForL1()

	// The other relayer is killed with a transaction pending, and the first returns with only its initial files.
	h.L1.SetSchedule(geth.Schedule{})
	h.waitForPendingTransaction(relayers[1].Signer)
	relayers[1].Kill()
	require.NoDirExists(t, relayers[0].GetDataDirectory())
	require.NoError(t, relayers[0].Start())
	h.L1.SetSchedule(quickL1Schedule)
	h.requireSettled(h.getSummary().ResolvedEpoch + 1)
	h.waitForL1()

	// The test builds each block once the relayer has had its turn, as with Ethereum's 12 seconds between blocks.
	h.L1.SetSchedule(geth.Schedule{})
	for range 3 {
		epoch := h.getSummary().ResolvedEpoch + 1
		h.waitForEvent(protocol.EventResolved, epoch)
		blockCount := 0
		for nextEpoch := uint64(0); nextEpoch <= uint64(epoch); blockCount++ {
			h.waitForPendingTransaction(relayers[0].Signer)
			_, blockError := h.L1.BuildBlock(h.ctx)
			progress, progressError := h.contracts.GetProgress(h.ctx, nil)
			require.NoError(t, errors.Join(blockError, progressError))
			nextEpoch = progress.NextEpoch
		}
		t.Logf("epoch %d reached L1 in %d blocks", epoch, blockCount)
		require.LessOrEqual(t, blockCount, 2)
	}
}

func (h *l1Harness) waitForPendingTransaction(sender protocol.Address) {
	h.t.Helper()
	h.waitUntilNoError(func() error {
		pending, pendingError := h.L1.Client.PendingNonceAt(h.ctx, sender)
		included, includedError := h.L1.Client.NonceAt(h.ctx, sender, nil)
		if pending <= included {
			return fmt.Errorf("%s has no pending transaction", sender)
		}
		return errors.Join(pendingError, includedError)
	})
}

func (h *l1Harness) waitUntilPortalIsPaused() {
	h.t.Helper()
	h.waitUntilNoError(func() error {
		isPaused, err := h.contracts.IsPaused(h.ctx)
		if !isPaused {
			return errors.Join(errors.New("the portal is not paused"), err)
		}
		return nil
	})
}

func TestL1MonitorPausesThePortalUntilASuccessorTakesItOver(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Relayer)
	unpause := h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause")

	// A guardian needs no replica to pause the portal, and cannot unpause it.
	runArbiter(t, h.withAdminKey(deployment.GuardianKey,
		"l1", "pause", "--genesis", h.GetGenesisPath(), "--l1-url", h.L1.URL)...)
	h.waitUntilPortalIsPaused()
	h.requireCommandFails("need other keys", h.withAdminKey(deployment.GuardianKey, "l1", "unpause")...)
	runClientCommand[any](h.harness, unpause...)

	require.NoError(t, h.Start(h.ctx, deployment.Monitor))
	stolenKey, err := h.GetInstances(deployment.Proposer)[0].GetKey().Load()
	require.NoError(t, err)
	require.NoError(t, h.DepositBond(h.ctx, stolenKey.Address()))
	require.False(t, runClientCommand[struct{ Paused bool }](h.harness, "l1", "status").Paused)
	h.waitForEvent(protocol.EventSealed, 1)
	wrong := &protocol.Propose{Parent: h.Domain.GenesisHash,
		Checkpoints: make([]protocol.Hash, h.Domain.SegmentCount())}
	_, err = h.Client.SignAndSubmit(h.ctx, stolenKey, &protocol.Submission{Propose: wrong})
	require.NoError(t, err)
	h.waitUntilPortalIsPaused()

	h.waitUntilNoError(func() error {
		if !h.getSummary().Bridge.Paused {
			return errors.New("the reference bridge is not paused")
		}
		return nil
	})
	h.requireCommandFails("the bridge is paused", unpause...)

	// A new deployment takes over the portal, with its own L1 owner's key and then with the portal owner's.
	devnet.EnableL1(&options)
	successor := &l1Harness{harness: &harness{Devnet: devnettest.OpenDevnet(t, options), t: t, ctx: h.ctx}}
	successor.rollup = successor.connectRollup(successor.GetNetwork().RollupURL)
	replica := successor.GetInstances(deployment.Node)[0]
	require.NoError(t, deployment.EditConfig(replica, func(c *node.Config) { c.L1URL = h.L1.URL }))
	require.NoError(t, successor.Start(h.ctx, deployment.Node))
	newOwner, err := successor.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	h.sendAsUser(l1.Call{To: newOwner.Address(), Value: l1test.Ether})
	deploy := []string{"l1", "deploy", "--l1-url", h.L1.URL, "--portal", h.contracts.Portal.Address.Hex()}
	successor.requireCommandFails("settles a new chain", h.withAdminKey(deployment.L1OwnerKey, deploy...)...)
	successor.editNetwork(func(network *config.Network) {
		network.Portal = h.contracts.Portal.Address
		network.L1URL = h.L1.URL
	})
	runClientCommand[any](successor.harness,
		successor.withAdminKey(deployment.L1OwnerKey, "l1", "deploy", "--trial")...)
	proposer := successor.GetProcesses(deployment.Proposer)[0]
	runClientCommand[any](successor.harness, h.withAdminKey(deployment.UserKey,
		"l1", "deposit", "--account", proposer.Signer.Hex(), "--amount", "1ETH", "--wait")...)
	require.NoError(t, errors.Join(successor.Start(h.ctx, deployment.Rollup), proposer.Start()))
	successor.requireSettled(1)
	successor.requireCommandFails("need other keys", successor.withAdminKey(deployment.L1OwnerKey, deploy...)...)
	runClientCommand[any](successor.harness, h.withAdminKey(deployment.L1OwnerKey, deploy...)...)
	runClientCommand[any](successor.harness, append(unpause, "--l1-url", h.L1.URL)...)

	h.requireCommandFails("the bridge is paused", h.withAdminKey(deployment.L1OwnerKey, deploy...)...)
	h.waitUntilNoError(func() error {
		err := h.GetProcesses(deployment.Monitor)[0].CheckReadiness(h.ctx)
		if !strings.Contains(fmt.Sprint(err), "is not a pauser") {
			return errors.Join(errors.New("the old monitor has not tried to pause the portal again"), err)
		}
		return nil
	})
	require.Zero(t, runClientCommand[struct{ Paused, Respected bool }](h.harness, "l1", "status"))
}

func TestL1FinalizeNeverLosesAWithdrawalToAnUnderfundedPortal(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	devnet.EnableL1(&options)
	h := &l1Harness{harness: startHarness(t, options)}
	setUserBalance := func(balance config.Amount) {
		edit := func(c *rollup.Config) { c.Chain.UserBalance = balance }
		require.NoError(t, deployment.EditConfig(h.GetInstances(deployment.Rollup)[0], edit))
	}
	setUserBalance(config.Amount(l1test.Ether)) // The devnet pays this into the portal.
	h.startL1(gethBinary)
	setUserBalance(options.Rollup.Chain.UserBalance)
	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Rollup, deployment.Proposer))

	target := protocol.GenerateSigner().Address()
	start := h.withAdminKey(deployment.UserKey, "withdrawal", "start", "--amount", "2ETH")
	start = slices.Clip(append(start, "--target"))
	h.requireCommandFails("rejects the payment", append(start, h.contracts.Relay.Address.Hex())...)
	h.requireCommandFails("no L1 transaction can finalize", append(start, target.Hex(), "--gas-limit", "20000000")...)
	hash := runClientCommand[withdrawal.Status](h.harness, append(start, target.Hex())...).Hash.Hex()
	waitForState := func(expected withdrawal.State) {
		h.waitUntilNoError(func() error {
			status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hash)
			if status.State != expected {
				return fmt.Errorf("the withdrawal is %s: %s", status.State, status.Detail)
			}
			return nil
		})
	}

	h.waitUntilNoError(func() error {
		status := runClientCommand[struct{ L1 protocol.L1Status }](h.harness, "status")
		if !status.L1.HasProblem(protocol.L1RootsDelayed) {
			return fmt.Errorf("without a relayer, the status is %+v", status.L1)
		}
		return nil
	})
	require.NoError(t, h.Start(h.ctx, deployment.Relayer))
	finalize := h.withAdminKey(deployment.UserKey, "l1", "finalize", hash)
	h.requireCommandFails("finalizing would lose it", finalize...)
	waitForState(withdrawal.StateUnderfunded)

	donation := h.contracts.Portal.NewCall(bindings.Portal.PackDonateETH())
	donation.Value = l1test.Ether
	h.sendAsUser(donation)
	waitForState(withdrawal.StateClaimable)
	h.requireCommandFails("pays on L1", "withdrawal", "claim", hash)
	runClientCommand[any](h.harness, finalize...)
	require.EqualValues(t, 2e18, h.getL1Balance(target).Int64())
	h.requireCommandFails("already finalized", finalize...)
	waitForState(withdrawal.StateFinalized)
}
