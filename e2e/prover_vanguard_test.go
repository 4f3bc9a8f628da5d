package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/prover"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestLoneWrongClaimOutlastsTenWindowsWithoutAWorkingProver(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) {
		options.Genesis.Window = config.Duration(300 * time.Millisecond)
	})
	rollup := d.routeRollup(rollupproxy.Faults{ForkBlock: 1})[0]
	link := d.routeProver(d.GetInstances(deployment.Node)[0].RPCAddress, func(c *prover.Config, url string) {
		c.ArbiterURLs = []string{url}
	})
	d.startServices(deployment.Executor, deployment.Prover)
	d.sealEpoch()
	d.postWrongClaims(1, 5)

	// For ten windows the prover can't compute roots, and for ten more it can't connect.
	d.waitForArbiterTime(10 * d.Domain.WindowMs)
	link.SetBlocked(true)
	rollup.SetFaults(rollupproxy.Faults{})
	d.waitForArbiterTime(10 * d.Domain.WindowMs)
	require.Error(t, d.prover.CheckReadiness(d.ctx))
	require.Zero(t, d.getSummary().ResolvedEpoch)
	require.EqualValues(t, 1, d.getSummary().PendingClaimCount)

	link.SetBlocked(false)
	d.requireSettlement(1)
}

// The prover has only a bonded key: it is no vanguard, and a guest of the executor.
func TestOutsideProverSettlesOnTimeAgainstDeadAndHostileVanguards(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) {
		options.Genesis.Window = config.Duration(12 * time.Second)
		options.Executor.ProofCost = config.Duration(time.Millisecond)
		options.Executor.Slots = 4
		options.HasOpenExecutors = true
	})
	outsider := protocol.GenerateSigner()
	require.NoError(t, d.DepositBond(d.ctx, outsider.Address()))
	d.editProver(func(c *prover.Config) {
		c.Key = rolluptest.SaveKey(t, outsider)
		c.Executors = d.GetNetwork().Executors
		c.TLS = pki.Files{}
	})
	d.startServices(deployment.Executor, deployment.Prover)

	hostile, err := d.GetInstances(deployment.Proposer)[0].GetKey().Load()
	require.NoError(t, err)
	require.Contains(t, d.Domain.Vanguards, hostile.Address())
	require.NoError(t, d.DepositBond(d.ctx, hostile.Address()))
	d.sealEpoch()
	wrong := &protocol.Propose{Parent: d.Domain.GenesisHash, Checkpoints: slices.Clone(d.chain.Claims[0].Checkpoints)}
	wrong.Checkpoints[7][0] ^= 1
	d.submit(hostile, protocol.Submission{Propose: wrong})
	d.sealEpoch()
	d.sealEpoch()
	d.requireSettlement(1)

	events, err := client.CollectItems(d.ctx, d.Client.GetEvents, 0)
	require.NoError(t, err)
	proofTimesMs := map[protocol.Uint64]protocol.Uint64{}
	for _, event := range events {
		switch event.Kind {
		case protocol.EventProven:
			proofTimesMs[event.Epoch] = event.TimeMs
		case protocol.EventResolved:
			require.Less(t, proofTimesMs[event.Epoch], event.DeadlineMs, "epoch %d", event.Epoch)
		}
	}
	require.Len(t, proofTimesMs, disputeEpochCount)
}

// submitAction signs the next governance action with the first two governors and submits it.
func (d *dispute) submitAction(action protocol.Governance) {
	d.t.Helper()
	action.Number = d.getSummary().GovernanceCount + 1
	for number := 1; number <= 2; number++ {
		governor, err := d.GetAdminKey(deployment.GetGovernorKeyName(number)).Load()
		require.NoError(d.t, err)
		action.Signatures = append(action.Signatures, governor.SignDigest(d.Domain.HashGovernance(&action)))
	}
	d.submit(d.sequencer, protocol.Submission{Governance: &action})
}

func TestUnderfundedProverKeepsProvingAndResumesAfterADeposit(t *testing.T) {
	d := startDispute(t)
	// The attackers enter at the old bond, while the prover can't judge the epoch.
	rollup := d.routeRollup(rollupproxy.Faults{ForkBlock: 1})[0]
	d.startServices(deployment.Executor, deployment.Prover)
	d.sealEpoch()
	d.postWrongClaims(1, 2, 6)
	parameters := d.Domain.GetInitialParameters()
	parameters.Bond, _ = parameters.Bond.Add(parameters.Bond)
	d.submitAction(protocol.Governance{Change: &parameters})
	d.waitForMetric("arbiter_agent_underfunded", 1)
	d.waitUntil(func() bool { return d.getSummary().PendingChangeCount == 0 })
	require.True(t, d.prover.IsRunning())

	d.prover.Kill()
	rollup.SetFaults(rollupproxy.Faults{})
	d.launchProver()
	d.waitForProverError(string(protocol.ReasonInsufficientBond))
	d.waitForMetric("arbiter_prover_eliminations_total", 2)
	require.Zero(t, d.getSummary().PendingClaimCount)

	deposit := &protocol.Deposit{DepositID: protocol.Hash{1}, Account: d.prover.Signer, Amount: d.Domain.Bond}
	d.submit(d.Custodian, protocol.Submission{Deposit: deposit})
	d.requireSettlement(2)
	require.Zero(t, d.readMetric("arbiter_agent_underfunded"))
}

func TestProverProposesAgainAndReplacesReceiptsAfterAnExecutorIsCompromised(t *testing.T) {
	d := startDispute(t, withProofsOnly, withInstanceCount(deployment.Executor, 2))
	require.NoError(t, d.executor.Start())
	d.startServices(deployment.Prover)
	d.sealEpoch()
	d.postWrongClaims(1, 3)
	d.waitForMetric("arbiter_prover_eliminations_total", 1)

	revocation := &protocol.Revocation{Keys: []protocol.Address{d.executor.Signer}, Compromised: true}
	d.submitAction(protocol.Governance{Revoke: revocation})
	d.postWrongClaims(1, 3)
	d.startServices(deployment.Executor)
	d.waitForMetric("arbiter_prover_eliminations_total", 2)
	d.waitUntil(func() bool {
		claim, err := d.Client.GetClaim(d.ctx, d.chain.Claims[0].ID)
		return err == nil && claim != nil && claim.Status == protocol.StatusPending
	})
	d.waitForMetric("arbiter_prover_unusable_executors", 1)
}
