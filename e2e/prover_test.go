package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/prover"
	"arbiter/internal/executor"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func withInstanceCount(service deployment.Service, count int) func(*deployment.Options) {
	return func(options *deployment.Options) { options.Counts[service] = count }
}

// routeProver puts a proxy in front of target, and lets edit point the stopped prover at it.
func (d *dispute) routeProver(target string, edit func(c *prover.Config, url string)) *tcpproxy.Proxy {
	proxy, err := tcpproxy.Listen("127.0.0.1:0", target)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { proxy.Close() })
	d.editProver(func(c *prover.Config) { edit(c, "http://"+proxy.Address()) })
	return proxy
}

func (d *dispute) requireProverFailure(cause string) {
	require.NoError(d.t, d.prover.Start())
	d.waitUntil(func() bool { return !d.prover.IsRunning() })
	require.Error(d.t, d.prover.GetExitError())
	require.Contains(d.t, d.prover.ReadLogTail(), cause)
}

func TestProverRefusesToStartWithoutBondOrWithUnknownExecutor(t *testing.T) {
	d := startDispute(t)
	d.requireProverFailure(string(protocol.ReasonInsufficientBond))

	// The executor runs with a key that only its own copy of the genesis lists.
	other := d.GetInstances(deployment.Proposer)[0]
	genesisPath := filepath.Join(t.TempDir(), "genesis.toml")
	genesis := d.Domain.Genesis
	genesis.Executors = []protocol.Address{other.Signer}
	require.NoError(t, config.SaveGenesis(genesisPath, genesis))
	require.NoError(t, deployment.EditConfig(d.executor.Instance, func(c *executor.Config) {
		c.Genesis, c.Key = config.Path(genesisPath), other.GetKey()
	}))
	require.NoError(t, d.executor.Start())
	d.waitUntil(func() bool { return strings.Contains(d.executor.ReadLogTail(), "executor is serving") })
	require.NoError(t, d.DepositBond(d.ctx, d.prover.Signer))
	d.requireProverFailure(other.Signer.Hex())
}

func TestRestartedProverFindsOldWorkBehindAFlood(t *testing.T) {
	d := startDispute(t)
	// The backer is no vanguard, so its claims neither resolve nor close their tournaments before the prover starts.
	backer := protocol.GenerateSigner()
	require.NoError(t, d.DepositBond(d.ctx, backer.Address()))
	for _, claim := range d.chain.Claims {
		d.sealEpoch()
		propose := &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints}
		d.submit(backer, protocol.Submission{Propose: propose})
		d.postWrongClaims(1, 0, 7)
	}
	d.postWrongClaims(600, 1, 2, 3, 4)
	d.startServices(deployment.Executor, deployment.Prover)
	d.requireSettlement(2*disputeEpochCount + 4)
	require.Equal(t, 2*disputeEpochCount+4, d.readMetric(faultJobsMetric))

	eliminations, err := client.CollectItems(d.ctx, d.Client.GetEliminations, 0)
	require.NoError(t, err)
	for _, elimination := range eliminations {
		require.Equal(t, d.RewardAddress, elimination.Beneficiary)
	}
}

func TestKilledProverReusesReceiptsUnlessItsDirectoryIsLost(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) { options.Genesis.Window = config.Duration(time.Hour) })
	d.sealEpoch()
	for run, expectedJobCount := range []int{2, 0, 2} {
		if run == 2 {
			require.NoError(t, os.RemoveAll(d.prover.GetDataDirectory()))
		}
		d.postWrongClaims(1, 2, 5)
		d.startServices(deployment.Executor, deployment.Prover)
		d.waitForMetric("arbiter_prover_eliminations_total", 2)
		require.Equal(t, expectedJobCount, d.readMetric(faultJobsMetric))
		d.prover.Kill()
	}

	// The validity proof needs only the other segments, and does not wait for the window.
	d.prover.Command = append(d.prover.Command, "--validity")
	d.startServices(deployment.Prover)
	d.requireSettlement(6)
	require.Equal(t, d.Domain.SegmentCount()-2, d.readMetric(validityJobsMetric))
}

func TestProverSurvivesDeadAndHungExecutors(t *testing.T) {
	d := startDispute(t, withInstanceCount(deployment.Executor, 2), func(options *deployment.Options) {
		options.Executor.ProofCost = config.Duration(time.Hour)
	})
	executors := d.GetProcesses(deployment.Executor)
	d.sealEpoch()
	d.postWrongClaims(1, 0, 1, 2, 3)
	d.launchProver()
	d.waitForMetric("arbiter_prover_attackers", 4)
	require.Error(t, d.prover.CheckReadiness(d.ctx))

	// At this proof cost, both executors are in the middle of a job when they fail.
	for _, process := range executors {
		require.NoError(t, process.Start())
	}
	d.waitForMetric("arbiter_prover_running_jobs", 2)
	executors[0].Signal(syscall.SIGSTOP)
	executors[1].Kill()
	d.waitForMetric("arbiter_prover_unusable_executors", 2)
	require.NoError(t, deployment.EditConfig(executors[1].Instance, func(c *executor.Config) { c.ProofCost = 0 }))
	require.NoError(t, executors[1].Start())
	d.requireSettlement(4)
	executors[0].Kill()
}

func TestTwoProversShareAnExecutorAndOneIsKilled(t *testing.T) {
	d := startDispute(t, withInstanceCount(deployment.Prover, 2))
	d.sealEpoch()
	d.postWrongClaims(3, 0, 1, 2, 3, 4, 5, 6, 7)
	d.startServices(deployment.Executor, deployment.Prover)
	d.requireSettlement(8)
	require.True(t, d.prover.IsRunning())

	// The provers pause until the wrong claims are in, so that the entry cutoff can't refuse those.
	signalProvers := func(signal syscall.Signal) {
		for _, process := range d.GetProcesses(deployment.Prover) {
			process.Signal(signal)
		}
	}
	signalProvers(syscall.SIGSTOP)
	d.sealEpoch()
	d.postWrongClaims(1, 3, 4)
	signalProvers(syscall.SIGCONT)
	d.prover.Kill()
	d.requireSettlement(10)
}

func TestProverHoldsProofsWhileItsRollupNodeIsDown(t *testing.T) {
	d := startDispute(t)
	// The node withholds epoch 2, which the prover would otherwise read ahead.
	link := d.routeRollup(rollupproxy.Faults{ForkBlock: d.Domain.EpochEndBlock(1) + 1})[0]
	d.sealEpoch()
	d.postWrongClaims(1, 0, 1)
	d.launchProver()
	d.waitForMetric("arbiter_prover_attackers", 2)

	// Epoch 2 gets one wrong claim, which only the dispute of epoch 1 keeps from resolving.
	link.SetFaults(rollupproxy.Faults{IsSilent: true})
	d.sealEpoch()
	d.postWrongClaims(1, 4)
	d.waitForArbiterTime(d.Domain.WindowMs)
	d.startServices(deployment.Executor)
	d.waitForMetric("arbiter_prover_held_proofs", 2)
	require.Error(t, d.prover.CheckReadiness(d.ctx))
	require.EqualValues(t, 4, d.getSummary().PendingClaimCount)

	link.SetFaults(rollupproxy.Faults{})
	d.requireSettlement(3)
}

func TestProofTakesEffectOnceWhenItsReplicaGoesSilentAndTheLeaderDies(t *testing.T) {
	d := startDispute(t, withInstanceCount(deployment.Node, 3))
	leader, err := d.FindLeader(d.ctx)
	require.NoError(t, err)
	link := d.routeProver(leader.RPCAddress, func(c *prover.Config, url string) {
		c.ArbiterURLs = append([]string{url}, c.ArbiterURLs...)
	})
	d.sealEpoch()
	d.postWrongClaims(1, 6, 6)
	d.launchProver()
	d.waitForMetric("arbiter_prover_attackers", 2)

	// The link fails after the proof has been committed and before its acknowledgement arrives.
	link.SetDelay(200 * time.Millisecond)
	d.startServices(deployment.Executor)
	d.waitUntil(func() bool { return d.getSummary().Ledger.EliminatedCount == 2 })
	link.SetBlocked(true)
	leader.Kill()
	d.waitForMetric("arbiter_prover_eliminations_total", 2)
	d.sealEpoch()
	d.requireSettlement(2)
	require.EqualValues(t, 4, d.getSummary().PayoutCount)
}
