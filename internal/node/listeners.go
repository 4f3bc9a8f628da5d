package node

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/api"
	"arbiter/internal/node/recorder"
	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/service"
)

const (
	// maxPrivateConnections is enough for a hundred services.
	maxPrivateConnections = 1024
	peerLookupInterval    = time.Minute
)

// serveAPIs serves the API on publicListener, and on private_listen if that is set, until ctx ends. The two servers
// share no accept queue, connection table, worker or budget.
// The private one grants no priority by itself: its clients authenticate as they would on the public one.
func (c *Config) serveAPIs(
	ctx context.Context, publicListener net.Listener, options api.Options, timelines *recorder.Recorder,
) error {
	group, ctx := errgroup.WithContext(ctx)
	startServer := func(name string, listener *connlimit.FairListener, options api.Options) {
		options.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"listener": name}, options.Registerer)
		options.Dashboard = timelines.NewHandler(options.Dashboard)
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
		startServer("private", connlimit.NewFairListener(listener), privateOptions)
	}
	fairListener := connlimit.NewFairListener(publicListener)
	startServer("public", fairListener, options)
	group.Go(func() error {
		reservePeerBacklog(ctx, fairListener, c.Peers)
		return nil
	})
	return group.Wait()
}

// reservePeerBacklog reserves a backlog for the hosts of the other replicas until ctx ends, because the
// deployment's services run there. A host whose name does not resolve keeps its last addresses.
func reservePeerBacklog(ctx context.Context, listener *connlimit.FairListener, peers map[string]string) {
	addressesByHost := map[string][]netip.Addr{}
	for ctx.Err() == nil {
		for _, peerAddress := range peers {
			host, _, _ := net.SplitHostPort(peerAddress) // An invalid address fails the lookup.
			if addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host); err == nil {
				addressesByHost[host] = addresses
				listener.ReserveBacklog(slices.Concat(slices.Collect(maps.Values(addressesByHost))...))
			}
		}
		service.Sleep(ctx, peerLookupInterval)
	}
}
