// Package api serves a replica's public API: JSON-RPC over HTTP and WebSocket, the REST routes and the dashboard.
// All work on behalf of a client runs under package admission. docs/reference/api.md is the reference.
package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/admission"
	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/headerlimit"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

// The limits that clients can observe.
const (
	DefaultMaxConnections = 16384
	DefaultBandwidthMbps  = 200
	MaxMessageBytes       = 5 << 20
	MaxBatchLength        = jsonrpc.MaxBatchLength
	// MaxBatchResultBytes is the size of results after which the remaining queries of a batch are refused.
	MaxBatchResultBytes = 8 << 20
	// MaxSubscriptions is per connection.
	MaxSubscriptions = 8

	maxHeaderBytes = 8 << 10
	// transferTimeout bounds the reading of an HTTP header, and each read of a body or write that makes no progress.
	transferTimeout = 10 * time.Second
	idleTimeout     = 2 * time.Minute
)

// Replica is the part of *replica.Replica that the API uses.
type Replica interface {
	admission.Replica
	Watch() (protocol.Summary, <-chan struct{})
	Certify(ctx context.Context, roots []protocol.Root) error
	CertifyStatement(
		ctx context.Context, statement protocol.Statement, signers []protocol.Address,
	) ([]protocol.BatchSignature, error)
	IsCertificateComplete(root protocol.Root) bool
	GetSigners() []protocol.Address
	IsRestored() bool
	CheckReady() error
	GetStatus() protocol.Status
}

type server struct {
	options   Options
	replica   Replica
	domain    *protocol.Domain
	admission *admission.Controller
	methods   map[string]*servedMethod
	roots     *rootFeed
	events    *eventFeed
	metrics   *metrics
}

type servedMethod struct {
	Method
	duration prometheus.Observer
}

// Serve serves the API on listener until ctx ends, and then closes the listener and all connections.
func Serve(ctx context.Context, listener *connlimit.FairListener, options Options) error {
	s := newServer(options)
	httpServer := &http.Server{
		Handler: s.newRouter(), ConnContext: attachConn, MaxHeaderBytes: maxHeaderBytes,
		ConnState:                    headerlimit.ExemptHijacked,
		DisableGeneralOptionsHandler: true, // It would answer "OPTIONS *" without admission.
		ReadTimeout:                  transferTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, followReplica := range []func(context.Context){
		s.roots.followReplica, s.roots.refreshCertificates, s.events.followReplica,
	} {
		group.Go(func() error {
			followReplica(ctx)
			return nil
		})
	}
	group.Go(func() error {
		defer httpServer.Close()
		return s.admission.Run(ctx)
	})
	sessions := newListener(listener, s.admission, options.TLS)
	group.Go(func() error {
		sessions.acceptConnections()
		return nil
	})
	group.Go(func() error {
		err := httpServer.Serve(headerlimit.Listener{Listener: sessions})
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return err
	})
	return group.Wait()
}

func newServer(options Options) *server {
	const bytesPerMegabit = 125_000
	s := &server{
		options: options, replica: options.Replica, domain: options.Replica.Domain(),
		metrics: newMetrics(options.Registerer), methods: map[string]*servedMethod{},
		roots: &rootFeed{replica: options.Replica}, events: &eventFeed{replica: options.Replica},
		admission: admission.New(admission.Options{
			Replica: options.Replica, Logger: options.Logger, Registerer: options.Registerer,
			MaxSessions:    cmp.Or(options.MaxConnections, DefaultMaxConnections),
			BytesPerSecond: cmp.Or(options.BandwidthMbps, DefaultBandwidthMbps) * bytesPerMegabit,
		}),
	}
	for _, method := range registeredMethods {
		s.methods[method.Name] = &servedMethod{method, s.metrics.durations.WithLabelValues(method.Name)}
	}
	return s
}
