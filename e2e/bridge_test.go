package e2e

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// prepareClaims returns count claims of 1 wei each for target, whose root the bridge has accepted.
func (h *bridgeHarness) prepareClaims(target protocol.Address, count int) []bridge.WithdrawalClaim {
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(h.t, err)
	claims := make([]bridge.WithdrawalClaim, count)
	for index := range claims {
		included, err := h.rollup.StartWithdrawal(h.ctx, user, target, protocol.NewAmount(1))
		require.NoError(h.t, err)
		claims[index] = bridge.WithdrawalClaim{
			Epoch:      h.Domain.EpochOfBlock(included.BlockNumber),
			Withdrawal: included.Withdrawal,
		}
	}
	h.waitForBridge(func(status bridge.Status) bool { return status.Epoch >= claims[count-1].Epoch })
	for index, claim := range claims {
		claims[index].Proof, err = h.rollup.BuildProof(
			h.ctx,
			claim.Withdrawal.Hash(),
			h.Domain.EpochEndBlock(claim.Epoch),
		)
		require.NoError(h.t, err)
	}
	return claims
}

// claimUntilAnswered repeats a claim while the bridge is down.
func (h *bridgeHarness) claimUntilAnswered(claim bridge.WithdrawalClaim) {
	for ; h.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if _, err := h.bridge.ClaimWithdrawal(h.ctx, claim); err == nil || protocol.GetReason(err) != "" {
			assert.Contains(h.t, []protocol.Reason{"", bridge.ReasonAlreadyReleased}, protocol.GetReason(err))
			return
		}
	}
}

func TestBridgePaysExactlyOnceAcrossKills(t *testing.T) {
	const killCount, claimsPerKill = 15, 4
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	h := startBridgeHarness(t, options, settlementServices...)
	target, identity := protocol.Address{1}, protocol.GenerateSigner()
	claims := h.prepareClaims(target, killCount*claimsPerKill)

	for chunk := range slices.Chunk(claims, claimsPerKill) {
		h.createPayout(identity, protocol.NewAmount(1))
		var claimants sync.WaitGroup
		for _, claim := range slices.Repeat(chunk, 2) {
			claimants.Go(func() { h.claimUntilAnswered(claim) })
		}
		time.Sleep(rand.N(4 * time.Millisecond)) // Varies the step at which the bridge is killed.
		h.restartBridge()
		claimants.Wait()
	}

	status := h.waitForBridge(func(status bridge.Status) bool { return status.PayoutCount >= killCount })
	require.Equal(t, h.getSummary().Ledger.Paid, status.Paid)
	for _, claim := range claims {
		_, err := h.bridge.ClaimWithdrawal(h.ctx, claim)
		require.Equal(t, bridge.ReasonAlreadyReleased, protocol.GetReason(err))
	}
	h.requireBridgeBalance(target, protocol.NewAmount(killCount*claimsPerKill))
	h.requireBridgeBalance(identity.Address(), protocol.NewAmount(killCount))
}

func TestBridgeFollowsRootsWhileAMajorityOfSignersIsReplaced(t *testing.T) {
	h := startBridgeHarness(t, newQuickOptions(), settlementServices...)
	oldReplicas, oldSigners := h.GetProcesses(deployment.Node), h.GetNetwork().Signers
	admin := h.newAdmin()
	requireNewRoot := func() {
		resolvedEpoch := h.getSummary().ResolvedEpoch
		h.waitForBridge(func(status bridge.Status) bool { return status.Epoch > resolvedEpoch })
	}

	// An election makes a membership change fail with a retryable reason.
	changeMembers := func(change func() (any, error)) {
		require.NoError(t, service.WaitUntil(h.ctx, 100*time.Millisecond, func() error {
			_, err := change()
			if err != nil && !protocol.GetReason(err).IsRetryable() {
				return service.MarkPermanent(err)
			}
			return err
		}))
	}

	signers := slices.Clone(oldSigners)
	for index := 1; index < len(oldReplicas); index++ {
		added, err := h.AddNode()
		require.NoError(t, err)
		h.approveSigners(append(slices.Clone(signers), added.Signer)...)
		changeMembers(func() (any, error) { return admin.Add(h.ctx, added.GetMember()) })
		require.NoError(t, added.Start())
		require.Eventually(t, func() bool {
			settings, err := h.Client.GetConfig(h.ctx)
			return err == nil && slices.Contains(settings.Signers, added.Signer)
		}, hangTimeout, 10*time.Millisecond)
		requireNewRoot()

		signers[index] = added.Signer
		h.restartBridge(func(c *bridge.Config) { c.Signers = signers })
		requireNewRoot()

		h.approveSigners(signers...)
		changeMembers(func() (any, error) { return admin.Remove(h.ctx, oldReplicas[index].Name) })
		oldReplicas[index].Kill()
		requireNewRoot()
	}

	// Only one of the original signers still signs, so a bridge that pins them accepts no further root.
	acceptedEpoch := h.restartBridge(func(c *bridge.Config) { c.Signers = oldSigners }).Epoch
	h.waitForEvent(protocol.EventResolved, h.getSummary().ResolvedEpoch+2)
	require.Error(t, h.process.CheckReadiness(h.ctx))
	status, err := h.bridge.GetStatus(h.ctx)
	require.NoError(t, err)
	require.Equal(t, acceptedEpoch, status.Epoch)
	h.restartBridge(func(c *bridge.Config) { c.Signers = signers })
	requireNewRoot()
}

func TestBridgeHaltsWhenTheClusterIsRolledBack(t *testing.T) {
	h := startBridgeHarness(t, newQuickOptions())
	replicas := h.GetProcesses(deployment.Node)
	for _, process := range replicas {
		require.NoError(t, os.CopyFS(process.GetDataDirectory()+".initial", os.DirFS(process.GetDataDirectory())))
	}
	swapDataDirectories := func(saveSuffix, loadSuffix string) {
		h.killAllReplicas()
		for _, process := range replicas {
			directory := process.GetDataDirectory()
			require.NoError(t, os.Rename(directory, directory+saveSuffix))
			require.NoError(t, os.Rename(directory+loadSuffix, directory))
		}
		require.NoError(t, h.Start(h.ctx, deployment.Node))
	}
	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Bridge))
	identity := protocol.GenerateSigner()
	h.createPayout(identity, protocol.NewAmount(1))
	h.waitForBridge(func(status bridge.Status) bool { return status.PayoutCount == 1 })

	h.process.Kill()
	swapDataDirectories(".original", ".initial")
	h.createPayout(identity, protocol.NewAmount(10))
	h.createPayout(identity, protocol.NewAmount(100))
	h.restartBridge()
	h.waitForBridge(func(status bridge.Status) bool { return status.HaltCause != "" })
	require.NotEmpty(t, h.restartBridge().HaltCause)
	require.Error(t, h.process.CheckReadiness(h.ctx))
	require.NoError(t, h.process.Stop())
	runFailingArbiter(t, "bridge", "resume", "--config", h.process.GetConfigPath())

	swapDataDirectories(".forked", ".original")
	runArbiter(t, "bridge", "resume", "--config", h.process.GetConfigPath())
	require.NoError(t, h.Start(h.ctx, deployment.Bridge))
	h.createPayout(identity, protocol.NewAmount(1000))
	h.waitForBridge(func(status bridge.Status) bool { return status.PayoutCount == 2 })
	h.requireBridgeBalance(identity.Address(), protocol.NewAmount(1001))
}
