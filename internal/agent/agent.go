package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// RequestTimeout bounds one call to the arbiter, with its retries and failovers.
	RequestTimeout = 10 * time.Second
	// maxSilence is how old the arbiter's last message may be in a ready agent.
	maxSilence = 2 * client.DefaultFailoverTimeout
)

// Agent is one agent's connection to the arbiter and to its rollup node.
type Agent struct {
	Domain  *protocol.Domain
	Arbiter *client.Client
	Rollup  *opstack.Client
	Tracker *Tracker
	Logger  *slog.Logger

	runtime         *service.Runtime
	lastSummaryTime atomic.Pointer[time.Time]
}

// Connect waits for a majority of the replicas. Identity may be nil. The caller closes Agent.Arbiter.
func Connect(ctx context.Context, c Config, identity *protocol.Signer, runtime *service.Runtime) (*Agent, error) {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return nil, err
	}
	a := &Agent{Domain: domain, Logger: runtime.Logger, runtime: runtime}
	if a.Rollup, err = opstack.NewFailoverClient(c.GetRollupURLs(), &domain.Genesis); err != nil {
		return nil, fmt.Errorf("rollup_url: %w", err)
	}
	options := client.Options{Endpoints: c.ArbiterURLs, GenesisHash: domain.GenesisHash, Identity: identity}
	if options.TLS, err = pki.LoadPublicClientConfig(c.ArbiterCA); err != nil {
		return nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	if a.Arbiter, err = client.New(options); err != nil {
		return nil, fmt.Errorf("arbiter_urls: %w", err)
	}
	summary, err := a.waitForSummary(ctx)
	if err != nil {
		a.Arbiter.Close()
		return nil, fmt.Errorf("connect to the arbiter: %w", err)
	}
	a.Tracker = NewTracker(&domain.Genesis, a.Rollup, summary)
	a.observeSummary(summary)
	a.addEpochGauge("arbiter_agent_sealed_epoch", "Last sealed epoch.", func(v View) protocol.Uint64 { return v.SealedEpoch })
	a.addEpochGauge("arbiter_agent_resolved_epoch", "Last resolved epoch.", func(v View) protocol.Uint64 { return v.ResolvedEpoch })
	a.addEpochGauge("arbiter_agent_judged_epoch", "Last epoch whose correct claim is known.", func(v View) protocol.Uint64 { return v.Chain.LastEpoch })
	return a, nil
}

func (a *Agent) waitForSummary(ctx context.Context) (protocol.Summary, error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, RequestTimeout)
		summary, err := a.Arbiter.GetSummary(attemptCtx)
		hasTimedOut := attemptCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !hasTimedOut {
			return summary, err
		}
		a.Logger.Warn("waiting for the arbiter", "error", err)
	}
}

// AddGauge registers a metric. getValue must be safe for concurrent use.
func (a *Agent) AddGauge(name, help string, getValue func() float64) {
	a.runtime.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

func (a *Agent) addEpochGauge(name, help string, getEpoch func(View) protocol.Uint64) {
	a.AddGauge(name, help, func() float64 {
		view, _ := a.Tracker.Watch()
		return float64(getEpoch(view))
	})
}

// Run keeps Tracker current and runs the tasks, until ctx ends or a task fails.
// The service is ready while the agent has caught up and checkReadiness returns nil.
func (a *Agent) Run(ctx context.Context, checkReadiness func() error, tasks ...func(context.Context) error) error {
	readiness := &readiness{logger: a.Logger, checks: []func() error{a.checkProgress, checkReadiness}}
	a.runtime.SetReadiness(readiness.check)
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range append(tasks, a.followSummaries, a.Tracker.Run, readiness.run) {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (a *Agent) observeSummary(summary protocol.Summary) {
	a.lastSummaryTime.Store(new(time.Now()))
	a.Tracker.ObserveSummary(summary)
}

func (a *Agent) checkProgress() error {
	if silence := time.Since(*a.lastSummaryTime.Load()); silence > maxSilence {
		return fmt.Errorf("no replica with a majority has answered for %s", silence.Round(time.Millisecond))
	}
	switch view, _ := a.Tracker.Watch(); {
	case view.IsCurrent():
		return nil
	case view.Err != nil:
		return fmt.Errorf("the epochs after %d can't be judged: %w", view.Chain.LastEpoch, view.Err)
	default:
		return fmt.Errorf("waiting for the rollup node: %d of %d sealed epochs are judged", view.Chain.LastEpoch, view.SealedEpoch)
	}
}
