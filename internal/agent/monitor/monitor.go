// Package monitor checks an arbiter against its own rollup node, and reports alerts as metrics and log records.
// It needs no key.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/agent"
	"arbiter/internal/platform/service"
)

// The values of the alert label of arbiter_monitor_alert.
const (
	AlertUnopposedWrongClaim = "unopposed_wrong_claim"
	AlertWrongRootResolved   = "wrong_root_resolved"
	AlertEpochStalled        = "epoch_stalled"
	AlertLedgerImbalance     = "ledger_imbalance"
	AlertReplicasDisagree    = "replicas_disagree"
)

// check evaluates one alert. It runs in a goroutine of its own, so that a slow source delays no other check.
type check struct {
	alert string
	// findProblem describes why the alert fires, or returns "". After an error the alert keeps its state.
	findProblem func(context.Context) (string, error)
	// lastError is nil before the first run.
	lastError atomic.Pointer[error]
}

type monitor struct {
	*agent.Agent
	interval time.Duration
	alerts   *prometheus.GaugeVec
	checks   []*check
}

// Run runs a monitor until ctx ends.
func Run(ctx context.Context, config Config, runtime *service.Runtime) error {
	connection, err := agent.Connect(ctx, config.Config, nil, runtime)
	if err != nil {
		return err
	}
	defer connection.Arbiter.Close()
	m := newMonitor(connection, config, promauto.With(runtime.Registry))
	var tasks []func(context.Context) error
	for _, c := range m.checks {
		tasks = append(tasks, func(ctx context.Context) error { return m.runCheck(ctx, c) })
	}
	return m.Run(ctx, m.checkReadiness, tasks...)
}

func newMonitor(connection *agent.Agent, config Config, metrics promauto.Factory) *monitor {
	return &monitor{
		Agent: connection, interval: time.Duration(config.Interval),
		alerts: metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "arbiter_monitor_alert", Help: "1 while the alert fires."}, []string{"alert"}),
		checks: []*check{
			{alert: AlertUnopposedWrongClaim, findProblem: newClaimCheck(connection, metrics).findProblem},
			{alert: AlertWrongRootResolved, findProblem: newRootCheck(connection).findProblem},
			{alert: AlertEpochStalled, findProblem: newStallCheck(connection, time.Duration(config.MaxExcessDelay), metrics).findProblem},
			{alert: AlertLedgerImbalance, findProblem: (&ledgerCheck{arbiter: connection.Arbiter}).findProblem},
			{alert: AlertReplicasDisagree, findProblem: newReplicaCheck(connection.Arbiter, config.ArbiterURLs, metrics).findProblem},
		},
	}
}

func (m *monitor) runCheck(ctx context.Context, c *check) error {
	gauge, wasFiring := m.alerts.WithLabelValues(c.alert), false
	for ticks := time.Tick(m.interval); ctx.Err() == nil; agent.Receive(ctx, ticks) {
		checkCtx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
		problem, err := c.findProblem(checkCtx)
		cancel()
		switch {
		case problem != "" && !wasFiring:
			wasFiring = true
			gauge.Set(1)
			m.Logger.Error("alert is firing", "alert", c.alert, "problem", problem)
		case problem == "" && err == nil && wasFiring:
			wasFiring = false
			gauge.Set(0)
			m.Logger.Info("alert has ended", "alert", c.alert)
		}
		c.lastError.Store(&err)
	}
	return ctx.Err()
}

// checkReadiness returns nil if every alert's state is current, whether or not it fires.
func (m *monitor) checkReadiness() (err error) {
	for _, c := range m.checks {
		if lastError := c.lastError.Load(); lastError == nil {
			err = errors.Join(err, fmt.Errorf("check %s has not finished yet", c.alert))
		} else if *lastError != nil {
			err = errors.Join(err, fmt.Errorf("check %s: %w", c.alert, *lastError))
		}
	}
	return err
}
