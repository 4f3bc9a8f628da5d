package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const storedResultsMetric = "arbiter_prover_stored_results"

func (d *dispute) countProofs(executors []*devnet.Process) (count int) {
	for _, process := range executors {
		value, err := measure.ReadMetric(d.ctx, process.GetMetricsURL(), `arbiter_executor_jobs_total{code="OK"}`)
		require.NoError(d.t, err)
		count += int(value)
	}
	return count
}

// waitForFleet returns once each executor can use the slots of all.
func (d *dispute) waitForFleet(executors []*devnet.Process) {
	readMetric := func(process *devnet.Process, name string) float64 {
		value, _ := measure.ReadMetric(d.ctx, process.GetMetricsURL(), name)
		return value
	}
	expected := readMetric(executors[0], "arbiter_executor_slots") * float64(len(executors))
	for _, process := range executors {
		d.waitUntil(func() bool { return readMetric(process, "arbiter_executor_fleet_slots") == expected })
	}
}

func TestPipelinedEpochNeedsNoProofAfterItsSealDespiteALostExecutor(t *testing.T) {
	d := startDispute(t, withProofsOnly, withInstanceCount(deployment.Executor, 3),
		func(options *deployment.Options) { options.Rollup.EpochLimit = 1 })
	d.startServices(deployment.Executor)
	executors := d.GetProcesses(deployment.Executor)
	d.waitForFleet(executors)
	d.launchProver("--validity")
	d.waitForMetric(storedResultsMetric, d.Domain.SegmentCount())
	require.GreaterOrEqual(t, d.countProofs(executors), d.Domain.SegmentCount())

	busiest := slices.MaxFunc(executors, func(a, b *devnet.Process) int {
		return d.countProofs([]*devnet.Process{a}) - d.countProofs([]*devnet.Process{b})
	})
	survivors := slices.DeleteFunc(slices.Clone(executors), func(p *devnet.Process) bool { return p == busiest })
	proofCount := d.countProofs(survivors)
	busiest.Kill()
	d.waitForMetric("arbiter_prover_unusable_executors", 1)
	d.waitForMetric(storedResultsMetric, d.Domain.SegmentCount())
	d.sealEpoch()
	d.requireSettlement(0)
	require.Equal(t, proofCount, d.countProofs(survivors))
}

func TestProversAndExecutorsOfThePreviousVersionWorkWithThisOne(t *testing.T) {
	for _, service := range []deployment.Service{deployment.Prover, deployment.Executor} {
		t.Run(string(service), func(t *testing.T) {
			oldBinary := devnettest.GetPreviousBinary(t)
			d := startDispute(t, withProofsOnly,
				func(options *deployment.Options) { options.Genesis.RuleVersion = protocol.RuleVersion4 })
			var keys map[string]any
			require.NoError(t, config.Decode(d.executor.GetConfigPath(), &keys))
			delete(keys, "peers")
			delete(keys, "worker_listen")
			require.NoError(t, config.Save(d.executor.GetConfigPath(), "Keys of the previous version.", keys))
			d.GetProcesses(service)[0].Command[0] = oldBinary
			d.sealEpoch()
			d.postWrongClaims(1, 3)
			d.startServices(deployment.Executor)
			d.launchProver("--validity")
			d.requireSettlement(1)
			d.sealEpoch()
			d.requireSettlement(1)
		})
	}
}

func TestEliminatedProverConvictsAClaimWithAForgedValidityProof(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) { options.Genesis.Window = config.Duration(time.Hour) })
	d.startServices(deployment.Executor, deployment.Prover)
	d.sealEpoch()
	d.waitForMetric("arbiter_agent_backed_epoch", 1)
	stolenKey, err := d.executor.GetKey().Load()
	require.NoError(t, err)
	d.executor.Kill()
	// The first forgery eliminates the running prover, and the second meets a restarted one.
	for _, segment := range []int{6, 7} {
		forged := *d.chain.Claims[0]
		forged.Checkpoints = append(forged.Checkpoints[:segment:segment], make([]protocol.Hash, 8-segment)...)
		attacker := protocol.GenerateSigner()
		require.NoError(t, d.DepositBond(d.ctx, attacker.Address()))
		propose := &protocol.Propose{Parent: forged.Parent, Checkpoints: forged.Checkpoints}
		claimID := d.submit(attacker, protocol.Submission{Propose: propose}).ClaimID
		signer := adversary.ReceiptSigner{
			Domain: d.Domain, Executor: stolenKey, Correct: &forged, InputsRoot: d.seals[0].InputsRoot,
		}
		proof := &protocol.ProveValidity{ClaimID: claimID, Receipts: signer.SignAllReceipts(attacker.Address())}
		d.submit(attacker, protocol.Submission{ProveValidity: proof})

		d.startServices(deployment.Executor)
		if !d.prover.IsRunning() {
			require.Equal(t, 7, segment, "the prover has exited")
			require.NoError(t, d.prover.Start())
		}
		d.waitUntil(func() bool { return d.getSummary().PendingClaimCount == 0 })
		require.Zero(t, d.getSummary().ResolvedEpoch)
		d.waitForProverError(string(protocol.ReasonEliminated))
		d.prover.Kill()
	}
}
