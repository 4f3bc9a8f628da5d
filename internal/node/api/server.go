// Package api serves a replica's public API: JSON-RPC over HTTP and WebSocket, the REST routes and the dashboard.
// All work on behalf of a client runs under package admission. docs/api.md is the reference.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"arbiter/internal/node/admission"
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
	// transferTimeout bounds the reading of a request that has begun, and the writing of a response.
	transferTimeout = 10 * time.Second
	idleTimeout     = 2 * time.Minute
)

// Replica is the part of *replica.Replica that the API uses.
type Replica interface {
	admission.Replica
	Watch() (protocol.Summary, <-chan struct{})
	Certify(ctx context.Context, roots []protocol.Root) error
	GetSigners() []protocol.Address
	CheckReady() error
	Status() protocol.Status
}

type server struct {
	options   Options
	replica   Replica
	domain    *protocol.Domain
	admission *admission.Controller
	methods   map[string]method
	roots     *feed
	events    *feed
	// discards paces the reading of messages that are refused without being decoded.
	discards *pacer
	metrics  *metrics
}

// Serve serves the API on listener until ctx ends, and then closes the listener and all connections.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	s := newServer(options)
	listener = sessionListener{listener, s.admission}
	if options.TLS != nil {
		config := options.TLS.Clone()
		config.NextProtos = []string{"http/1.1"} // HTTP/2 would let one connection hold many blocked handlers.
		listener = tls.NewListener(listener, config)
	}
	httpServer := &http.Server{
		Handler: s.newRouter(options.Dashboard), ConnContext: attachSession, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: transferTimeout, WriteTimeout: 3 * transferTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { s.publishHeads(ctx) })
	background.Go(func() { s.roots.prefetchItems(ctx) })
	background.Go(func() {
		s.admission.Run(ctx)
		_ = httpServer.Close() // Serve reports a failure of the listener.
	})
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func newServer(options Options) *server {
	s := &server{
		options: options, replica: options.Replica, domain: options.Replica.Domain(), metrics: newMetrics(options.Registerer),
		roots: newRootFeed(options.Replica), events: newEventFeed(options.Replica), discards: newPacer(0.25),
		admission: admission.New(admission.Options{
			Replica: options.Replica, Logger: options.Logger, Registerer: options.Registerer,
			MaxSessions: fitFileLimit(cmp.Or(options.MaxConnections, DefaultMaxConnections)),
		}),
	}
	s.methods = s.listMethods()
	return s
}
