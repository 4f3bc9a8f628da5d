package monitor

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

type fixture struct {
	*agenttest.Environment
	t       *testing.T
	runtime *service.Runtime
}

func startMonitor(t *testing.T, e *agenttest.Environment) *fixture {
	settings := Config{Config: e.Config, Interval: config.Duration(10 * time.Millisecond)}
	f := &fixture{Environment: e, t: t}
	f.runtime = e.StartService(func(ctx context.Context, runtime *service.Runtime) error { return Run(ctx, settings, runtime) })
	return f
}

// readGauges maps the label value of each series of a metric to its value.
func (f *fixture) readGauges(name string) map[string]float64 {
	families, err := f.runtime.Registry.Gather()
	require.NoError(f.t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			key := ""
			for _, label := range metric.GetLabel() {
				key = label.GetValue()
			}
			if family.GetName() == name {
				values[key] = metric.GetGauge().GetValue()
			}
		}
	}
	return values
}

// waitForAlerts waits until exactly the expected alerts fire.
func (f *fixture) waitForAlerts(expected ...string) {
	f.t.Helper()
	f.WaitUntil(func() bool {
		alerts := f.readGauges("arbiter_monitor_alert")
		for alert, value := range alerts {
			if (value == 1) != slices.Contains(expected, alert) {
				return false
			}
		}
		return len(alerts) == 5
	})
}

func TestWrongClaimAlertsUntilItHasACorrectSibling(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, time.Hour))
	honest, attacker := f.BondIdentity(), f.BondIdentity()
	for epoch := range protocol.Uint64(9) {
		f.RequireAccepted(f.SignSeal(epoch + 1))
	}
	for epoch := 1; epoch <= 9; epoch++ {
		f.RequireAccepted(f.SignProposal(attacker, f.GenerateFaultyChild(f.Claims[epoch-1]), 0))
		f.waitForAlerts(AlertUnopposedWrongClaim)
		require.InDelta(t, time.Hour.Seconds(), f.readGauges("arbiter_monitor_wrong_claim_time_left_seconds")[""], 60)

		f.RequireAccepted(f.SignProposal(honest, f.Claims[epoch], 0))
		f.waitForAlerts()
		require.Empty(t, f.readGauges("arbiter_monitor_wrong_claim_time_left_seconds"))
	}
}

func TestStalledEpochAndWrongRoot(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, 50*time.Millisecond))
	f.RequireAccepted(f.SignSeal(1))
	f.waitForAlerts(AlertEpochStalled)
	f.RequireAccepted(f.SignProposal(f.BondIdentity(), f.Claims[1], 0))
	f.waitForAlerts()

	f.RequireAccepted(f.SignSeal(2), f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[1]), 0))
	f.waitForAlerts(AlertWrongRootResolved)
	startMonitor(t, f.Environment).waitForAlerts(AlertWrongRootResolved)
}

func TestReplicasThatDisagree(t *testing.T) {
	e := agenttest.NewEnvironment(t, 50*time.Millisecond)
	other, signer := nodetest.Start(t, e.Domain), e.BondIdentity()
	e.RequireAccepted(e.SignSeal(1), e.SignProposal(signer, e.Claims[1], 0))
	for _, submission := range []*protocol.Submission{
		e.SignBond(signer.Address()), e.SignSeal(1), e.SignProposal(signer, e.GenerateFaultyChild(e.Claims[0]), 0),
	} {
		_, err := other.Client.Submit(t.Context(), submission)
		require.NoError(t, err)
	}
	e.Config.ArbiterURLs = append(e.Config.ArbiterURLs, other.URL)
	startMonitor(t, e).waitForAlerts(AlertReplicasDisagree)
}

func TestLedgerCheck(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	e.RequireAccepted(e.SignSeal(1))
	ledger := &ledgerCheck{arbiter: e.Client}
	for range 2 {
		wrong := e.GenerateFaultyChild(e.Claims[0])
		e.RequireAccepted(e.SignProposal(e.BondIdentity(), wrong, 0), e.SignFaultProof(e.BondIdentity(), e.Claims[1], wrong.ID))
		problem, err := ledger.findProblem(t.Context())
		require.NoError(t, err)
		require.Empty(t, problem)
	}
	for name, corrupt := range map[string]func(*protocol.Summary){
		"held":          func(s *protocol.Summary) { s.Ledger.Held = protocol.Amount{} },
		"paid":          func(s *protocol.Summary) { s.Ledger.Held, s.Ledger.Paid = s.Ledger.Deposited, protocol.Amount{} },
		"deposited":     func(s *protocol.Summary) { s.Ledger.Held, s.Ledger.Deposited = protocol.Amount{}, s.Ledger.Paid },
		"payout count":  func(s *protocol.Summary) { s.PayoutCount++ },
		"deposit count": func(s *protocol.Summary) { s.DepositCount-- },
	} {
		summary, err := e.Client.GetSummary(t.Context())
		require.NoError(t, err)
		corrupt(&summary)
		require.NotEmpty(t, describeImbalance(summary, ledger.deposits, ledger.payouts), name)
	}
}
