package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestProverWorksThroughASlowOrLimitedRollupNode(t *testing.T) {
	for name, test := range map[string]struct {
		epochCount protocol.Uint64
		faults     rollupproxy.Faults
	}{
		"slow outputs":        {1, rollupproxy.Faults{HidesEpochs: true, OutputDelay: 200 * time.Millisecond}},
		"backlog":             {10, rollupproxy.Faults{HidesEpochs: true, OutputDelay: 25 * time.Millisecond}},
		"HTTP 403":            {1, rollupproxy.Faults{ForbidsEpochs: true}},
		"batch limit":         {2, rollupproxy.Faults{HidesEpochs: true, MaxBatchSize: 100}},
		"rate limit":          {1, rollupproxy.Faults{HidesEpochs: true, CallsPerSecond: 25}},
		"closing connections": {1, rollupproxy.Faults{HidesEpochs: true, CloseInterval: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDispute(t, withProofsOnly, func(options *deployment.Options) {
				options.Genesis.BlocksPerEpoch = 60
				options.Rollup.EpochLimit = uint64(test.epochCount)
			})
			d.routeRollup(test.faults)
			d.sealEpoch()
			d.postWrongClaims(1, 30)
			for range test.epochCount - 1 {
				d.sealEpoch()
			}
			d.startServices(deployment.Executor)
			d.launchProver("--validity")
			d.requireSettlement(1)
		})
	}
}

func TestProverWorksWithAPrunedRollupNode(t *testing.T) {
	d := startDispute(t, withProofsOnly)
	proxy := d.routeRollup(rollupproxy.Faults{HidesEpochs: true})[0]
	d.startServices(deployment.Executor)
	d.launchProver("--validity")
	d.sealEpoch()
	d.requireSettlement(0)
	d.prover.Kill()

	proxy.SetFaults(rollupproxy.Faults{HidesEpochs: true, FirstRetainedBlock: d.Domain.EpochEndBlock(1) + 1})
	d.sealEpoch()
	d.postWrongClaims(1, 3)
	d.launchProver()
	d.requireSettlement(1)
}

func TestProverStakesNothingOnReplaceableBlocksOrOtherInputs(t *testing.T) {
	for cause, faults := range map[string]rollupproxy.Faults{
		"finalized block": {ForkBlock: 5, HidesEpochs: true},
		"the seal has":    {ForkBlock: 5, FinalizesFork: true},
	} {
		t.Run(cause, func(t *testing.T) {
			d := startDispute(t, withProofsOnly)
			proxies := d.routeRollup(faults, rollupproxy.Faults{CloseInterval: 1}, rollupproxy.Faults{})
			d.sealEpoch()
			d.postWrongClaims(1, 3)
			d.sealEpoch()
			d.startServices(deployment.Executor)
			d.launchProver("--validity")
			d.waitForProverError(cause)
			require.EqualValues(t, 1, d.getSummary().PendingClaimCount)

			// The safe blocks are replaced, or a second correct node outvotes the one that stays on its own chain.
			repaired := proxies[0]
			if faults.FinalizesFork {
				repaired = proxies[1]
			}
			repaired.SetFaults(rollupproxy.Faults{HidesEpochs: faults.HidesEpochs})
			d.requireSettlement(1)
			require.NoError(t, d.prover.WaitUntilReady(d.ctx))
			d.waitUntil(func() bool { return d.readMetric("arbiter_agent_unusable_rollup_nodes") == 1 })
		})
	}
}

func TestProverWithoutARollupNodeIsNotReadyAndHidesItsAPIKey(t *testing.T) {
	d := startDispute(t, withProofsOnly)
	proxy := d.routeRollup(rollupproxy.Faults{})[0]
	d.startServices(deployment.Executor, deployment.Prover)
	proxy.SetFaults(rollupproxy.Faults{CloseInterval: 1})
	require.NotContains(t, d.waitForProverError(proxy.URL), rollupAPIKey)
	require.NotContains(t, d.prover.ReadLogTail(), rollupAPIKey)
}

func TestProverBacksItsClaimsAgainAfterARestore(t *testing.T) {
	d := startDispute(t, withProofsOnly)
	replica := d.GetProcesses(deployment.Node)[0]
	d.sealEpoch()
	d.postWrongClaims(1, 3)
	require.NoError(t, d.DepositBond(d.ctx, d.prover.Signer))
	backupPath := filepath.Join(t.TempDir(), "arbiter.backup")
	tlsDirectory := filepath.Dir(string(d.GetOperatorTLS().Key))
	runArbiter(t, "backup", "--peer", replica.PeerAddress, "--tls-dir", tlsDirectory, "--output", backupPath)
	d.sealEpoch()
	d.startServices(deployment.Executor)
	d.launchProver("--validity")
	d.requireSettlement(1)

	// The restore undoes both resolutions and the elimination, and leaves the wrong claim without a sibling.
	replica.Kill()
	output := filepath.Join(t.TempDir(), "restored")
	runArbiter(t, "restore", "--genesis", d.GetGenesisPath(), "--source", backupPath, "--no-bridge", "--output", output)
	require.NoError(t, os.RemoveAll(replica.GetDataDirectory()))
	require.NoError(t, os.CopyFS(replica.GetDataDirectory(), os.DirFS(filepath.Join(output, replica.Name))))
	d.startServices(deployment.Node)
	d.sealEpoch()
	d.requireSettlement(1)
}

func TestProverDoesNotExtendAChainWithAnEarlierWrongRoot(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) { options.Vanguards = config.NewAddressList() })
	attacker := protocol.GenerateSigner()
	require.NoError(t, d.DepositBond(d.ctx, attacker.Address()))
	parent := d.Domain.GenesisHash
	for _, checkpoints := range [][]protocol.Hash{make([]protocol.Hash, 8), d.chain.FindClaim(2).Checkpoints} {
		d.sealEpoch()
		propose := &protocol.Propose{Parent: parent, Checkpoints: checkpoints}
		parent = d.submit(attacker, protocol.Submission{Propose: propose}).ClaimID
	}
	d.sealEpoch()
	d.waitUntil(func() bool { return d.getSummary().ResolvedEpoch == 2 })
	d.startServices(deployment.Executor)
	d.launchProver()
	require.Contains(t, d.waitForProverError(agent.ErrDiverged.Error()), "epoch 1 resolved")
	require.Zero(t, d.getSummary().PendingClaimCount)
	require.EqualValues(t, 2, d.getSummary().ResolvedEpoch)
}

func TestProposeCommandRefusesANodeWithOtherInputs(t *testing.T) {
	d := startDispute(t, withProofsOnly)
	d.sealEpoch()
	require.NoError(t, d.DepositBond(d.ctx, d.prover.Signer))
	arguments := []string{"propose", "--network", d.Directory, "--keystore", string(d.prover.GetKey().Keystore)}
	forked := d.startRollupProxy(rollupproxy.Faults{ForkBlock: 5, FinalizesFork: true})
	require.Contains(t, runFailingArbiter(t, append(arguments, "--rollup-url", forked.URL)...), "inputsRoot")
	require.Contains(t, runArbiter(t, arguments...), d.chain.Claims[0].ID.Hex())
}
