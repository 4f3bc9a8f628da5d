//go:build fixtures

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// TestWriteStoredDeployments replaces testdata/deployments, as its README describes.
func TestWriteStoredDeployments(t *testing.T) {
	getBinary := func(version int) string { return os.Getenv(fmt.Sprint("ARBITER_BINARY_", version)) }
	for _, stored := range []storedDeployment{
		storedArbiter1, storedWithLaterFiles, storedArbiter2, storedAfterRestore, storedWithL1, storedArbiter3,
		storedArbiter4,
	} {
		t.Run(stored.name, func(t *testing.T) {
			u := &upgrader{oldBinary: getBinary(stored.version)}
			u.operator, u.initCommand = newSerialOperator(t)
			u.initCommand = regexp.MustCompile(`--base-port \d+`).
				ReplaceAllString(u.initCommand, fmt.Sprint("--base-port ", stored.basePort))
			if stored == storedWithL1 {
				u.runWithL1(stored)
			} else {
				u.runWithCustodian(stored)
			}
			if stored == storedWithLaterFiles {
				u.oldBinary = getBinary(2)
				u.runOldCommand("init --dir . --upgrade")
			}
			if stored.version == 2 {
				u.clearRollupMarkers()
			}
			archive := exec.CommandContext(u.ctx, "tar", "-cJSf", stored.getPath(), "-C", u.directory,
				"--owner=0", "--group=0", "--exclude=output.log", ".")
			output, err := archive.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func (u *upgrader) runWithCustodian(stored storedDeployment) {
	u.createDeployment("")
	require.NoError(u.t, u.Start(u.ctx, deployment.Services...))
	stopAttack := u.startAttack()
	u.waitUntil(func() bool { return u.getSummary().Ledger.EliminatedCount > 0 })
	stopAttack()
	require.NoError(u.t, u.withdrawBond(u.bondSigner()))
	u.runOldCommand("backup --tls-dir admin/operator --output arbiter.backup --peer " + u.running["node-1"].PeerAddress)
	u.requireSettled(u.getSummary().SealedEpoch + 1)
	u.runOldCommand("withdrawal claim --network . --wait " + u.startWithdrawal().Hex())
	if stored == storedAfterRestore {
		u.killProcesses()
		u.runOldCommand(u.getRestoreCommand())
		u.installRestoredDirectories()
		require.NoError(u.t, u.Start(u.ctx, deployment.Services...))
	}
	u.startWithdrawal()
	u.requireSettled(u.getSummary().SealedEpoch + 2)
	if nodes := u.GetProcesses(deployment.Rollup); len(nodes) > 1 {
		nodes[0].Kill() // The first node misses a withdrawal, so the upgraded group must take it from another.
		user, err := u.GetAdminKey(deployment.UserKey).Load()
		require.NoError(u.t, err)
		included, err := u.connectRollupNode(nodes[1]).StartWithdrawal(u.ctx, user, operatorPayee, oneWei)
		require.NoError(u.t, err)
		u.withdrawals = append(u.withdrawals, included.Withdrawal.Hash())
	}
	u.saveAnswersAndKill()
}

func (u *upgrader) runWithL1(stored storedDeployment) {
	h := u.deployToL1(stored.getL1Node(u), nil)
	user, err := u.GetAdminKey(deployment.UserKey).Load()
	require.NoError(u.t, err)
	h.sendAsUser(l1.Call{To: user.Address(), Value: protocol.NewAmount(15 * params.Ether)})
	attacker := l1test.NewSigners(1)[0]
	u.runOldCommand("l1 deposit --wait --amount 1ETH --account " + attacker.Address().Hex() + ownerFlags)
	u.runDuringDispute(h, attacker, func() { u.requireSettled(u.getSummary().SealedEpoch + 1) })
	u.saveAnswersAndKill()
	require.NoError(u.t, u.L1.Close())
}

// saveAnswersAndKill ends the processes without a flush, so the next start replays their logs.
func (u *upgrader) saveAnswersAndKill() {
	encoded, err := json.Marshal(u.readStoredAnswers())
	require.NoError(u.t, err)
	u.killProcesses()
	require.NoError(u.t, os.WriteFile(filepath.Join(u.directory, storedAnswersName), encoded, 0o600))
}

// clearRollupMarkers makes an extracted directory count as the original. Arbiter 2 kept the marker in the database.
func (u *upgrader) clearRollupMarkers() {
	for _, node := range u.GetInstances(deployment.Rollup) {
		database, err := pebble.Open(filepath.Join(node.GetDataDirectory(), "chain"), &pebble.Options{})
		require.NoError(u.t, err)
		require.NoError(u.t, database.Set([]byte("k"), []byte("{}"), pebble.Sync))
		require.NoError(u.t, database.Close())
	}
}
