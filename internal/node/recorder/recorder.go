// Package recorder keeps the wall-clock timeline of each epoch in a replica, outside the replicated state.
//
// It only polls: the replica's own state, the rollup nodes, the bridges, the finalizers and the executors. None of
// those waits for it, and its failures cost only records. A request for a timeline is answered from memory or from
// local files.
package recorder

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// pollInterval bounds the error of a time that comes from another service, apart from the executors.
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 3 * time.Second
	// pauseFactor limits the saving of records, and the reading for all clients, to a tenth of a core each.
	pauseFactor = 9
)

// Replica is the part of *replica.Replica that a recorder reads.
type Replica interface {
	Domain() *protocol.Domain
	Watch() (protocol.Summary, <-chan struct{})
	CheckReady() error
	GetStatus() protocol.Status
	ViewMachine(func(*tournament.Machine)) error
	ReadArchive(func(tournament.Archive)) error
	Certify(ctx context.Context, roots []protocol.Root) error
}

// Options configures a Recorder.
type Options struct {
	Config
	Replica Replica
	// Directory is created once the replica has been ready.
	Directory    string
	BridgeURLs   []string
	RollupDialer opstack.Dialer
	ExecutorTLS  *tls.Config
	// GetL1Status is nil if the deployment has no portal.
	GetL1Status func() *protocol.L1Status
}

// Recorder records and serves timelines. It is safe for concurrent use.
type Recorder struct {
	options Options
	name    string
	logger  *slog.Logger
	// startTime has a reading of the monotonic clock.
	startTime time.Time
	store     store
	history   *history
	metrics   *metrics
	// traces is nil without an otlp_url.
	traces *traceExporter
	// fleet is replaced, and never modified.
	fleet atomic.Pointer[timeline.Fleet]
}

// New loads the records of the previous run.
func New(options Options, runtime *service.Runtime) (_ *Recorder, err error) {
	r := &Recorder{
		options: options, name: options.Replica.GetStatus().Name, logger: runtime.Logger,
		store: newStore(options.Directory, runtime.Logger), startTime: time.Now(),
	}
	r.history = r.store.loadHistory()
	r.history.delivery = r.getInitialDelivery()
	r.fleet.Store(timeline.MergeFleet(nil, time.Now().UnixMilli()))
	r.metrics = newMetrics(runtime.Registry, r)
	if options.OTLPURL != "" {
		r.traces, err = newTraceExporter(options.OTLPURL, r.name, runtime.Logger)
	}
	return r, err
}

// Run records until ctx ends. It never fails.
func (r *Recorder) Run(ctx context.Context) error {
	var group sync.WaitGroup
	for _, run := range []func(context.Context){
		r.pollReplica, r.followCertificates, r.pollRollup, r.pollBridges, r.pollFinalizers, r.pollExecutors,
		r.maintainStore,
	} {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
	r.saveChanges()
	if r.traces != nil {
		r.traces.close()
	}
	return nil
}

// pollEndpoints calls read for all endpoints at once, and returns the results of those that have answered in time.
func pollEndpoints[E, T any](
	ctx context.Context, endpoints []E, read func(context.Context, E) (T, error),
) (results []T) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	// A silent endpoint must not delay what the others have reported.
	startGracePeriod := sync.OnceFunc(func() { time.AfterFunc(pollInterval, cancel) })
	for _, endpoint := range endpoints {
		group.Go(func() {
			if result, err := read(ctx, endpoint); err == nil {
				startGracePeriod()
				mutex.Lock()
				defer mutex.Unlock()
				results = append(results, result)
			}
		})
	}
	group.Wait()
	return results
}
