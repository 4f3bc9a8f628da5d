// Package node assembles `arbiter node` from a replica, the public API and the dashboard.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/recorder"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/vault"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Environment is what a fault run replaces, besides the runtime's file system.
type Environment struct {
	// WallClock is read only by the validity check of TLS certificates.
	WallClock func() time.Time
	// Retention defaults to storage.DefaultRetention.
	Retention storage.Retention
	// BeforeApply is replica.Options.BeforeApply.
	BeforeApply func()
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	return RunWith(ctx, c, runtime, Environment{WallClock: time.Now})
}

// RunWith is Run in another environment.
func RunWith(ctx context.Context, c Config, runtime *service.Runtime, environment Environment) error {
	limitProcessors()
	identity, err := c.TLS.Load(pki.RoleReplica)
	if err != nil {
		return err
	}
	options, err := c.loadReplicaOptions(ctx, identity, runtime, environment)
	if err != nil {
		return err
	}
	rollupDialer, err := connect.LoadRollupDialer(c.TLS.CA)
	if err != nil {
		return fmt.Errorf("tls.ca: %w", err)
	}
	c.Dashboard.RollupTLS = rollupDialer.TLS
	options.RootCheck.IsDisabled = c.UnsafeSkipRootCheck
	if len(c.RollupURLs) > 0 && !c.UnsafeSkipRootCheck {
		nodes, err := rollupDialer.NewClient(c.RollupURLs, &options.Domain.Genesis)
		if err != nil {
			return fmt.Errorf("rollup_urls: %w", err)
		}
		defer nodes.Close()
		options.RootCheck = c.newCheckOptions(options.Domain, nodes, runtime.Logger)
	}
	apiOptions := api.Options{
		Dashboard: dashboard.New(c.Dashboard, nil), MaxConnections: c.MaxConnections,
		BandwidthMbps: c.PublicBandwidthMbps,
		Logger:        runtime.Logger, Registerer: runtime.Registry,
	}
	if pair, err := c.RPCTLS.Load(); err != nil {
		return fmt.Errorf("rpc_tls: %w", err)
	} else if pair != nil {
		apiOptions.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}, MinVersion: tls.VersionTLS12}
	}
	peerListener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.PeerListen)
	if err != nil {
		return fmt.Errorf("peer_listen: %w", err)
	}
	defer peerListener.Close()
	rpcListener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.RPCListen)
	if err != nil {
		return fmt.Errorf("rpc_listen: %w", err)
	}
	defer rpcListener.Close()
	member, err := replica.New(options)
	if err != nil {
		return err
	}
	bonds, err := vault.New(member, c.L1URL, runtime)
	if err != nil {
		return err
	}
	apiOptions.L1 = bonds
	apiOptions.Replica = member
	observer, err := c.addL1Observer(&apiOptions, options.Domain, runtime)
	if err != nil {
		return err
	}
	if len(c.Timeline.RollupURLs)+len(c.Timeline.L2URLs) == 0 {
		c.Timeline.RollupURLs = c.RollupURLs
	}
	timelines, err := recorder.New(recorder.Options{
		Config: c.Timeline, Replica: member, Directory: filepath.Join(string(c.DataDir), recorder.DirectoryName),
		BridgeURLs: c.Dashboard.BridgeURLs, GetL1Status: apiOptions.GetL1Status, RollupDialer: rollupDialer,
		ExecutorTLS: identity.NewClientConfig(pki.RoleExecutor, ""),
	}, runtime)
	if err != nil {
		return err
	}
	member.RegisterMetrics(runtime.Registry)
	runtime.SetReadiness(member.CheckReady)
	runtime.Logger.Info("listening", "name", c.Name, "rpc", rpcListener.Addr(), "peer", peerListener.Addr())

	group, ctx := errgroup.WithContext(ctx)
	replicaContext := c.startArchive(ctx, member, runtime)
	group.Go(func() error { return member.Run(replicaContext, peerListener) })
	group.Go(func() error {
		waitForStartup(ctx, member)
		return c.serveAPIs(ctx, rpcListener, apiOptions, timelines)
	})
	group.Go(func() error { return bonds.Run(ctx) })
	group.Go(func() error { return timelines.Run(ctx) })
	if observer != nil {
		group.Go(func() error { return observer.Run(ctx) })
	}
	group.Go(func() error { return limitGarbage(ctx, member) })
	return group.Wait()
}

func (c *Config) loadReplicaOptions(
	ctx context.Context, identity *pki.Identity, runtime *service.Runtime, environment Environment,
) (replica.Options, error) {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return replica.Options{}, err
	}
	if err := c.checkDefaultFence(); err != nil {
		return replica.Options{}, err
	}
	signer, err := c.Key.Open(ctx, runtime)
	if err != nil {
		return replica.Options{}, err
	}
	if identity.Name != c.Name {
		return replica.Options{}, fmt.Errorf("tls.cert belongs to %q, but name is %q", identity.Name, c.Name)
	}
	serverTLS := identity.NewServerConfig(pki.RoleReplica, pki.RoleOperator)
	serverTLS.Time = environment.WallClock
	return replica.Options{
		Name: c.Name, Domain: domain, DataDir: string(c.DataDir), FS: runtime.FS, Signer: signer, Peers: c.Peers,
		ServerTLS:       serverTLS,
		ClientTLS:       func(name string) *tls.Config { return identity.NewClientConfig(pki.RoleReplica, name) },
		ElectionTimeout: time.Duration(c.ElectionTimeout), Retention: cmp.Or(environment.Retention,
			storage.DefaultRetention),
		Logger: runtime.Logger, Version: service.GetVersion(), FirstGovernors: c.getFirstGovernors(),
		MaxRuleVersion: protocol.LatestRuleVersion, MinPeerRuleVersion: protocol.RuleVersion4,
		FencePath: c.getFencePath(), AbsentVoters: c.AbsentVoters, BeforeApply: environment.BeforeApply,
	}, nil
}
