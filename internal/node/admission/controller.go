// Package admission decides which client work a replica does next, and keeps invalid submissions out of the log.
//
// Each connection is a Session. Its work runs as short jobs on a few workers, which serve priority classes by weight
// and the clients of a class by fair queueing. A class depends on what a client has proved and on what became of its
// earlier requests, never on the content of a queued request. See journal/admission.md.
package admission

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Replica is the part of *replica.Replica that admission uses.
type Replica interface {
	Domain() *protocol.Domain
	Submit(command tournament.Command, done func(tournament.Outcome))
	WaitForReadIndex(ctx context.Context) error
	WaitForRootIndex(ctx context.Context) error
	ViewMachine(query func(*tournament.Machine)) error
	ReadArchive(query func(tournament.Archive)) error
}

// Options configures a Controller. Every field but Registerer is required.
type Options struct {
	Replica     Replica
	MaxSessions int
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Controller admits the work of all sessions of one replica.
type Controller struct {
	replica Replica
	domain  *protocol.Domain
	logger  *slog.Logger
	metrics *metrics

	barriers, rootBarriers barrierQueue

	scheduler *scheduler
	sessions  *sessionSet
	inFlight  *inFlightSet
	// verifiedReceipts makes a copied receipt cost no signature recovery.
	verifiedReceipts *lru.Cache[protocol.Receipt, struct{}]
}

// New returns a controller. It does no work until Run is called.
func New(options Options) *Controller {
	domain := options.Replica.Domain()
	c := &Controller{
		replica: options.Replica, domain: domain, logger: options.Logger,
		barriers:         barrierQueue{waitForBarrier: options.Replica.WaitForReadIndex},
		rootBarriers:     barrierQueue{waitForBarrier: options.Replica.WaitForRootIndex},
		scheduler:        newScheduler(countWorkers(runtime.GOMAXPROCS(0))),
		inFlight:         newInFlightSet(),
		verifiedReceipts: lru.NewCache[protocol.Receipt, struct{}](receiptCacheCapacity),
	}
	c.metrics = newMetrics(options.Registerer, c)
	c.sessions = newSessionSet(options.MaxSessions, computeMemoryLimit(domain), c.metrics.evictions)
	return c
}

// countWorkers leaves half of the processors to Raft, the state machine, network I/O and the garbage collector.
func countWorkers(processorCount int) int { return max(1, processorCount/2) }

// Run executes jobs until ctx ends, and then closes all sessions.
func (c *Controller) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for range c.scheduler.sharedWorkerCount + priorityWorkerCount + queryWorkerCount {
		workers.Go(func() { c.scheduler.serveJobs(c.runJob) })
	}
	<-ctx.Done()
	c.sessions.closeAll()
	c.scheduler.stopWorkers()
	workers.Wait()
}

// runJob contains a panic as net/http does, so that no request can stop all replicas.
func (c *Controller) runJob(next job) {
	defer func() {
		if cause := recover(); cause != nil {
			c.logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
			next.session.Close()
		}
	}()
	next.session.refreshBond()
	next.run()
}
