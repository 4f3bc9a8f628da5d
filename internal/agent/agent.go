package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// RequestTimeout bounds one call to the arbiter where the caller must report a delay.
	RequestTimeout = 10 * time.Second
	// maxSilence is how old the last summary may be in a ready agent.
	maxSilence = 2 * client.DefaultFailoverTimeout
)

// Agent is one agent's connection to the arbiter and to its rollup nodes.
type Agent struct {
	Domain  *protocol.Domain
	Arbiter *client.Client
	// Rollup is for reads other than the tracker's, and never delays those.
	Rollup  *opstack.Client
	Tracker *Tracker
	Logger  *slog.Logger
	// FS holds the state files.
	FS vfs.FS
	// Observer is optional. Set it before Run.
	Observer Observer

	runtime *service.Runtime
	// replicas holds one single-attempt client for each endpoint of Arbiter.
	replicas []*client.Client
	// signers is Config.Signers, which may be empty.
	signers         []protocol.Address
	trackerNodes    []*opstack.Node
	lastSummaryTime atomic.Pointer[time.Time]
	pollLatencies   latencyWindow
}

// New makes no request. identity may be nil. The caller calls Agent.Connect before Agent.Run, and Agent.Close.
func New(c Config, identity protocol.DigestSigner, runtime *service.Runtime) (*Agent, error) {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return nil, err
	}
	a := &Agent{Domain: domain, Logger: runtime.Logger, FS: runtime.FS, runtime: runtime, signers: c.Signers}
	dialer, err := connect.LoadRollupDialer(c.ArbiterCA)
	if err != nil {
		return nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	a.Rollup, err = dialer.NewClient(c.GetRollupURLs(), &domain.Genesis)
	if err != nil {
		return nil, err
	}
	a.Arbiter, err = c.NewClient(client.Options{
		GenesisHash: domain.GenesisHash, Identity: identity, GetHedgeDelay: a.getHedgeDelay,
		// Only findCertifiedRoot relies on a certificate. All other roots are compared with the rollup.
		SkipCertificateVerification: true,
	})
	if err != nil {
		return nil, err
	}
	a.replicas = connect.ListReplicas(a.Arbiter, c.ArbiterURLs)
	var nodes []RollupNode
	for _, url := range c.GetRollupURLs() {
		node := dialer.NewNode(url, &domain.Genesis)
		a.trackerNodes = append(a.trackerNodes, node)
		nodes = append(nodes, node)
	}
	a.Tracker = newTracker(&domain.Genesis, a, nodes, protocol.Summary{})
	return a, nil
}

// Close releases the connections.
func (a *Agent) Close() {
	a.Arbiter.Close()
	a.Rollup.Close()
	for _, node := range a.trackerNodes {
		node.Close()
	}
}

// Connect waits for a majority of the replicas, and gives the tracker the current summary and rules.
func (a *Agent) Connect(ctx context.Context) error {
	summary, err := a.waitForSummary(ctx)
	if err != nil {
		return fmt.Errorf("connect to the arbiter: %w", err)
	}
	a.lastSummaryTime.Store(new(time.Now()))
	a.Tracker.mutex.Lock()
	a.Tracker.replaceHistory(summary)
	a.Tracker.mutex.Unlock()
	a.registerMetrics()
	return service.WaitUntil(ctx, maxBackoff, func() error { return a.Tracker.loadRules(ctx) })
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

func (a *Agent) registerMetrics() {
	a.AddEpochGauge("arbiter_agent_sealed_epoch", "Last sealed epoch.",
		func(v View) protocol.Uint64 { return v.SealedEpoch })
	a.AddEpochGauge("arbiter_agent_resolved_epoch", "Last resolved epoch.",
		func(v View) protocol.Uint64 { return v.ResolvedEpoch })
	a.AddEpochGauge("arbiter_agent_judged_epoch", "Last epoch whose correct claim is known.",
		func(v View) protocol.Uint64 { return v.Chain.LastEpoch })
	a.AddGauge("arbiter_agent_unusable_rollup_nodes", "Rollup nodes that fail, lag or are on another chain.",
		func() float64 { return float64(len(a.Tracker.listSourceErrors())) })
	a.AddGauge("arbiter_agent_dissenting_rollup_nodes", "Rollup nodes that contradict the agent's chain or themselves.",
		a.countDissentingNodes)
}

func (a *Agent) countDissentingNodes() (count float64) {
	for _, err := range a.Tracker.listSourceErrors() {
		if errors.Is(err, ErrOtherChain) || errors.Is(err, opstack.ErrHistoryChanged) {
			count++
		}
	}
	return count
}

// AddGauge registers a metric. getValue must be safe for concurrent use.
func (a *Agent) AddGauge(name, help string, getValue func() float64) {
	a.runtime.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

// AddEpochGauge registers a metric for a field of the tracker's view.
func (a *Agent) AddEpochGauge(name, help string, getEpoch func(View) protocol.Uint64) {
	a.AddGauge(name, help, func() float64 {
		view, _ := a.Tracker.Watch()
		return float64(getEpoch(view))
	})
}

// GetParameters returns the parameters in force. The caller must not modify them.
func (a *Agent) GetParameters() *protocol.Parameters {
	view, _ := a.Tracker.Watch()
	return &view.Rules.Parameters
}

// Run keeps Tracker current and runs the tasks, until ctx ends or a task fails. The service is ready while the agent
// has caught up and checkReadiness returns nil. A wrong resolved root is for checkReadiness to report.
func (a *Agent) Run(ctx context.Context, checkReadiness func() error, tasks ...func(context.Context) error) error {
	readiness := &readiness{logger: a.Logger, checks: []func() error{a.checkProgress, checkReadiness}}
	a.runtime.SetReadiness(readiness.check)
	group, ctx := errgroup.WithContext(ctx)
	tasks = append(tasks, a.pollSummaries, a.followEvents, a.Tracker.run, a.logUnusableNodes, readiness.run)
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (a *Agent) checkProgress() error {
	if silence := time.Since(*a.lastSummaryTime.Load()); silence > maxSilence {
		return fmt.Errorf("no replica with a majority has answered for %s", silence.Round(time.Millisecond))
	}
	view, _ := a.Tracker.Watch()
	sourceErrors := a.Tracker.listSourceErrors()
	switch {
	case view.Err != nil && !errors.Is(view.Err, ErrDiverged):
		return fmt.Errorf("the epochs after %d can't be judged: %w", view.Chain.LastEpoch, view.Err)
	case !opstack.IsMajority(len(a.trackerNodes)-len(sourceErrors), len(a.trackerNodes)):
		return fmt.Errorf("no majority of the rollup nodes is usable: %w", errors.Join(sourceErrors...))
	case view.Err == nil && !view.IsCurrent():
		return errors.New("comparing the resolved roots with the rollup")
	}
	return nil
}

// logUnusableNodes reports each rollup node that fails in two consecutive seconds, once per failure.
func (a *Agent) logUnusableNodes(ctx context.Context) error {
	previousCount := 0
	loggedCount := 0
	for ticks := time.Tick(time.Second); Receive(ctx, ticks); {
		errs := a.Tracker.listSourceErrors()
		persistentCount := min(previousCount, len(errs))
		if persistentCount > loggedCount {
			a.Logger.Warn("a rollup node is unusable", "error", errors.Join(errs...))
		}
		loggedCount = persistentCount
		previousCount = len(errs)
	}
	return nil
}
