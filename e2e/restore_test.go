package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/internal/bridge"
	"arbiter/internal/node"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func (h *harness) bondSigner() *protocol.Signer {
	signer := protocol.GenerateSigner()
	require.NoError(h.t, h.DepositBond(h.ctx, signer.Address()))
	return signer
}

func (h *harness) withdrawBond(signer *protocol.Signer) error {
	account, err := h.Client.GetAccount(h.ctx, signer.Address())
	require.NoError(h.t, err)
	_, err = h.Client.SignAndSubmit(
		h.ctx,
		signer,
		&protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}},
	)
	return err
}

// proposeWrongSibling disputes an epoch that is still open when the proposal arrives.
func (h *harness) proposeWrongSibling(attacker *protocol.Signer) protocol.Result {
	for epoch := protocol.Uint64(1); ; epoch = h.getSummary().SealedEpoch + 1 {
		wrong := &protocol.Propose{
			Parent:      h.waitForEvent(protocol.EventProposed, epoch).Parent,
			Checkpoints: make([]protocol.Hash, h.Domain.SegmentCount()),
		}
		result, err := h.Client.SignAndSubmit(h.ctx, attacker, &protocol.Submission{Propose: wrong})
		if protocol.GetReason(err) != protocol.ReasonEpochResolved {
			require.NoError(h.t, err)
			return result
		}
	}
}

// stopBridge returns the record of a bridge that has caught up. A bridge has the lists when it first reports ready, but
// it may lack the newest root.
func (h *harness) stopBridge() protocol.BridgeRecord {
	_, err := h.selectBridge(0).bridge.WaitForRoot(h.ctx, h.getSummary().ResolvedEpoch)
	require.NoError(h.t, err)
	process := h.GetProcesses(deployment.Bridge)[0]
	process.Kill()
	require.NoError(h.t, h.Start(h.ctx, deployment.Bridge))
	process.Kill()
	record, err := bridge.ReadRecord(process.GetDataDirectory(), h.Domain.GenesisHash)
	require.NoError(h.t, err)
	return record
}

// restoreCluster kills every process and replaces the data directories of nodes.
func (h *harness) restoreCluster(nodes []*devnet.Process, arguments ...string) (report backup.RestoreReport) {
	for _, process := range h.Processes {
		process.Kill()
	}
	output := filepath.Join(h.t.TempDir(), "restored")
	stdout := runArbiter(
		h.t,
		append([]string{"restore", "--json", "--genesis", h.GetGenesisPath(), "--output", output}, arguments...)...)
	require.NoError(h.t, json.Unmarshal([]byte(stdout), &report))
	for _, process := range nodes {
		require.NoError(h.t, os.RemoveAll(process.GetDataDirectory()))
		require.NoError(h.t, os.CopyFS(process.GetDataDirectory(), os.DirFS(filepath.Join(output, process.Name))))
	}
	return report
}

func TestRestoreFromStaleBackupAgreesWithTheBridge(t *testing.T) {
	services := []deployment.Service{
		deployment.Node,
		deployment.Rollup,
		deployment.Executor,
		deployment.Prover,
		deployment.Bridge,
	}
	h := startHarness(t, newQuickOptions(), services...)
	nodes, backupPath := h.GetProcesses(deployment.Node), filepath.Join(t.TempDir(), "arbiter.backup")
	withdrawer, attacker := h.bondSigner(), h.bondSigner()
	runArbiter(
		t,
		"backup",
		"--peer",
		nodes[1].PeerAddress,
		"--tls-dir",
		filepath.Dir(string(h.GetOperatorTLS().Key)),
		"--output",
		backupPath,
	)

	h.proposeWrongSibling(attacker)
	require.NoError(t, h.withdrawBond(withdrawer))
	lateDepositor := h.bondSigner()
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	before := h.stopBridge()

	report := h.restoreCluster(
		nodes,
		"--source",
		backupPath,
		"--bridge",
		h.GetProcesses(deployment.Bridge)[0].GetDataDirectory(),
	)
	require.Zero(t, report.Source.PayoutCount)
	require.Less(t, report.Source.SealedEpoch, report.Restored.ResolvedEpoch)
	require.NoError(t, h.Start(h.ctx, services...))
	require.Equal(t, protocol.ReasonNoBalance, protocol.GetReason(h.withdrawBond(withdrawer)))
	require.Equal(t, protocol.ReasonEliminated, protocol.GetReason(h.withdrawBond(attacker)))
	require.NoError(t, h.withdrawBond(lateDepositor))
	h.requireSettled(report.Restored.ResolvedEpoch + 1)

	after := h.stopBridge()
	require.Greater(t, len(after.Roots), len(before.Roots))
	require.Equal(t, before.Payouts, after.Payouts[:3])
	require.Equal(t, lateDepositor.Address(), after.Payouts[3].Recipient)
	require.NotEmpty(t, runClientCommand[audit.Report](h, "audit").Unverified)
}

func TestRestoreFromSurvivorKeepsItsAcknowledgedSubmissions(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node)
	for range 3 {
		require.NoError(t, h.withdrawBond(h.bondSigner()))
	}
	// The linearizable read makes sure that the survivor is in the majority that has every submission.
	var expected protocol.Summary
	require.Eventually(t, func() bool {
		var err error
		expected, err = h.Client.SingleAttempt(0).GetSummary(h.ctx)
		return err == nil
	}, time.Minute, 20*time.Millisecond)
	nodes := h.GetProcesses(deployment.Node)
	source := []string{"--source", nodes[0].GetDataDirectory()}
	refused := append(
		[]string{"restore", "--genesis", h.GetGenesisPath(), "--output", filepath.Join(t.TempDir(), "unused")},
		source...)
	runFailingArbiter(t, append(refused, "--no-bridge")...) // the replica is still running
	nodes[0].Kill()
	runFailingArbiter(t, refused...) // neither --bridge nor --no-bridge

	h.restoreCluster(nodes[1:], append(source, "--no-bridge",
		"--member", nodes[1].Name+"="+nodes[1].Signer.Hex()+"@"+nodes[1].PeerAddress,
		"--member", nodes[2].Name+"="+nodes[2].Signer.Hex()+"@"+nodes[2].PeerAddress)...)
	for _, process := range nodes {
		require.NoError(t, process.Start())
	}
	require.NoError(t, nodes[1].WaitUntilReady(h.ctx))
	report := runClientCommand[audit.Report](h, "audit")
	require.Equal(t, expected.Ledger, report.Summary.Ledger)
	require.Equal(t, expected.SubmissionCount, report.Summary.SubmissionCount)
	require.Error(t, nodes[0].CheckReadiness(h.ctx), "a replica of the old cluster serves clients")
}

func TestAuditFailsForRootsThatThePinnedSignersDidNotSign(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node, deployment.Rollup, deployment.Proposer)
	h.requireSettled(1)
	network, path := h.GetNetwork(), filepath.Join(t.TempDir(), config.NetworkFileName)
	network.Signers = []protocol.Address{protocol.GenerateSigner().Address()}
	require.NoError(t, config.Save(path, "Another signer.", network))

	runArbiter(t, "audit", "--network", h.Directory)
	runFailingArbiter(t, "audit", "--network", path)
}

func TestNodeOpensReleasedDataDirectories(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../internal/ops/backup/testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		options, fixturePath := newQuickOptions(), t.TempDir()
		options.Counts[deployment.Node] = 1
		process := devnettest.OpenDevnet(t, options).GetProcesses(deployment.Node)[0]
		require.NoError(t, os.CopyFS(fixturePath, os.DirFS(path)))
		dataDir, key := filepath.Join(fixturePath, "data"), keys.NewFile(filepath.Join(fixturePath, "key.json"))
		backuptest.AdoptDirectory(t, dataDir)
		require.NoError(t, key.Create(backuptest.ReplicaSigner))
		require.NoError(t, deployment.EditConfig(process.Instance, func(c *node.Config) {
			c.Genesis, c.DataDir, c.Key = config.Path(
				filepath.Join(fixturePath, "genesis.toml"),
			), config.Path(
				dataDir,
			), key
			// The fixtures' roots belong to no rollup, and the audit needs their certificates.
			c.RootCheckConfig = node.RootCheckConfig{UnsafeSkipRootCheck: true}
		}))
		require.NoError(t, process.Start())
		require.NoError(t, process.WaitUntilReady(newHangContext(t)))

		var report audit.Report
		require.Contains(t, runFailingArbiter(t, "audit", "--no-rollup", "--rpc-url", process.GetRPCURL()), "pinned")
		unpinned := []string{"audit", "--trust-reported-signers", "--rpc-url", process.GetRPCURL()}
		require.Contains(t, runFailingArbiter(t, unpinned...), "--rollup-url")
		output := runArbiter(t, append(unpinned, "--no-rollup", "--json")...)
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		require.EqualValues(t, 2, report.Summary.ResolvedEpoch)
	}
}
