package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/agent/prover"
	"arbiter/internal/bridge"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

var drillServices = []deployment.Service{
	deployment.Node, deployment.Rollup, deployment.Executor, deployment.Proposer, deployment.Prover,
}

// startSybilAttack disputes every epoch with a newly bonded identity until the test ends.
func (d drill) startSybilAttack(bond protocol.Amount) {
	arbiter := &bondedArbiter{Client: d.Client, domain: *d.Domain}
	arbiter.domain.Bond = bond
	options := adversary.SybilOptions{Arbiter: arbiter, Custodian: d.Custodian, IdentitiesPerEpoch: 1}
	options.GetCheckpoints = func(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
		epochs, err := d.rollup.GetCheckpoints(ctx, epoch, 1)
		if err != nil {
			return nil, err
		}
		return epochs[0], nil
	}
	var attack sync.WaitGroup
	attack.Go(func() { adversary.RunSybil(d.ctx, options) })
	d.t.Cleanup(attack.Wait)
}

func TestDrillRotateKeysAndDoubleTheBondUnderAttack(t *testing.T) {
	d := drill{startHarness(t, newQuickOptions(), drillServices...)}
	bond, _ := d.Domain.Bond.Add(d.Domain.Bond)
	d.startSybilAttack(bond)
	sequencer := d.createKey(d.GetProcesses(deployment.Rollup)[0], "key-2.json")
	executor := d.createKey(d.GetProcesses(deployment.Executor)[0], "key-2.json")
	for _, agent := range d.GetProcesses(deployment.Proposer, deployment.Prover) {
		runArbiter(t, "deposit", "--network", d.Directory, "--account", agent.Signer.Hex(),
			"--amount", d.Domain.Bond.String(), "--keystore", string(d.GetAdminKey(deployment.CustodianKey).Keystore))
	}
	path := d.draftAndSign(
		"draft",
		"--sequencer",
		sequencer.Hex(),
		"--executors",
		executor.Hex(),
		"--bond",
		bond.String(),
	)
	accepted := d.submitFile(path)
	require.Equal(t, accepted.Sequence, d.submitFile(path).Sequence, "a second submission has no effect")
	d.waitUntil("the change takes effect", func() bool { return d.getSummary().PendingChangeCount == 0 })

	// The rules now accept only the new keys and the doubled bond, and no service has been restarted.
	changed := d.getSummary()
	d.waitUntil("three more attackers are eliminated", func() bool {
		return d.getSummary().Ledger.EliminatedCount >= changed.Ledger.EliminatedCount+3
	})
	d.requireCorrectHistory(changed.SealedEpoch + 3)
	rules := runClientCommand[protocol.Rules](d.harness, "governance", "list")
	require.Equal(t, []any{sequencer, []protocol.Address{executor}, bond},
		[]any{rules.Parameters.Sequencer, rules.Parameters.Executors, rules.Parameters.Bond})
	require.Contains(t, runArbiter(t, "governance", "list", "--network", d.Directory), "-> "+bond.String())
	d.requireNoLateEpoch()
}

func TestDrillStolenExecutorKeyForgesAValidityProof(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.Window = config.Duration(time.Hour)
	options.Genesis.NoticePeriod = config.Duration(2 * time.Second)
	options.Bridge.Hold = 0
	d := drill{startHarness(t, options, drillServices...)}
	require.NoError(t, d.Start(d.ctx, deployment.Monitor, deployment.Bridge))
	correctID := d.waitForEvent(protocol.EventProposed, 1).ClaimID
	d.waitUntil("both agents back the correct claim", func() bool { return d.getClaim(correctID).BackerCount == 2 })
	stolen := d.loadKey(deployment.Executor)
	// The forged proof must precede the conviction of its claim.
	for _, process := range d.GetProcesses(deployment.Prover) {
		process.Signal(syscall.SIGSTOP)
	}
	forged := d.proposeFalseWithdrawal(d.bondSigner())
	require.NoError(t, d.forgeValidityProof(stolen, forged.root))
	for _, process := range d.GetProcesses(deployment.Prover) {
		process.Signal(syscall.SIGCONT)
	}
	require.Equal(t, protocol.StatusFaulty, d.getClaim(correctID).Status)
	d.waitForAlert("forged_proof")
	d.waitUntil("the monitor names the stolen key", func() bool {
		log, err := os.ReadFile(d.GetProcesses(deployment.Monitor)[0].LogPath)
		return err == nil && strings.Contains(string(log), "convicted by executor "+stolen.Address().Hex())
	})
	d.waitForAlert(monitor.AlertWrongClaimEndorsed)
	forged.requireRefusal(bridge.ReasonEpochUnresolved)

	executor := d.createKey(d.GetProcesses(deployment.Executor)[0], "key-2.json")
	vanguards := d.replaceIdentity(deployment.Proposer) + "," + d.replaceIdentity(deployment.Prover)
	revoked := config.NewAddressList(append([]protocol.Address{stolen.Address()}, d.Domain.Vanguards...)...)
	d.submitFile(d.draftAndSign("draft", "--revoke", revoked.String(), "--compromised",
		"--add-executors", executor.Hex(), "--add-vanguards", vanguards))
	require.Zero(t, d.getSummary().ResolvedEpoch)
	forged = d.proposeFalseWithdrawal(d.bondSigner())
	require.Equal(t, protocol.ReasonInvalidReceipt, protocol.GetReason(d.forgeValidityProof(stolen, forged.root)))
	forged.requireRefusal(bridge.ReasonEpochUnresolved)

	// Validity proofs spare the test the one-hour window.
	proveValidity := func(c *prover.Config) { c.Validity = true }
	require.NoError(t, deployment.EditConfig(d.GetInstances(deployment.Prover)[0], proveValidity))
	require.NoError(t, d.Start(d.ctx, drillServices...))
	d.requireCorrectHistory(2)
	d.waitForAlertValue(monitor.AlertForgedProof, 0)
	d.waitForAlertValue(monitor.AlertWrongClaimEndorsed, 0)
	forged.requireOnlyHonestWithdrawalPaid()
}

func TestDrillStolenVanguardKeyBacksAWrongRoot(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.Hold = 0
	d := drill{startHarness(t, options, drillServices...)}
	require.NoError(t, d.Start(d.ctx, deployment.Bridge))
	// Without an executor the dispute lasts until the governors have acted.
	d.GetProcesses(deployment.Executor)[0].Kill()
	stolen := d.loadKey(deployment.Proposer)
	forged := d.proposeFalseWithdrawal(stolen)
	wrong := d.getClaim(forged.claimID)
	require.True(t, wrong.Endorsed)
	d.waitUntil("its deadline passes", func() bool { return d.getSummary().NowMs > wrong.DeadlineMs })
	forged.requireRefusal(bridge.ReasonEpochUnresolved)

	d.submitFile(d.draftAndSign("draft", "--revoke", stolen.String()))
	require.True(t, d.getClaim(forged.claimID).NeedsEndorsement())
	forged.requireRefusal(bridge.ReasonEpochUnresolved)
	d.submitFile(d.draftAndSign("draft", "--add-vanguards", d.replaceIdentity(deployment.Proposer)))
	require.NoError(t, d.Start(d.ctx, drillServices...))
	d.requireSettled(wrong.Epoch)
	require.Equal(t, protocol.StatusFaulty, d.getClaim(forged.claimID).Status)
	forged.requireOnlyHonestWithdrawalPaid()

	d.GetProcesses(deployment.Prover)[0].Kill()
	d.requireCorrectHistory(d.getSummary().SealedEpoch + 1)
}

func TestDrillRestoreFromBeforeARevocation(t *testing.T) {
	d := drill{startHarness(t, newQuickOptions(), settlementServices...)}
	nodes, directory := d.GetProcesses(deployment.Node), t.TempDir()
	operatorDirectory, backupPath := filepath.Dir(
		string(d.GetOperatorTLS().Key),
	), filepath.Join(
		directory,
		"old.backup",
	)
	withCertificate := func(tlsDirectory string, arguments ...string) []string {
		return append(arguments, "--peer", nodes[0].PeerAddress, "--tls-dir", tlsDirectory)
	}
	runArbiter(t, "certificate", "issue", "--name", "bob", "--role", "operator", "--output", directory,
		"--ca-dir", filepath.Join(operatorDirectory, "..", "ca"))
	d.waitForEvent(protocol.EventSealed, 1)
	runArbiter(t, withCertificate(directory, "backup", "--output", backupPath)...)

	stolen := d.loadKey(deployment.Executor)
	revocationPath := d.draftAndSign("draft", "--revoke", stolen.String())
	d.submitFile(revocationPath)
	runArbiter(
		t,
		withCertificate(operatorDirectory, "certificate", "revoke", "--cert", filepath.Join(directory, "tls.crt"))...)
	d.requireSettled(2)
	d.stopBridge()

	bridgeDirectory := d.GetProcesses(deployment.Bridge)[0].GetDataDirectory()
	report := d.restoreCluster(nodes, "--source", backupPath, "--bridge", bridgeDirectory)
	require.Zero(t, report.Source.GovernanceCount)
	require.NoError(t, d.Start(d.ctx, settlementServices...))
	require.Equal(t, protocol.ReasonInvalidReceipt, protocol.GetReason(d.forgeValidityProof(stolen, protocol.Hash{})))
	require.Contains(t, runFailingArbiter(t, withCertificate(directory, "member", "list")...), "certificate")
	runArbiter(t, withCertificate(operatorDirectory, "member", "list")...)
	d.requireCorrectHistory(report.Restored.ResolvedEpoch + 1)

	// If the bridge is lost too, the operator's record has both revocations.
	d.restoreCluster(nodes, "--source", backupPath, "--no-bridge")
	require.NoError(t, d.Start(d.ctx, deployment.Node))
	require.Equal(t, protocol.ReasonInvalidReceipt, protocol.GetReason(d.forgeValidityProof(stolen, protocol.Hash{})))
	require.Contains(t, runFailingArbiter(t, withCertificate(directory, "member", "list")...), "certificate")

	// Without that record, the signed file carries the revocation.
	require.NoError(t, os.Remove(filepath.Join(d.Directory, backup.OperatorRecordName)))
	d.restoreCluster(nodes, "--source", backupPath, "--no-bridge", "--governance", revocationPath)
	require.NoError(t, d.Start(d.ctx, deployment.Node))
	require.Equal(t, protocol.ReasonInvalidReceipt, protocol.GetReason(d.forgeValidityProof(stolen, protocol.Hash{})))
}

func TestGovernorsCancelAPendingChange(t *testing.T) {
	options := newQuickOptions()
	options.Genesis.NoticePeriod = config.Duration(time.Hour)
	options.Counts[deployment.Node] = 1
	d := drill{startHarness(t, options, deployment.Node)}
	unsigned := filepath.Join(t.TempDir(), "unsigned.toml")
	runArbiter(t, "governance", "draft", "--network", d.Directory, "--vanguards", "none", "--output", unsigned)
	require.Contains(t, runFailingArbiter(t, "governance", "submit", "--network", d.Directory, unsigned), "0 governors")

	require.Equal(t, protocol.GovernancePending, d.submitFile(d.draftAndSign("draft", "--window", "1d")).Status)
	d.submitFile(d.draftAndSign("cancel", "1"))
	require.Contains(t, runArbiter(t, "governance", "list", "--network", d.Directory), "cancelled")
	require.Zero(t, d.getSummary().PendingChangeCount)
}
