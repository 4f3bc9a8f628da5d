package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

const (
	disputeEpochCount = 3
	disputeTimeout    = time.Minute
	faultJobsMetric   = "arbiter_prover_fault_proofs_started_total"
)

// dispute is a devnet in which the test seals the epochs, and in which no agent has been started.
type dispute struct {
	harness
	sequencer *protocol.Signer
	seals     []protocol.Seal
	chain     agent.Chain
	// prover and executor are the first of their services.
	prover, executor *devnet.Process
	attackCount      uint64
}

func startDispute(t *testing.T, changes ...func(*deployment.Options)) *dispute {
	t.Parallel()
	options := devnet.DefaultOptions()
	options.Counts[deployment.Node] = 1
	options.Genesis.BlocksPerEpoch = 8
	options.Genesis.BlocksPerSegment = 1
	options.Genesis.Window = config.Duration(time.Second)
	options.Executor.Slots = 1
	options.Executor.ProofCost = config.Duration(50 * time.Millisecond)
	options.Rollup.EpochLimit = disputeEpochCount
	for _, change := range changes {
		change(&options)
	}
	d := &dispute{harness: harness{Devnet: devnettest.OpenDevnet(t, options), t: t}}
	var cancel context.CancelFunc
	d.ctx, cancel = context.WithTimeout(t.Context(), 2*disputeTimeout)
	t.Cleanup(cancel)
	d.prover = d.GetProcesses(deployment.Prover)[0]
	d.executor = d.GetProcesses(deployment.Executor)[0]
	node := d.GetInstances(deployment.Rollup)[0]
	require.NoError(t, deployment.EditConfig(node, func(c *rollup.Config) {
		c.Sequencer = nil
		c.EpochInterval = 0
	}))
	d.startServices(deployment.Node, deployment.Rollup)
	d.readRollup(node, int(options.Rollup.EpochLimit))
	return d
}

func (d *dispute) readRollup(node *deployment.Instance, epochCount int) {
	source, err := opstack.NewClient(node.GetRPCURL(), &d.Domain.Genesis)
	require.NoError(d.t, err)
	defer source.Close()
	d.waitUntil(func() bool {
		d.seals, err = source.GetSeals(d.ctx, 1, epochCount)
		return err == nil
	})
	epochs, err := source.GetCheckpoints(d.ctx, 1, epochCount)
	require.NoError(d.t, err)
	d.chain = agent.NewChain(d.getSummary())
	for _, checkpoints := range epochs {
		d.chain.AppendEpoch(checkpoints)
	}
	d.sequencer, err = node.GetKey().Load()
	require.NoError(d.t, err)
}

func (d *dispute) startServices(services ...deployment.Service) {
	d.t.Helper()
	require.NoError(d.t, d.Start(d.ctx, services...))
}

func (d *dispute) waitUntil(condition func() bool) {
	d.t.Helper()
	require.Eventually(d.t, condition, disputeTimeout, 10*time.Millisecond)
}

func (d *dispute) submit(sender *protocol.Signer, submission protocol.Submission) protocol.Result {
	d.t.Helper()
	result, err := d.Client.SignAndSubmit(d.ctx, sender, &submission)
	require.NoError(d.t, err)
	return result
}

func (d *dispute) sealEpoch() {
	d.submit(d.sequencer, protocol.Submission{Seal: &d.seals[d.getSummary().SealedEpoch]})
}

// postWrongClaims bonds one identity per segment, with rootCount claims of the last sealed epoch that go wrong there.
func (d *dispute) postWrongClaims(rootCount int, segments ...int) {
	d.attackCount++
	plan := adversary.Plan{
		Seed: adversary.NewSeed(d.attackCount), Correct: d.chain.FindClaim(d.getSummary().SealedEpoch),
		ChooseSegment: func(index int) int { return segments[index] },
	}
	for range segments {
		plan.RootCounts = append(plan.RootCounts, rootCount)
	}
	attackers := plan.SignAttackers(d.Domain)
	require.NoError(d.t, adversary.BondIdentities(d.ctx, d.Client, d.Custodian, adversary.ListIdentities(attackers)...))
	adversary.SendFlood(d.ctx, []adversary.Arbiter{d.Client}, attackers)
}

// requireSettlement waits until every sealed epoch has resolved to its correct claim.
func (d *dispute) requireSettlement(eliminatedCount int) {
	d.t.Helper()
	var summary protocol.Summary
	d.waitUntil(func() bool {
		summary = d.getSummary()
		return summary.ResolvedEpoch == summary.SealedEpoch
	})
	require.Equal(d.t, d.chain.FindClaim(summary.ResolvedEpoch).ID, summary.ResolvedClaimID)
	require.EqualValues(d.t, eliminatedCount, summary.Ledger.EliminatedCount)
}

// readMetric returns an integer metric of the first prover, or -1 while it is not served.
func (d *dispute) readMetric(name string) int {
	value, err := measure.ReadMetric(d.ctx, d.prover.GetMetricsURL(), name)
	if err != nil {
		return -1
	}
	return int(value)
}

func (d *dispute) waitForMetric(name string, minimum int) {
	d.t.Helper()
	d.waitUntil(func() bool { return d.readMetric(name) >= minimum })
}
