package node

import (
	"context"
	"fmt"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/api"
)

// maxPrivateConnections is enough for a hundred services.
const maxPrivateConnections = 1024

// serveAPIs serves the API on publicListener, and on private_listen if that is set, until ctx ends. The two servers
// share no accept queue, connection table, worker or budget.
// The private one grants no priority by itself: its clients authenticate as they would on the public one.
func (c *Config) serveAPIs(ctx context.Context, publicListener net.Listener, options api.Options) error {
	group, ctx := errgroup.WithContext(ctx)
	startServer := func(name string, listener net.Listener, options api.Options) {
		options.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"listener": name}, options.Registerer)
		group.Go(func() error { return api.Serve(ctx, listener, options) })
	}
	if c.PrivateListen != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.PrivateListen)
		if err != nil {
			return fmt.Errorf("private_listen: %w", err)
		}
		privateOptions := options
		privateOptions.TLS = nil
		privateOptions.MaxConnections = maxPrivateConnections
		startServer("private", listener, privateOptions)
	}
	startServer("public", publicListener, options)
	return group.Wait()
}
