package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/harness/chaos/faultyhost"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// forgeClaim returns the claim of a withdrawal that the rollup does not have, against a state that has only that one.
func forgeClaim(t *testing.T, target protocol.Address) bridge.WithdrawalClaim {
	claim, err := faultyhost.ForgeWithdrawal(target)
	require.NoError(t, err)
	return claim
}

// resolveWithProposerKey stops the proposer, resolves root with its key, and returns the last correct root.
func (h *bridgeHarness) resolveWithProposerKey(root protocol.Hash) protocol.Root {
	proposer := h.GetProcesses(deployment.Proposer)[0]
	require.NoError(h.t, proposer.Stop())
	key, err := proposer.GetKey().Load()
	require.NoError(h.t, err)
	h.waitForBridge(func(bridge.Status) bool {
		summary := h.getSummary()
		return summary.PendingClaimCount == 0 && summary.SealedEpoch > summary.ResolvedEpoch
	})
	parent, err := h.Client.GetLatestRoot(h.ctx)
	require.NoError(h.t, err)
	checkpoints := slices.Repeat([]protocol.Hash{root}, h.Domain.SegmentCount())
	proposal := &protocol.Submission{Propose: &protocol.Propose{Parent: parent.ClaimID, Checkpoints: checkpoints}}
	_, err = h.Client.SignAndSubmit(h.ctx, key, proposal)
	require.NoError(h.t, err)
	_, err = h.bridge.WaitForRoot(h.ctx, parent.Epoch+1)
	require.NoError(h.t, err)
	return parent
}

func (h *bridgeHarness) appendGuardianFlags(arguments ...string) []string {
	return append(
		arguments,
		"--network",
		h.Directory,
		"--keystore",
		string(h.GetAdminKey(deployment.GuardianKey).Keystore),
	)
}

// createSuccessor runs the runbook's init command, and starts nothing.
func (h *bridgeHarness) createSuccessor(anchor protocol.Root, chainConfig string) *bridgeHarness {
	portOwner := devnettest.OpenDevnet(h.t, newQuickOptions())
	directory := h.t.TempDir()
	flags := fmt.Sprintf("init --base-port %d --anchor-block %d --anchor-root %s --chain-id %d --blocks-per-epoch %d "+
		"--blocks-per-segment %d --window 2s --epoch-interval 1s --hold 0s", portOwner.BasePort, anchor.L2BlockNumber,
		anchor.Root, h.Domain.ChainID, h.Domain.BlocksPerEpoch, h.Domain.BlocksPerSegment)
	runArbiter(h.t, append(strings.Fields(flags), "--dir", directory, "--chain-config", chainConfig)...)
	return h.attachDeployment(directory).selectBridge(0)
}

// attachDeployment returns a harness for a directory that init has written, and starts nothing.
func (h *harness) attachDeployment(directory string) *harness {
	network, err := devnet.Attach(directory)
	require.NoError(h.t, err)
	for _, process := range network.Processes {
		process.Command[0] = devnettest.GetBinary(h.t)
	}
	h.t.Cleanup(func() {
		devnettest.CheckLogs(h.t, network.Processes...)
		require.NoError(h.t, network.Close())
	})
	return &harness{Devnet: network, t: h.t, ctx: h.ctx}
}

// The steps are those of docs/runbooks/wrong-root.md, for a bridge.
func TestBridgePausesAtAWrongRootAndUsersWithdrawThroughANewDeployment(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	old := startBridgeHarness(t, options)
	require.NoError(t, old.DisableRootChecks()) // It stands for a bug that most of the voters' rollup nodes share.
	require.NoError(t, old.Start(old.ctx, append(settlementServices, deployment.Monitor)...))
	user, attacker := protocol.Address{1}, protocol.Address{2}
	claims := old.prepareClaims(user, 3)
	old.requireClaimOutcome(claims[0], "")
	old.restartBridge(func(c *bridge.Config) { c.Hold = config.Duration(time.Hour) })
	forged := forgeClaim(t, attacker)
	wrongRoot := forged.OutputRootProof.Hash()
	anchor := old.resolveWithProposerKey(wrongRoot)
	forged.Epoch = anchor.Epoch + 1

	control := old.waitForBridge(func(status bridge.Status) bool { return status.Control.Paused }).Control
	require.Equal(t, forged.Epoch, control.PausedEpoch)
	old.restartBridge(func(c *bridge.Config) { c.Hold = 0 })
	old.requireClaimOutcome(forged, protocol.ReasonBridgePaused)
	old.waitForWithdrawal(claims[1].Withdrawal.Hash().Hex(), withdrawal.StatePaused)
	require.Contains(t, runFailingArbiter(t, "audit", "--network", old.Directory), "1 violations")

	userKey := string(old.GetAdminKey(deployment.UserKey).Keystore)
	refusal := runFailingArbiter(t, "bridge", "resume", "--network", old.Directory, "--keystore", userKey)
	require.Contains(t, refusal, string(protocol.ReasonUnauthorized))
	deny := old.appendGuardianFlags("bridge", "deny", "--epoch", fmt.Sprintf("%d", forged.Epoch))
	require.Contains(t, runFailingArbiter(t, deny...), wrongRoot.Hex())
	runArbiter(t, append(deny, "--root", wrongRoot.Hex())...)
	runArbiter(t, old.appendGuardianFlags("bridge", "resume")...)
	runArbiter(t, "withdrawal", "claim", claims[1].Withdrawal.Hash().Hex(), "--network", old.Directory)
	old.requireClaimOutcome(forged, protocol.ReasonRootDenied)
	lateHash := runClientCommand[withdrawal.Status](old.harness, "withdrawal", "start", "--amount", "1 wei",
		"--target", user.Hex(), "--keystore", userKey).Hash.Hex()
	old.waitForWithdrawal(lateHash, withdrawal.StateDenied)

	oldRollup := old.GetProcesses(deployment.Rollup)[0]
	require.NoError(t, oldRollup.Stop())
	next := old.createSuccessor(anchor, oldRollup.GetConfigPath())
	require.NoError(t, os.Rename(oldRollup.GetDataDirectory(),
		next.GetProcesses(deployment.Rollup)[0].GetDataDirectory()))
	require.NoError(t, next.Start(next.ctx, deployment.Node, deployment.Rollup, deployment.Proposer,
		deployment.Monitor))
	next.restartBridge()
	_, err := next.bridge.WaitForRoot(next.ctx, 1)
	require.NoError(t, err)
	next.requireClaimRefusal(claims[0].Withdrawal.Hash().Hex(), protocol.ReasonRecordIncomplete)

	importReleases := next.appendGuardianFlags("bridge", "import", "--from-network", old.Directory)
	require.Contains(t, runFailingArbiter(t, importReleases...), "deny --all")
	runArbiter(t, old.appendGuardianFlags("bridge", "deny", "--all")...)
	runArbiter(t, importReleases...)
	for _, claim := range claims[:2] {
		next.requireClaimRefusal(claim.Withdrawal.Hash().Hex(), bridge.ReasonAlreadyReleased)
	}
	for _, hash := range []string{claims[2].Withdrawal.Hash().Hex(), lateHash} {
		runArbiter(t, "withdrawal", "claim", "--wait", hash, "--network", next.Directory)
	}
	old.requireClaimOutcome(claims[2], protocol.ReasonRootDenied)
	forged.Epoch = 1
	next.requireClaimOutcome(forged, bridge.ReasonInvalidProof)
	next.requireBridgeBalance(user, protocol.NewAmount(2)) // The old deployment has paid the other two.
	next.requireBridgeBalance(attacker, protocol.Amount{})
	require.Empty(t, runClientCommand[audit.Report](next.harness, "audit").Unverified)
}

func TestAuditReadsADeploymentWithItsOwnCertificateAuthority(t *testing.T) {
	options := newQuickOptions()
	options.Hosts = []string{"127.0.0.2"}
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	require.NotEmpty(t, h.GetNetwork().ArbiterCA)
	h.requireSettled(1)
	report := runClientCommand[audit.Report](h, "audit")
	require.NotZero(t, report.Summary.ResolvedEpoch)
	require.Empty(t, report.Unverified)
}
