// Package admission decides which client work a replica does next.
//
// Each connection is a Session, and nothing is done for it without a job. A job waits in the queue of its Kind and of
// its client's class. The class depends on what the client has proved, never on what a request claims. Classes belong
// to tiers, which share no worker and no budget. Package fairqueue runs the jobs, and package precheck keeps invalid
// submissions out of the log. See journal/isolation.md.
//
// The lock order is an eviction scan of package connlimit, Session.mutex, clientRegistry.mutex, client.mutex. The locks
// of the schedulers and of the barrier queues are leaves.
package admission

import (
	"context"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/node/admission/precheck"
	"arbiter/internal/platform/connlimit"
	"arbiter/protocol"
)

// Replica is the part of *replica.Replica that admission uses.
type Replica interface {
	precheck.Replica
	WaitForReadIndex(ctx context.Context) error
	WaitForRootIndex(ctx context.Context) error
	Watch() (protocol.Summary, <-chan struct{})
	GetStateGeneration() uint64
}

// Options configures a Controller. Every field but Registerer is required.
type Options struct {
	Replica     Replica
	MaxSessions int
	// BytesPerSecond bounds the metered traffic of the clients without a role, in each direction.
	BytesPerSecond int
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Controller admits the work of all sessions of one replica.
type Controller struct {
	replica Replica
	domain  *protocol.Domain
	logger  *slog.Logger
	metrics *metrics

	capacity *capacity
	checker  *precheck.Checker
	barriers [classCount][scopeCount]barrierQueue
	sessions *connlimit.Table
	clients  *clientRegistry
	// sources holds the client that is charged for the anonymous handshakes of each network.
	sources *lru.Cache[netip.Prefix, *client]
	// pendingCount counts the queued jobs and the barrier waits of all sessions.
	pendingCount    atomic.Int32
	rules           atomic.Pointer[cachedRules]
	usedCredentials *credentialSet
}

// New returns a controller. It does no work until Run is called.
func New(options Options) *Controller {
	c := &Controller{
		replica: options.Replica, domain: options.Replica.Domain(), logger: options.Logger,
		capacity:        newCapacity(runtime.GOMAXPROCS(0), options.BytesPerSecond),
		clients:         newClientRegistry(options.MaxSessions),
		sources:         lru.NewCache[netip.Prefix, *client](options.MaxSessions),
		usedCredentials: newCredentialSet(options.MaxSessions),
	}
	c.checker = precheck.NewChecker(windowedReplica{options.Replica, c.capacity}, c.GetRules)
	for owner := range classCount {
		c.barriers[owner][ScopeState].waitForBarrier = options.Replica.WaitForReadIndex
		c.barriers[owner][ScopeRoots].waitForBarrier = options.Replica.WaitForRootIndex
	}
	c.barriers[classDemoted][ScopeState].delay = demotedBarrierDelay
	c.rules.Store(&cachedRules{Rules: c.domain.GetInitialRules()})
	c.sessions = connlimit.NewTable(connlimit.Options{
		MaxConnections: options.MaxSessions, MaxHeldBytes: computeMemoryLimit(c.domain),
		OnEviction: func(limit string) { c.metrics.evictions.WithLabelValues(limit).Inc() },
	})
	c.metrics = newMetrics(options.Registerer, c)
	return c
}

// Run executes jobs until ctx ends, and then closes all sessions.
func (c *Controller) Run(ctx context.Context) error {
	// A job that waits for other replicas returns when its session closes.
	context.AfterFunc(ctx, c.sessions.Close)
	defer c.sessions.Close()
	return c.capacity.runWorkers(ctx)
}
