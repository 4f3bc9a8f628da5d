package monitor

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/metricstest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

type fixture struct {
	*agenttest.Environment
	t        *testing.T
	settings Config
	runtime  *service.Runtime
	stop     func()
	// fs is that of the next start, or nil for the default.
	fs vfs.FS
}

func startMonitor(t *testing.T, e *agenttest.Environment) *fixture {
	f := &fixture{Environment: e, t: t, stop: func() {}}
	f.settings = Config{
		Config: e.Config, DataDir: config.Path(t.TempDir()), Interval: config.Duration(50 * time.Millisecond),
	}
	f.restartMonitor()
	return f
}

func (f *fixture) restartMonitor() {
	f.stop()
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	f.runtime = service.NewRuntime(slog.New(slog.NewTextHandler(f.t.Output(), nil)))
	f.runtime.FS = cmp.Or(f.fs, f.runtime.FS)
	settings := f.settings
	running.Go(func() { assert.ErrorIs(f.t, Run(ctx, settings, f.runtime), context.Canceled) })
	f.stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stop)
}

// readGauges maps the label value of each series of a metric to its value.
func (f *fixture) readGauges(name string) map[string]float64 {
	return metricstest.ReadValues(f.t, f.runtime.Registry, name)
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
		return len(alerts) == 12 && f.runtime.CheckReadiness() == nil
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
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_excess_delay_seconds")[""] > 1 })
	f.restartMonitor()
	f.waitForAlerts(AlertEpochStalled)
	require.Greater(t, f.readGauges("arbiter_monitor_excess_delay_seconds")[""], 1.0)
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
	f := startMonitor(t, e)
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertReplicasDisagree] == 1 })
	f.settings.ArbiterURLs = e.Config.ArbiterURLs[:1]
	f.restartMonitor()
	f.waitForAlerts(AlertReplicasDisagree)
	require.NoError(t, os.Remove(filepath.Join(string(f.settings.DataDir), "replicas_disagree.json")))
	f.waitForAlerts()
}

func insertRollupProxy(t *testing.T, e *agenttest.Environment) *rollupproxy.Proxy {
	proxy, err := rollupproxy.Listen(e.Config.RollupURL, &e.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	e.Config.RollupURL = proxy.URL
	return proxy
}

// resolveEpochs resolves first, and then the correct checkpoints of each epoch up to lastEpoch.
func resolveEpochs(t *testing.T, e *agenttest.Environment, first nodetest.Claim, lastEpoch protocol.Uint64) {
	proposer := e.BondIdentity()
	for claim := first; claim.Epoch <= lastEpoch; {
		e.RequireAccepted(e.SignSeal(claim.Epoch), e.SignProposal(proposer, claim, 0))
		parentID := claim.ID
		claim = e.Claims[claim.Epoch+1]
		claim.Parent = parentID
		claim.ID = protocol.ComputeClaimID(parentID, claim.Checkpoints)
	}
	e.WaitUntil(func() bool {
		root, _ := e.Client.GetRoot(t.Context(), lastEpoch)
		return root != nil
	})
}

func TestOldWrongRootIsFoundThroughASlowNodeAndOutlastsRestartsAndPruning(t *testing.T) {
	e := agenttest.NewEnvironment(t, 50*time.Millisecond)
	resolveEpochs(t, e, e.GenerateFaultyChild(e.Claims[0]), 2*recentEpochCount)
	proxy := insertRollupProxy(t, e)
	proxy.SetFaults(rollupproxy.Faults{ForbidsEpochs: true, MaxBatchSize: 2, OutputDelay: 10 * time.Millisecond})
	f := startMonitor(t, e)
	f.waitForAlerts(AlertWrongRootResolved)

	proxy.SetFaults(rollupproxy.Faults{IsSilent: true})
	f.restartMonitor()
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertWrongRootResolved] == 1 })
	require.Error(t, f.runtime.CheckReadiness())
	proxy.SetFaults(rollupproxy.Faults{FirstRetainedBlock: e.Domain.EpochEndBlock(5)})
	f.waitForAlerts(AlertWrongRootResolved, AlertHistoryUnverified)
}

func TestVerifiedHistoryMayBePrunedButNotReplaced(t *testing.T) {
	e := agenttest.NewEnvironment(t, 50*time.Millisecond)
	resolveEpochs(t, e, e.Claims[1], 3)
	proxy := insertRollupProxy(t, e)
	f := startMonitor(t, e)
	f.waitForAlerts()
	proxy.SetFaults(rollupproxy.Faults{FirstRetainedBlock: e.Domain.EpochEndBlock(3)})
	f.restartMonitor()
	f.waitForAlerts()

	proxy.SetFaults(rollupproxy.Faults{ForkBlock: e.Domain.EpochEndBlock(2), FinalizesFork: true})
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertWrongRootResolved] == 1 })
	proxy.SetFaults(rollupproxy.Faults{})
	f.restartMonitor()
	f.waitForAlerts()
}

// newGovernedEnvironment returns a version 2 deployment in which operator is the vanguard, governor and guardian.
func newGovernedEnvironment(t *testing.T, operator *protocol.Signer) *agenttest.Environment {
	e := agenttest.NewEnvironment(t, time.Hour)
	genesis := e.Domain.Genesis
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.Vanguards = []protocol.Address{operator.Address()}
	genesis.Governors = genesis.Vanguards
	genesis.Guardians = genesis.Vanguards
	genesis.GovernorThreshold = 1
	var err error
	e.Domain, err = protocol.NewDomain(genesis)
	require.NoError(t, err)
	require.NoError(t, config.SaveGenesis(string(e.Config.Genesis), genesis))
	e.Claims[0] = e.GetGenesisClaim()
	e.Claims[1] = e.ComputeChild(e.Claims[0])
	e.Server = nodetest.Start(t, e.Domain)
	e.Config.ArbiterURLs = []string{e.URL}
	e.RequireAccepted(e.SignBond(operator.Address()), e.SignSeal(1))
	return e
}

func TestEndorsementAlerts(t *testing.T) {
	vanguard := protocol.GenerateSigner()
	f := startMonitor(t, newGovernedEnvironment(t, vanguard))
	outsider := f.BondIdentity()
	f.RequireAccepted(f.SignProposal(outsider, f.Claims[1], 0))
	f.waitForAlerts(AlertAwaitingEndorsement)
	f.RequireAccepted(f.SignProposal(vanguard, f.Claims[1], 0))
	attacker := f.BondIdentity()
	var wrong nodetest.Claim
	for range protocol.MaxListedClaims + 1 {
		wrong = f.GenerateFaultyChild(f.Claims[0])
		f.RequireAccepted(f.SignProposal(attacker, wrong, 0))
	}
	f.waitForAlerts()

	f.RequireAccepted(f.SignProposal(vanguard, wrong, 0))
	f.waitForAlerts(AlertWrongClaimEndorsed)
	f.restartMonitor()
	f.waitForAlerts(AlertWrongClaimEndorsed)
	f.RequireAccepted(f.SignFaultProof(outsider, f.Claims[1], wrong.ID))
	f.restartMonitor()
	f.waitForAlerts(AlertWrongClaimEndorsed)
}

func TestForgedProofs(t *testing.T) {
	for _, isValidityProof := range []bool{true, false} {
		f := startMonitor(t, newGovernedEnvironment(t, protocol.GenerateSigner()))
		attacker := f.BondIdentity()
		wrong := f.GenerateFaultyChild(f.Claims[0])
		if isValidityProof {
			f.RequireAccepted(f.SignProposal(attacker, wrong, 0), f.SignValidityProof(attacker, wrong))
			f.waitForAlerts(AlertForgedProof, AlertUnopposedWrongClaim)
		} else {
			f.RequireAccepted(f.SignProposal(f.BondIdentity(), f.Claims[1], 0))
			f.RequireAccepted(f.SignFaultProof(attacker, wrong, f.Claims[1].ID))
			f.waitForAlerts(AlertForgedProof)
		}
	}
}

func TestForgedProofAfterACancelledClaim(t *testing.T) {
	vanguard := protocol.GenerateSigner()
	e := newGovernedEnvironment(t, vanguard)
	e.RequireAccepted(e.SignSeal(2), e.SignSeal(3))
	for epoch := 1; epoch <= 3; epoch++ {
		e.Claims[epoch] = e.ComputeChild(e.Claims[epoch-1])
		e.RequireAccepted(e.SignProposal(vanguard, e.Claims[epoch], 0))
	}
	f := startMonitor(t, e)
	f.RequireAccepted(f.SignFaultProof(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[2]), f.Claims[3].ID))
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertForgedProof] == 1 })
}

func TestPendingChangeUnderfundedVanguardAndPause(t *testing.T) {
	operator := protocol.GenerateSigner()
	f := startMonitor(t, newGovernedEnvironment(t, operator))
	change := protocol.Governance{Number: 1, Change: new(f.Domain.GetInitialParameters())}
	change.Change.Bond, _ = f.Domain.Bond.Add(f.Domain.Bond)
	change.Signatures = []protocol.Signature{operator.SignDigest(f.Domain.HashGovernance(&change))}
	f.RequireAccepted(f.Sign(operator, protocol.Submission{Governance: &change}))
	f.waitForAlerts(AlertParameterChangePending, AlertVanguardUnderfunded)
	f.RequireAccepted(f.SignBond(operator.Address()))
	require.NoError(
		t, f.Client.ControlBridge(t.Context(), operator, protocol.BridgeControl{Action: protocol.BridgePause}))
	f.waitForAlerts(AlertParameterChangePending, AlertBridgePaused)
}
