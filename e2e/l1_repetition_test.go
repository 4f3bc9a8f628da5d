package e2e

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

func startSingleReplicaL1Harness(t *testing.T, services ...deployment.Service) *l1Harness {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	return startL1Harness(t, options, append([]deployment.Service{deployment.Node}, services...)...)
}

// interruptAfterBroadcast stops L1, interrupts a command once keyName has a pending transaction, and returns its error.
func (h *l1Harness) interruptAfterBroadcast(keyName string, arguments ...string) string {
	key, err := h.GetAdminKey(keyName).Load()
	require.NoError(h.t, err)
	h.L1.SetSchedule(geth.Schedule{})
	var stderr bytes.Buffer
	command := newArbiterCommand(h.t, append(h.withAdminKey(keyName, arguments...), "--network", h.Directory)...)
	command.Stderr = &stderr
	require.NoError(h.t, command.Start())
	h.waitForPendingTransaction(key.Address())
	require.NoError(h.t, command.Process.Signal(os.Interrupt))
	require.ErrorAs(h.t, command.Wait(), new(*exec.ExitError))
	require.Contains(h.t, stderr.String(), string(protocol.ReasonOutcomeUnknown))
	return stderr.String()
}

// repeatWhilePending runs a command, and restarts L1 only once that has read its key's pending nonce.
func (h *l1Harness) repeatWhilePending(keyName string, arguments ...string) {
	restartBlocks := sync.OnceFunc(func() { h.L1.SetSchedule(quickL1Schedule) })
	url := l1test.StartProxy(h.t, h.L1.URL, func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, []byte(`"pending"`)) {
			defer restartBlocks()
		}
		return forward(request)
	})
	runArbiter(h.t, append(h.withAdminKey(keyName, arguments...), "--network", h.Directory, "--l1-url", url)...)
}

func (h *l1Harness) getVaultDepositCount() uint64 {
	state, err := h.contracts.GetVaultState(h.ctx)
	require.NoError(h.t, err)
	return state.DepositCount
}

func TestL1CommandsThatAreInterruptedAndRepeatedActOnce(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	hash := h.startOneWeiWithdrawal(protocol.Address{0xaa})
	included, err := h.rollup.GetWithdrawal(h.ctx, hash)
	require.NoError(t, err)
	h.requireSettled(h.Domain.EpochOfBlock(included.BlockNumber))
	h.waitForL1()
	h.withdrawProverBond()
	depositCount := h.getVaultDepositCount()

	h.interruptAfterBroadcast(deployment.L1OwnerKey, "apply", "--gas", "0wei")
	h.repeatWhilePending(deployment.L1OwnerKey, "apply", "--gas", "0wei")
	require.Equal(t, depositCount+1, h.getVaultDepositCount())

	deposit := []string{"l1", "deposit", "--amount", "1wei"}
	advice := regexp.MustCompile(`--nonce (\d+)`).FindStringSubmatch(
		h.interruptAfterBroadcast(deployment.UserKey, deposit...))
	require.NotNil(t, advice)
	h.L1.SetSchedule(quickL1Schedule)
	deposit = append(h.withAdminKey(deployment.UserKey, deposit...), "--nonce", advice[1])
	firstResult := runClientCommand[any](h.harness, deposit...)
	require.Equal(t, firstResult, runClientCommand[any](h.harness, deposit...))
	require.Equal(t, depositCount+2, h.getVaultDepositCount())

	h.interruptAfterBroadcast(deployment.UserKey, "l1", "finalize", hash.Hex())
	h.repeatWhilePending(deployment.UserKey, "l1", "finalize", hash.Hex())
	proofCount, err := l1.Read(h.ctx, h.contracts.Portal,
		bindings.Portal.PackNumProofSubmitters(hash), bindings.Portal.UnpackNumProofSubmitters)
	require.NoError(t, err)
	require.EqualValues(t, 1, proofCount.Int64())
}

// withdrawProverBond returns the first prover's address.
func (h *l1Harness) withdrawProverBond() protocol.Address {
	prover := h.GetInstances(deployment.Prover)[0]
	require.NoError(h.t, h.DepositBond(h.ctx, prover.Signer))
	runClientCommand[any](h.harness, "withdraw", "--keystore", string(prover.GetKey().Keystore))
	return prover.Signer
}

func TestRepeatedL1DepositReportsOnlyItsOwnTransaction(t *testing.T) {
	h := startSingleReplicaL1Harness(t)
	const deposit = "l1 deposit --network . --keystore admin/user.json --amount %s %s"
	depositCount := h.getVaultDepositCount()

	// The first run is interrupted while a reorganization can still remove its deposit.
	h.L1.SetSchedule(geth.Schedule{Interval: quickL1Schedule.Interval, FinalityDepth: 1 << 30})
	command := newArbiterCommand(t, h.withAdminKey(deployment.UserKey,
		"l1", "deposit", "--amount", "5wei", "--wait", "--network", h.Directory)...)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var lastLine string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		lastLine = lines.Text()
		if strings.Contains(lastLine, "Waiting until L1 has finalized") {
			require.NoError(t, command.Process.Signal(os.Interrupt))
		}
	}
	require.Error(t, command.Wait())
	advice := regexp.MustCompile(`(--nonce \d+) --deposit-id \d+`).FindStringSubmatch(lastLine)
	require.NotNil(t, advice, lastLine)
	h.requireCommandLine(h.L1.URL, deposit, "5wei", advice[0])

	// These runs repeat other commands, whose nonce the first run has taken.
	otherRuns := map[string]string{"5wei": advice[1] + " --deposit-id 1", "1wei": advice[1]}
	for amount, flags := range otherRuns {
		_, err = h.runCommandLine(h.L1.URL, deposit, amount, flags)
		require.ErrorContains(t, err, "is not finalized yet")
	}
	h.L1.SetSchedule(quickL1Schedule)
	h.requireCommandLine(h.L1.URL, deposit, "5wei", advice[0]+" --wait")
	for amount, flags := range otherRuns {
		_, err = h.runCommandLine(h.L1.URL, deposit, amount, flags)
		require.ErrorContains(t, err, "repeat it without --nonce")
	}
	require.Equal(t, depositCount+1, h.getVaultDepositCount())
}
