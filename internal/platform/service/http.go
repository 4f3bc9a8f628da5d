package service

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	readHeaderTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = time.Second
)

// ServeHTTP runs server on listener until ctx ends, then gives running requests shutdownTimeout to finish and returns
// nil. It sets the server's header and idle timeouts if they are zero. For TLS, pass a listener from tls.NewListener.
func ServeHTTP(ctx context.Context, listener net.Listener, server *http.Server) error {
	server.ReadHeaderTimeout = cmp.Or(server.ReadHeaderTimeout, readHeaderTimeout)
	server.IdleTimeout = cmp.Or(server.IdleTimeout, idleTimeout)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	defer listener.Close() // Shutdown misses a listener that Serve has not yet registered.
	defer server.Close()
	select {
	case err := <-served:
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // The deferred Close ends the requests that outlast the timeout.
	return nil
}

// HandleHealth registers /healthz, which always succeeds, and /readyz, which answers 503 with the error of
// checkReadiness.
func HandleHealth(mux *http.ServeMux, checkReadiness func() error) {
	mux.Handle("GET /healthz", newCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", newCheckHandler(checkReadiness))
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}
