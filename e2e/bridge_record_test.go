package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func TestBridgePaysOnceFromAnOldCopyAnEmptyDirectoryOrTwoProcesses(t *testing.T) {
	const claimCount = 6
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	options.Counts[deployment.Bridge] = 2
	h := startBridgeHarness(t, options, settlementServices...)
	target := protocol.Address{1}
	claims := h.prepareClaims(target, claimCount)
	lastEpoch := claims[claimCount-1].Epoch
	dataDir := h.process.GetDataDirectory()
	require.NoError(t, h.process.Stop())
	require.NoError(t, os.CopyFS(dataDir+".old", os.DirFS(dataDir)))
	require.NoError(t, h.Start(h.ctx, deployment.Bridge))

	second := h.selectBridge(1).bridge
	_, err := second.WaitForRoot(h.ctx, lastEpoch)
	require.NoError(t, err)
	var claimants sync.WaitGroup
	var releaseCount atomic.Int32
	for _, claim := range claims {
		for _, connection := range []*bridge.Client{h.bridge, second} {
			claimants.Go(func() {
				if _, err := connection.ClaimWithdrawal(h.ctx, claim); err == nil {
					releaseCount.Add(1)
				} else {
					assert.Equal(t, bridge.ReasonAlreadyReleased, protocol.GetReason(err), "%v", err)
				}
			})
		}
	}
	claimants.Wait()
	require.EqualValues(t, claimCount, releaseCount.Load())

	for _, replacement := range []string{dataDir + ".old", t.TempDir()} {
		h.process.Kill()
		require.NoError(t, os.RemoveAll(dataDir))
		require.NoError(t, os.CopyFS(dataDir, os.DirFS(replacement)))
		h.restartBridge()
		_, err = h.bridge.WaitForRoot(h.ctx, lastEpoch)
		require.NoError(t, err)
		for _, claim := range claims {
			_, err := h.bridge.ClaimWithdrawal(h.ctx, claim)
			require.Equal(t, bridge.ReasonAlreadyReleased, protocol.GetReason(err), "%v", err)
		}
		h.requireBridgeBalance(target, protocol.NewAmount(claimCount))
	}
}

func TestRestoreForgetsNoReleaseOfEitherBridge(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	options.Counts[deployment.Bridge] = 2
	h := startBridgeHarness(t, options, settlementServices...)
	second := h.selectBridge(1)
	nodes := h.GetProcesses(deployment.Node)
	backupPath := filepath.Join(t.TempDir(), "arbiter.backup")
	runArbiter(t, "backup", "--peer", nodes[0].PeerAddress, "--output", backupPath,
		"--tls-dir", filepath.Dir(string(h.GetOperatorTLS().CA)))
	claims := h.prepareClaims(protocol.Address{1}, 3)
	h.requireClaimOutcome(claims[0], "")
	h.process.Kill()
	_, err := second.bridge.WaitForRoot(h.ctx, claims[1].Epoch)
	require.NoError(t, err)
	second.requireClaimOutcome(claims[1], "")

	h.restoreCluster(nodes, "--source", backupPath, "--bridge", h.process.GetDataDirectory())
	require.NoError(t, os.RemoveAll(h.process.GetDataDirectory()))
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	h.restartBridge()
	require.NoError(t, h.process.WaitUntilReady(h.ctx))
	h.requireClaimOutcome(claims[0], bridge.ReasonAlreadyReleased)
	h.requireClaimOutcome(claims[1], protocol.ReasonBridgePaused)
	runArbiter(t, h.appendGuardianFlags("bridge", "import", "--from-bridge", second.process.GetConfigPath())...)
	runArbiter(t, h.appendGuardianFlags("bridge", "resume")...)
	h.requireClaimOutcome(claims[1], bridge.ReasonAlreadyReleased)
	h.requireClaimOutcome(claims[2], "")
	h.requireBridgeBalance(protocol.Address{1}, protocol.NewAmount(3))
}

func TestWithdrawalCommandFailsOverAndUsesALaterRootOfAPrunedNode(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Counts[deployment.Bridge] = 2
	h := startBridgeHarness(t, options, settlementServices...)
	claim := h.prepareClaims(protocol.Address{1}, 1)[0]
	hash := claim.Withdrawal.Hash().Hex()
	brokenURL := h.listenWithFaults(rollupproxy.Faults{CloseInterval: 1})
	prunedURL := h.listenWithFaults(rollupproxy.Faults{FirstRetainedBlock: h.Domain.EpochEndBlock(claim.Epoch) + 1})
	h.process.Signal(syscall.SIGSTOP)
	defer h.process.Kill()

	release := runClientCommand[bridge.Release](h.harness, "withdrawal", "claim", "--wait", hash,
		"--rollup-url", brokenURL, "--rollup-url", prunedURL)
	require.Greater(t, release.Epoch, claim.Epoch)
	h.waitForWithdrawal(hash, withdrawal.StateReleased)
}

// listenWithFaults returns the URL of a proxy to the rollup node.
func (h *harness) listenWithFaults(faults rollupproxy.Faults) string {
	proxy, err := rollupproxy.Listen(h.GetNetwork().RollupURL, &h.Domain.Genesis)
	require.NoError(h.t, err)
	h.t.Cleanup(proxy.Close)
	proxy.SetFaults(faults)
	return proxy.URL
}
