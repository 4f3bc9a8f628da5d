package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/tournament"
)

func TestOneWrongRollupNodeOfThreeMakesNoRootWrong(t *testing.T) {
	e := agenttest.NewEnvironment(t, 50*time.Millisecond)
	slow := rollupproxy.Faults{HidesEpochs: true, OutputDelay: 20 * time.Millisecond}
	for _, faults := range []rollupproxy.Faults{{ForkBlock: 1, FinalizesFork: true, KeepsInputs: true}, slow, slow} {
		proxy, err := rollupproxy.Listen(e.Config.RollupURL, &e.Domain.Genesis)
		require.NoError(t, err)
		t.Cleanup(proxy.Close)
		proxy.SetFaults(faults)
		e.Config.RollupURLs = append(e.Config.RollupURLs, proxy.URL)
	}
	// A second spelling of the wrong node's URL gives it no second vote.
	e.Config.RollupURL = e.Config.RollupURLs[0] + "/"
	e.RequireAccepted(e.SignSeal(1), e.SignProposal(e.BondIdentity(), e.Claims[1], 0))
	e.WaitUntil(func() bool {
		summary, _ := e.Client.GetSummary(t.Context())
		return summary.ResolvedEpoch == 1
	})
	f := startMonitor(t, e)
	f.waitForAlerts()
	f.WaitUntil(func() bool { return f.readGauges("arbiter_agent_dissenting_rollup_nodes")[""] == 1 })
}

func TestWrongRootUnderTheCorrectClaimIDAlerts(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, 50*time.Millisecond))
	f.RequireAccepted(f.SignSeal(1))
	submission := f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[0]), 1)
	command := tournament.Command{Identified: f.Domain.ComputeHashes(submission)}
	command.ClaimID = f.Claims[1].ID
	command.Encoded, _ = submission.AppendBinary(nil)
	result := make(chan error, 1)
	f.Replica.Submit(command, func(outcome tournament.Outcome) { result <- outcome.Err })
	require.NoError(t, <-result)
	f.waitForAlerts(AlertWrongRootResolved)
}

func TestUndecidableEpochHidesNoLaterWrongRoot(t *testing.T) {
	e := agenttest.NewEnvironment(t, 50*time.Millisecond)
	resolveEpochs(t, e, e.Claims[1], 3)
	archiveURL := e.Config.RollupURL
	for _, faults := range []rollupproxy.Faults{
		{HidesEpochs: true, FirstRetainedBlock: e.Domain.EpochEndBlock(1) + 1}, {CloseInterval: 1},
	} {
		proxy := insertRollupProxy(t, e)
		proxy.SetFaults(faults)
		e.Config.RollupURL, e.Config.RollupURLs = archiveURL, append(e.Config.RollupURLs, proxy.URL)
	}
	f := startMonitor(t, e)
	f.RequireAccepted(f.SignSeal(4), f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[3]), 0))
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertWrongRootResolved] == 1 })
}
