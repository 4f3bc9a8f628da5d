package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/big"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/finalizer"
	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

var (
	finalizerBacklog   = flag.Int("finalizer-backlog", 100, "withdrawals in TestFinalizerPaysABacklog")
	finalizerGas       = flag.Uint64("finalizer-gas", 10_000_000, "gas_per_block in TestFinalizerPaysABacklog")
	finalizerBlockTime = flag.Duration("finalizer-block-time", time.Second, "block time in TestFinalizerPaysABacklog")
)

func (h *l1Harness) waitForL1Balance(address protocol.Address, expectedWei int64) {
	h.t.Helper()
	h.waitUntilNoError(func() error {
		if balance := h.getL1Balance(address); balance.Cmp(big.NewInt(expectedWei)) != 0 {
			return fmt.Errorf("%s has %d wei, expected %d", address, balance, expectedWei)
		}
		return nil
	})
}

func TestL1DevnetPaysAWithdrawalWithoutASecondStep(t *testing.T) {
	l1test.GetGethBinary(t)
	t.Parallel()
	h, descriptor, stop := startL1DevnetCommand(t, "--l1", "--blocks-per-epoch", "600")
	client, err := l1.NewClient(descriptor.L1.RPCURL)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	target := protocol.Address{0xaa}
	hash := h.startOneWeiWithdrawal(target).Hex()
	h.waitUntilNoError(func() error {
		if balance, err := client.BalanceAt(h.ctx, target, nil); err != nil || balance.Int64() != 1 {
			return errors.Join(fmt.Errorf("the target has %d wei", balance), err)
		}
		return nil
	})
	status := runClientCommand[withdrawal.Status](h.harness, "withdrawal", "status", hash)
	require.Equal(t, withdrawal.StateFinalized, status.State)

	// A script for a deployment without a finalizer still succeeds, and learns the transaction.
	payment := runClientCommand[struct{ TransactionHash protocol.Hash }](h.harness,
		h.withAdminKey(deployment.UserKey, "l1", "finalize", hash)...)
	receipt, err := client.TransactionReceipt(h.ctx, payment.TransactionHash)
	require.NoError(t, err)
	require.Equal(t, descriptor.L1.Portal, receipt.Logs[len(receipt.Logs)-1].Address)
	stop()
}

func TestOpStackDevnetPaysEtherAndATokenWithoutASecondStep(t *testing.T) {
	skipWithoutViem(t)
	buildGethBinaries(t)
	h, _, stop := startL1DevnetCommand(t, "--chain", "op-geth", "--proof-cost", "50ms")
	// The script asserts each balance on both chains.
	script := filepath.Join(examplesDirectory, "bridge-op-stack.js")
	output, err := exec.CommandContext(h.ctx, "node", script, h.Directory, "--wait").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "withdrew 1 ETH\nwithdrew 1 token")
	require.NotContains(t, string(output), "proved")
	stop()
}

// The steps are those of "Run a finalizer" in docs/runbooks/l1.md.
func TestAddedFinalizerPaysWithAnExternalKeyThroughASignerOutageAndACrash(t *testing.T) {
	gethBinary, kms := l1test.GetGethBinary(t), keystest.StartKMS(t) // KMS sets variables, so the test is not parallel.
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	devnet.EnableL1(&options)
	network, err := devnet.Open(devnettest.GetBinary(t), t.TempDir(), options)
	require.NoError(t, err)
	h := newNetworkHarness(newHangContext(t), t, network, network.GetNetwork().GetRollupURLs())
	h.startL1(gethBinary)
	require.NoError(t, h.Start(h.ctx, deployment.Services...))
	targets := []protocol.Address{{0xaa}, {0xbb}, {0xcc}}
	h.startOneWeiWithdrawal(targets[0])
	runArbiter(t, "init", "--dir", h.Directory, "--add-finalizer", deployment.Loopback,
		"--external-key", "finalizer-1="+kms.CreateKey())
	changed, err := deployment.Load(h.Directory)
	require.NoError(t, err)
	instance := changed.GetInstances(deployment.Finalizer)[0]
	require.True(t, instance.GetKey().IsExternal())
	require.NoError(t, deployment.EditConfig(instance, func(c *finalizer.Config) {
		c.MinValue, c.PollInterval = config.Amount{}, config.Duration(quickL1Schedule.Interval/4)
	}))
	runArbiter(t, "apply", "--network", h.Directory)
	process := h.newServiceProcess(instance)
	require.NoError(t, process.Start())
	h.waitForL1Balance(targets[0], 1)
	require.NoError(t, process.WaitUntilReady(h.ctx))

	// Roots keep reaching L1 while the finalizer's signer hangs.
	kms.IsSilent.Store(true)
	h.startOneWeiWithdrawal(targets[1])
	h.waitForSignerGauge(process, 0)
	require.Error(t, process.CheckReadiness(h.ctx))
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	h.waitForL1()
	require.Zero(t, h.getL1Balance(targets[1]).Sign())
	kms.IsSilent.Store(false)
	h.waitForL1Balance(targets[1], 1)

	// The command and the finalizer race for one withdrawal, and the command succeeds whoever wins.
	process.Kill()
	hash := h.startOneWeiWithdrawal(targets[2])
	require.NoError(t, process.Start())
	h.requireOneWeiPayment(targets[2], hash)
}

func (h *l1Harness) newServiceProcess(instance *deployment.Instance) *devnet.Process {
	process := devnet.NewProcess(instance, devnettest.GetBinary(h.t),
		string(instance.Service), "--config", instance.GetConfigPath())
	h.Processes = append(h.Processes, process)
	return process
}

// It logs the share of the gas budget that the finalizer has used, from its start to its last payment.
func TestFinalizerPaysABacklog(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node], options.Counts[deployment.Finalizer] = 1, 1
	options.Finalizer.GasPerBlock = *finalizerGas
	options.Rollup.EpochInterval = config.Duration(3 * *finalizerBlockTime)
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	load, err := withdrawalload.Run(h.ctx, withdrawalload.Options{
		URLs: h.GetNetwork().GetRollupURLs(), ChainID: h.Domain.ChainID, Funder: h.user, Count: *finalizerBacklog,
	})
	require.NoError(t, err)
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	h.waitForL1()
	expected := map[protocol.Address]int64{}
	finalBalance := h.getL1Balance(h.contracts.Portal.Address)
	for _, started := range load {
		expected[started.Target] += l1.ToWei(started.Value).Int64()
		finalBalance.Sub(finalBalance, l1.ToWei(started.Value))
	}

	h.L1.SetSchedule(geth.Schedule{Interval: *finalizerBlockTime, FinalityDepth: 2})
	var cancel context.CancelFunc
	h.ctx, cancel = context.WithTimeout(t.Context(), hangTimeout+time.Duration(len(load))**finalizerBlockTime)
	defer cancel()
	start, err := h.L1.Client.BlockNumber(h.ctx)
	require.NoError(t, err)
	require.NoError(t, h.Start(h.ctx, deployment.Finalizer))
	require.NoError(t, service.WaitUntil(h.ctx, *finalizerBlockTime/4, func() error {
		if balance := h.getL1Balance(h.contracts.Portal.Address); balance.Cmp(finalBalance) != 0 {
			return fmt.Errorf("the portal has %d wei, expected %d", balance, finalBalance)
		}
		return nil
	}))
	end, err := h.L1.Client.BlockNumber(h.ctx)
	require.NoError(t, err)
	for target, wei := range expected {
		require.Equal(t, wei, h.getL1Balance(target).Int64())
	}

	var totalGas uint64
	var emptyBlockCount int
	for number := start + 1; number <= end; number++ {
		gas := h.getFinalizerGas(number)
		require.LessOrEqual(t, gas, *finalizerGas)
		if totalGas += gas; gas == 0 {
			emptyBlockCount++
		}
	}
	t.Logf("%d withdrawals to %d targets in %d blocks, of which %d had none: %d gas each, %.1f%% of the budget",
		len(load), len(expected), end-start, emptyBlockCount, totalGas/uint64(len(load)),
		float64(100*totalGas)/float64(*finalizerGas*(end-start)))
}

// getFinalizerGas returns the gas of the batches in a block that have proven or paid something.
func (h *l1Harness) getFinalizerGas(number uint64) (gas uint64) {
	receipts, err := h.L1.Client.BlockReceipts(h.ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number)))
	require.NoError(h.t, err)
	for _, receipt := range receipts {
		if len(receipt.Logs) > 0 && receipt.Logs[len(receipt.Logs)-1].Address == h.contracts.Portal.Address {
			gas += receipt.GasUsed
		}
	}
	return gas
}
