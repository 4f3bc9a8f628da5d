package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestLoneWrongRootLosesWithOnlyTheProver(t *testing.T) {
	options := newQuickOptions()
	options.Rollup.EpochLimit = 1
	options.Genesis.Window = config.Duration(10 * time.Second) // The prover starts within the window.
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Executor)
	directory := t.TempDir()
	keystore, checkpointsPath := filepath.Join(directory, "attacker.json"), filepath.Join(directory, "checkpoints.json")
	attacker := strings.TrimSpace(runArbiter(t, "keys", "new", "--keystore", keystore, "--random-password"))
	custodian := string(h.GetAdminKey(deployment.CustodianKey).Keystore)
	runClientCommand[protocol.Result](h, "deposit", "--keystore", custodian, "--account", attacker, "--amount", "3 ETH")

	h.waitForEvent(protocol.EventSealed, 1)
	epochs, err := h.rollup.GetCheckpoints(h.ctx, 1, 1)
	require.NoError(t, err)
	checkpoints := epochs[0]
	checkpoints[len(checkpoints)-1][0] ^= 1
	encoded, err := json.Marshal(checkpoints)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(checkpointsPath, encoded, 0o600))
	wrong := runClientCommand[protocol.Result](h, "propose", "--keystore", keystore, "--checkpoints", checkpointsPath)
	pending := runClientCommand[protocol.Page[protocol.Claim]](h, "claims").Items
	require.Len(t, pending, 1)
	require.Equal(t, wrong.ClaimID, pending[0].ID)
	assert.Contains(t, runFailingArbiter(t, "withdraw", "--network", h.Directory, "--keystore", keystore),
		protocol.ReasonProposalsPending)

	require.NoError(t, h.Start(h.ctx, deployment.Prover))
	h.requireSettled(1)
	assert.Equal(t, protocol.StatusFaulty, runClientCommand[protocol.Claim](h, "claims", wrong.ClaimID.Hex()).Status)
	assert.True(t, runClientCommand[protocol.Account](h, "account", strings.ToLower(attacker)).Eliminated)
	received := map[protocol.Address]string{}
	for _, payout := range runClientCommand[protocol.Page[protocol.Payout]](h, "ledger", "payouts").Items {
		received[payout.Recipient] += payout.Amount.String()
	}
	assert.Equal(t, map[protocol.Address]string{h.RewardAddress: "1.5 ETH", h.Domain.Treasury: "1.5 ETH"}, received)
	assert.Contains(t, runFailingArbiter(t, "withdraw", "--network", h.Directory, "--keystore", keystore),
		protocol.ReasonEliminated)
}

func TestHonestProposerWithdrawsItsBond(t *testing.T) {
	options := newQuickOptions()
	options.Rollup.EpochLimit = 2
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	h.requireSettled(2)
	proposer := h.GetProcesses(deployment.Proposer)[0]
	require.NoError(t, proposer.Stop())

	keystore := string(proposer.GetKey().Keystore)
	assert.Equal(t, h.Domain.Bond, runClientCommand[protocol.Result](h, "withdraw", "--keystore", keystore).Amount)
	assert.Contains(t, runFailingArbiter(t, "withdraw", "--network", h.Directory, "--keystore", keystore),
		protocol.ReasonNoBalance)
	assert.Equal(t, protocol.Ledger{Deposited: h.Domain.Bond, Paid: h.Domain.Bond},
		runClientCommand[protocol.Ledger](h, "ledger"))
	payouts := runClientCommand[protocol.Page[protocol.Payout]](h, "ledger", "payouts").Items
	require.Len(t, payouts, 1)
	assert.Equal(t, proposer.Signer, payouts[0].Recipient)
}
