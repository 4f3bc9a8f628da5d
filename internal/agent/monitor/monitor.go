// Package monitor checks an arbiter against its own rollup nodes, and reports alerts as metrics and log records.
// With a key, it also pauses the bridge when a wrong root has resolved.
package monitor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/agent"
	"arbiter/internal/audit"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// The values of the alert label of arbiter_monitor_alert.
const (
	AlertUnopposedWrongClaim    = "unopposed_wrong_claim"
	AlertWrongRootResolved      = "wrong_root_resolved"
	AlertHistoryUnverified      = "history_unverified"
	AlertForgedProof            = "forged_proof"
	AlertWrongClaimEndorsed     = "wrong_claim_endorsed"
	AlertAwaitingEndorsement    = "awaiting_endorsement"
	AlertEpochStalled           = "epoch_stalled"
	AlertLedgerImbalance        = "ledger_imbalance"
	AlertReplicasDisagree       = "replicas_disagree"
	AlertParameterChangePending = "parameter_change_pending"
	AlertVanguardUnderfunded    = "vanguard_underfunded"
	AlertBridgePaused           = "bridge_paused"
)

// monitor holds what the checks share. Its fields are immutable once they run.
type monitor struct {
	*agent.Agent
	settings Config
	metrics  promauto.Factory
	// signer is nil if the monitor has no key.
	signer      protocol.DigestSigner
	alerts      *prometheus.GaugeVec
	savedAlerts savedAlerts
	checks      []*check
	// portal is nil if the deployment has no L1 portal.
	portal *l1.Pauser
	// tasks start once a majority of the replicas has answered, and the others at once.
	tasks, portalTasks, outageTasks []func(context.Context) error
}

// Run runs a monitor until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) (err error) {
	m := &monitor{settings: settings, metrics: promauto.With(runtime.Registry)}
	if settings.Key != (keys.File{}) {
		m.signer, err = settings.Key.Open(ctx, runtime)
		if err != nil {
			return err
		}
	}
	m.Agent, err = agent.New(settings.Config, m.signer, runtime)
	if err != nil {
		return err
	}
	defer m.Close()
	pin := datadir.Pin{Service: "monitor", FormatVersion: formatVersion, GenesisHash: m.Domain.GenesisHash}
	lock, err := datadir.OpenRecomputable(string(settings.DataDir), pin)
	if err != nil {
		return err
	}
	defer lock.Close()
	// A client reads one range of epochs at a time, so old epochs need a second one to delay no new epoch.
	historyRollup, err := connect.NewRollupClient(settings.GetRollupURLs(), settings.ArbiterCA, &m.Domain.Genesis)
	if err != nil {
		return err
	}
	defer historyRollup.Close()
	if err := m.addChecks(historyRollup); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range slices.Concat(m.portalTasks, m.outageTasks) {
		group.Go(func() error { return task(ctx) })
	}
	group.Go(func() error {
		if err := m.Connect(ctx); err != nil {
			return err
		}
		return m.Run(ctx, m.checkReadiness, m.tasks...)
	})
	return group.Wait()
}

func (m *monitor) addChecks(historyRollup *opstack.Client) error {
	m.alerts = m.metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "arbiter_monitor_alert", Help: "1 while the alert fires. Absent until its state is known.",
	}, []string{"alert"})
	m.loadSavedAlerts()
	wrongRoots, rootsError := m.addRootChecks(historyRollup)
	stalls, stallError := newStallCheck(m)
	if err := errors.Join(rootsError, stallError); err != nil {
		return err
	}
	m.addBridgePause(wrongRoots)
	claims := newClaimCheck(m)
	m.addAlertCheck(AlertUnopposedWrongClaim, claims.findUnopposedProblem)
	m.addAlertCheck(AlertForgedProof, func(ctx context.Context) (string, error) {
		return claims.findForgedProof(ctx, wrongRoots.getWrongClaim())
	})
	m.addAlertCheck(AlertWrongClaimEndorsed, (&endorsementCheck{monitor: m}).findProblem)
	m.addAlertCheck(AlertAwaitingEndorsement, m.findMissingEndorsement)
	m.addAlertCheck(AlertEpochStalled, stalls.findProblem)
	m.addAlertCheck(AlertLedgerImbalance, m.newLedgerCheck())
	checkReplicas := m.newAlert(AlertReplicasDisagree).newStep(newReplicaCheck(m).findProblem)
	m.outageTasks = append(m.outageTasks, m.newCheck(AlertReplicasDisagree, checkReplicas).run, m.keepAlertsSaved)
	m.addAlertCheck(AlertParameterChangePending, m.findPendingChange)
	m.addAlertCheck(AlertVanguardUnderfunded, m.findUnderfundedVanguard)
	bridgePaused := m.addAlertCheck(AlertBridgePaused, m.findPausedBridge)
	return m.addPortalPause(wrongRoots, bridgePaused)
}

func (m *monitor) newLedgerCheck() problemFinder {
	var sums audit.LedgerSums
	return func(ctx context.Context) (string, error) {
		summary, err := m.Arbiter.GetSummary(ctx)
		if err != nil {
			return "", err
		}
		return sums.FindImbalance(ctx, m.Arbiter, summary)
	}
}

func (m *monitor) addCheck(name string, step func(context.Context) error) *check {
	added := m.newCheck(name, step)
	m.tasks = append(m.tasks, added.run)
	return added
}

// newCheck returns a check on which readiness depends. The caller runs it.
func (m *monitor) newCheck(name string, step func(context.Context) error) *check {
	added := &check{name: name, step: step, interval: time.Duration(m.settings.Interval)}
	m.checks = append(m.checks, added)
	return added
}

// problemFinder describes why an alert fires, or returns "". After an error the alert keeps its state.
type problemFinder func(context.Context) (string, error)

func (m *monitor) addAlertCheck(name string, findProblem problemFinder) *alert {
	state := m.newAlert(name)
	m.addCheck(name, state.newStep(findProblem))
	return state
}

// newStep returns the step of a check that keeps the alert current.
func (a *alert) newStep(findProblem problemFinder) func(context.Context) error {
	return func(ctx context.Context) error {
		problem, err := findProblem(ctx)
		if problem != "" || err == nil {
			a.setProblem(problem)
		}
		if errors.Is(err, errUnjudged) {
			return nil
		}
		return err
	}
}

// checkReadiness returns nil if every alert's state is current, whether or not it fires.
func (m *monitor) checkReadiness() (err error) {
	for _, c := range m.checks {
		err = errors.Join(err, c.checkCurrent())
	}
	if m.portal != nil {
		err = errors.Join(err, m.portal.CheckReadiness())
	}
	return err
}
