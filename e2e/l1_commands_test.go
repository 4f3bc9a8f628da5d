package e2e

import (
	"bufio"
	"bytes"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

func TestL1FinalizeWaitsForAPauseAndARollupNodeBeforeItsProof(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "l1", "pause")...)
	hash := h.startOneWeiWithdrawal(protocol.Address{0xaa})
	included, err := h.rollup.GetWithdrawal(h.ctx, hash)
	require.NoError(t, err)
	h.requireSettled(h.Domain.EpochOfBlock(included.BlockNumber))
	h.waitForL1()
	var proofRequestCount atomic.Int32
	rollupURL := l1test.StartProxy(t, h.GetInstances(deployment.Rollup)[0].GetRPCURL(),
		func(request []byte, forward l1test.Handler) []byte {
			if bytes.Contains(request, []byte("eth_getProof")) && proofRequestCount.Add(1) == 1 {
				return geth.NewErrorResponse(-32000, "restarting")
			}
			return forward(request)
		})

	command := newArbiterCommand(t, h.withAdminKey(deployment.UserKey,
		"l1", "finalize", hash.Hex(), "--network", h.Directory, "--rollup-url", rollupURL)...)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var lastLine string
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		lastLine = lines.Text()
		if strings.Contains(lastLine, "the portal is paused") {
			runClientCommand[any](h.harness, h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause")...)
		}
	}
	require.NoError(t, command.Wait(), lastLine)
	require.Greater(t, proofRequestCount.Load(), int32(1))
}

func TestL1DepositThatCannotPrintItsResultCanBeRepeated(t *testing.T) {
	h := startSingleReplicaL1Harness(t)
	depositCount := h.getVaultDepositCount()
	readOnly, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer readOnly.Close()
	deposit := h.withAdminKey(deployment.UserKey, "l1", "deposit", "--amount", "1wei", "--network", h.Directory)
	var stderr strings.Builder
	command := newArbiterCommand(t, deposit...)
	command.Stdout, command.Stderr = readOnly, &stderr
	require.Error(t, command.Run())
	advice := regexp.MustCompile(`outcome_unknown.*(--nonce \d+ --deposit-id \d+)`).FindStringSubmatch(stderr.String())
	require.NotNil(t, advice, stderr.String())
	runArbiter(t, append(deposit, strings.Fields(advice[1])...)...)
	require.Equal(t, depositCount+1, h.getVaultDepositCount())
}

func TestKilledL1DepositCanBeRepeated(t *testing.T) {
	h := startSingleReplicaL1Harness(t)
	depositCount := h.getVaultDepositCount()
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	h.L1.SetSchedule(geth.Schedule{})
	deposit := h.withAdminKey(deployment.UserKey, "l1", "deposit", "--amount", "1wei", "--network", h.Directory)
	var stderr strings.Builder
	command := newArbiterCommand(t, deposit...)
	command.Stderr = &stderr
	require.NoError(t, command.Start())
	h.waitForPendingTransaction(user.Address())
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	h.L1.SetSchedule(quickL1Schedule)
	flags := regexp.MustCompile(`--nonce \d+ --deposit-id \d+`).FindString(stderr.String())
	require.NotEmpty(t, flags, stderr.String())
	runArbiter(t, append(deposit, strings.Fields(flags)...)...)
	require.Equal(t, depositCount+1, h.getVaultDepositCount())
}

func TestL1ClaimNamesThePauseThatDelaysAPayout(t *testing.T) {
	h := startSingleReplicaL1Harness(t)
	h.withdrawProverBond()
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "bridge", "pause")...)
	command := newArbiterCommand(t,
		h.withAdminKey(deployment.UserKey, "l1", "claim", "--wait", "--timeout", "30s", "--network", h.Directory)...)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	firstLine, _ := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, command.Wait())
	require.Contains(t, firstLine, "the bridge is paused")
}

func TestL1PauseNeedsNoReplicaInADeploymentDirectory(t *testing.T) {
	h := startSingleReplicaL1Harness(t)
	brokenURL := l1test.StartProxy(t, "", func([]byte, l1test.Handler) []byte { return nil })
	runClientCommand[any](h.harness,
		h.withAdminKey(deployment.GuardianKey, "l1", "pause", "--rpc-url", brokenURL, "--timeout", "30s")...)
	isPaused, err := h.contracts.IsPaused(h.ctx)
	require.NoError(t, err)
	require.True(t, isPaused)
}
