package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

// storedDeployment is an archive in testdata/deployments, whose README says how it was made.
type storedDeployment struct {
	name string
	// version is that of the program which wrote the data.
	version int
	// basePort is part of the data. It is below the ports of devnets, and the two ports before it are reserved too.
	basePort int
}

var (
	storedArbiter1       = storedDeployment{"arbiter-1", 1, 7110}
	storedWithLaterFiles = storedDeployment{"arbiter-1-with-files-of-2", 1, 7210}
	storedArbiter2       = storedDeployment{"arbiter-2", 2, 7310}
	storedAfterRestore   = storedDeployment{"arbiter-2-restored", 2, 7410}
	storedWithL1         = storedDeployment{"arbiter-2-with-l1", 2, 7510}
	storedArbiter3       = storedDeployment{"arbiter-3", 3, 7610}
	storedArbiter4       = storedDeployment{"arbiter-4", 4, 7710}
)

func (s storedDeployment) getPath() string {
	return filepath.Join("testdata", "deployments", s.name+".tar.xz")
}

func (s storedDeployment) getL1Node(u *upgrader) geth.Node {
	directory := filepath.Join(u.directory, "geth")
	return geth.Node{Binary: l1test.GetGethBinary(u.t), Directory: directory, Port: s.basePort - 2}
}

// extract returns the operator of a copy whose processes are stopped, and start with this version.
func (s storedDeployment) extract(t *testing.T) *upgrader {
	u := &upgrader{oldBinary: devnettest.GetBinary(t)}
	u.operator, u.initCommand = newOperator(t)
	u.waitUntil(func() bool {
		portLock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.basePort-1))
		if err == nil {
			t.Cleanup(func() { _ = portLock.Close() })
		}
		return err == nil
	})
	output, err := exec.CommandContext(u.ctx, "tar", "-xJf", s.getPath(), "-C", u.directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	u.attachProcesses()
	for _, process := range u.GetProcesses(deployment.Node, deployment.Rollup) {
		if process.Service == deployment.Node {
			backuptest.AdoptDirectory(t, process.GetDataDirectory())
		} else if s.version >= 3 {
			backuptest.AdoptDirectory(t, filepath.Join(process.GetDataDirectory(), "log"))
		}
	}
	u.withdrawals = u.loadStoredAnswers().Withdrawals
	return u
}

const storedAnswersName = "answers.json"

// storedAnswers is what the earlier version had acknowledged when it was killed.
type storedAnswers struct {
	// Withdrawals starts with the only one that was claimed.
	Withdrawals  []protocol.Hash
	Roots        []protocol.Hash
	Deposits     []protocol.DepositRecord
	Payouts      []protocol.Payout
	Eliminations []protocol.Elimination
}

func (u *upgrader) readStoredAnswers() storedAnswers {
	answers := storedAnswers{Withdrawals: u.withdrawals}
	for epoch := range u.getSummary().ResolvedEpoch {
		resolved, err := u.Client.GetEpoch(u.ctx, epoch+1)
		require.NoError(u.t, err)
		answers.Roots = append(answers.Roots, *resolved.Root)
	}
	var failures [3]error
	answers.Deposits, failures[0] = client.CollectItems(u.ctx, u.Client.GetDeposits, 1)
	answers.Payouts, failures[1] = client.CollectItems(u.ctx, u.Client.GetPayouts, 1)
	answers.Eliminations, failures[2] = client.CollectItems(u.ctx, u.Client.GetEliminations, 1)
	require.NoError(u.t, errors.Join(failures[:]...))
	return answers
}

func (u *upgrader) loadStoredAnswers() (answers storedAnswers) {
	encoded, err := os.ReadFile(filepath.Join(u.directory, storedAnswersName))
	require.NoError(u.t, err)
	require.NoError(u.t, json.Unmarshal(encoded, &answers))
	return answers
}

// requireStoredAnswers requires that each list starts as the earlier version has reported it.
func (u *upgrader) requireStoredAnswers() {
	expected, actual := u.loadStoredAnswers(), u.readStoredAnswers()
	requirePrefix(u.t, expected.Roots, actual.Roots)
	requirePrefix(u.t, expected.Deposits, actual.Deposits)
	if u.Domain.Vault == nil {
		requirePrefix(u.t, expected.Payouts, actual.Payouts)
	}
	requirePrefix(u.t, expected.Eliminations, actual.Eliminations)
}

func requirePrefix[T any](t *testing.T, expected, actual []T) {
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual[:min(len(expected), len(actual))])
}

// upgradeStoppedDeployment follows the changelog's steps for a deployment whose processes are all stopped.
func (u *upgrader) upgradeStoppedDeployment() {
	require.Contains(u.t, u.runFailingUpgrade(), "Start the voters")
	u.startProcesses(deployment.Node, deployment.Rollup)
	u.waitForLatestRules()
	u.recordTrustedHistory()
	u.killProcesses()
	u.startProcesses(deployment.Services...)
}

// recordTrustedHistory repeats init --upgrade, which needs a majority of the rollup nodes, until they have started.
func (u *upgrader) recordTrustedHistory() {
	command := "init --dir . --upgrade"
	if total := u.sumUnsignedDeposits(); !total.IsZero() && u.Domain.Vault == nil {
		command += " --deposit-total " + l1.ToWei(total).String() + "wei"
	}
	for _, node := range u.GetProcesses(deployment.Rollup) {
		require.NoError(u.t, node.WaitUntilReady(u.ctx))
	}
	require.NotContains(u.t, u.runCommand(command), "Not updated")
}

func (u *upgrader) sumUnsignedDeposits() (total protocol.Amount) {
	for _, deposit := range u.readStoredAnswers().Deposits {
		if deposit.Signature == (protocol.Signature{}) {
			total, _ = total.Add(deposit.Amount)
		}
	}
	return total
}

func (u *upgrader) runFailingUpgrade(flags ...string) string {
	return runFailingArbiter(u.t, append([]string{"init", "--dir", u.directory, "--upgrade"}, flags...)...)
}

// startProcesses does not wait, because a service can need another in order to become ready.
func (u *upgrader) startProcesses(services ...deployment.Service) {
	for _, process := range u.GetProcesses(services...) {
		require.NoError(u.t, process.Start())
	}
}

func (u *upgrader) killProcesses() {
	for _, process := range slices.Backward(u.Processes) {
		process.Kill()
	}
}

func (o *operator) getRestoreCommand() string {
	command := "restore --genesis genesis.toml --source arbiter.backup --output restored"
	for _, bridge := range o.GetProcesses(deployment.Bridge) {
		command += " --bridge " + bridge.GetDataDirectory()
	}
	return command
}

func (o *operator) installRestoredDirectories() {
	for _, node := range o.GetInstances(deployment.Node) {
		require.NoError(o.t, os.RemoveAll(node.GetDataDirectory()))
		require.NoError(o.t, os.Rename(filepath.Join(o.directory, "restored", node.Name), node.GetDataDirectory()))
	}
}
