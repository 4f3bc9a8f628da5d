// Package bridge is the reference bridge and custodian. It follows certified roots, releases each rollup withdrawal
// once, with or without a claim, and executes each of the arbiter's payouts once. A table of balances stands in
// for L1.
//
// The arbiter's lists of releases and payouts are an outbox. Every bridge verifies them and derives the same balances,
// so any number of bridges can run, each from any state of its data directory.
package bridge

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Run follows the arbiter and serves the bridge's API until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	return withFollower(ctx, settings, runtime, func(ctx context.Context, f *follower) error {
		server, err := newServer(&rpcService{settings: settings, follower: f})
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", settings.RPCListen)
		if err != nil {
			return fmt.Errorf("rpc_listen: %w", err)
		}
		registerMetrics(runtime.Registry, f)
		runtime.SetReadiness(f.checkReadiness)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return server.Serve(ctx, listener) })
		group.Go(func() error { return f.run(ctx) })
		// Requests that arrive during a slow mark phase count as live, and must not double the collector's next goal.
		const defaultGCPercent = 100
		group.Go(func() error { return service.LimitGarbage(ctx, defaultGCPercent, func() uint64 { return 0 }) })
		return group.Wait()
	})
}

// Resume clears the halt of a stopped bridge. It fails with ErrContradiction unless the arbiter agrees with the
// whole record.
func Resume(ctx context.Context, settings Config) error {
	return withFollower(ctx, settings, service.NewRuntime(slog.New(slog.DiscardHandler)),
		func(ctx context.Context, f *follower) error { return f.clearHalt(ctx) })
}

func withFollower(
	ctx context.Context, settings Config, runtime *service.Runtime, action func(context.Context, *follower) error,
) error {
	// Without pinned signers the client would trust the replicas' own list.
	if err := settings.Validate(); err != nil {
		return err
	}
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	options := followerOptions{
		domain: domain, logger: runtime.Logger, signers: settings.Signers, hold: time.Duration(settings.Hold),
	}
	options.trusted, err = config.LoadTrustedHistory(filepath.Dir(string(settings.Genesis)), domain.GenesisHash)
	if err != nil {
		return err
	}
	options.trusted.Roots = options.trusted.SelectRoots(domain, settings.Signers)
	if settings.Key != (keys.File{}) {
		options.signer, err = settings.Key.Open(ctx, runtime)
		if err != nil {
			return err
		}
	}
	arbiter, err := settings.NewClient(client.Options{
		GenesisHash: domain.GenesisHash, Signers: settings.Signers, Identity: options.signer,
	})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	arbiter.Preconnect()
	options.arbiter = arbiter
	for _, replica := range connect.ListReplicas(arbiter, settings.ArbiterURLs) {
		options.replicas = append(options.replicas, replica)
		if domain.Vault == nil {
			options.portalSources = append(options.portalSources, replica)
		}
	}
	for _, url := range settings.RollupURLs {
		node, err := connect.NewRollupClient([]string{url}, settings.ArbiterCA, &domain.Genesis)
		if err != nil {
			return err
		}
		defer node.Close()
		options.proofSources = append(options.proofSources, node)
	}
	if len(settings.RollupURLs) > 0 && !settings.WaitForClaims {
		nodes, err := connect.NewRollupClient(settings.RollupURLs, settings.ArbiterCA, &domain.Genesis)
		if err != nil {
			return err
		}
		defer nodes.Close()
		options.withdrawals, options.spoolDirectory = nodes, string(settings.DataDir)
	}
	for _, url := range settings.PeerURLs {
		other, err := NewClient(url)
		if err != nil {
			return err
		}
		defer other.rpc.Close()
		options.peers = append(options.peers, &peer{peerClient: other})
	}
	dataDir := string(settings.DataDir)
	return withRepairedStore(ctx, runtime.FS, dataDir, domain.GenesisHash, func(ctx context.Context, s *store) error {
		if err := s.saveOtherPayers(settings); err != nil {
			return err
		}
		options.store = s
		return action(ctx, newFollower(options))
	})
}

func registerMetrics(registerer prometheus.Registerer, f *follower) {
	s := f.store
	registerGauge := func(name, help string, getValue func(Totals) protocol.Uint64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(s.getHeader().Totals)) }))
	}
	registerGauge("arbiter_bridge_accepted_epoch", "Last epoch whose certified root the bridge has saved.",
		func(totals Totals) protocol.Uint64 { return totals.Epoch })
	registerGauge("arbiter_bridge_executed_payouts", "Payouts executed since genesis.",
		func(totals Totals) protocol.Uint64 { return totals.PayoutCount })
	registerGauge("arbiter_bridge_released_withdrawals", "Withdrawals released since genesis.",
		func(totals Totals) protocol.Uint64 { return totals.ReleaseCount })
	registerGauge("arbiter_bridge_unreplicated_releases", "Releases that only this bridge's data directory has.",
		func(totals Totals) protocol.Uint64 { return totals.UnreplicatedCount })
	registerGauge("arbiter_bridge_unpaid_releases", "Listed releases that no certified root proves.",
		func(totals Totals) protocol.Uint64 { return totals.UnpaidCount + totals.UncreditedCount })
	registerGauge("arbiter_bridge_held_releases", "Listed releases that the hold, a pause or a denial keeps unpaid.",
		func(totals Totals) protocol.Uint64 { return totals.HeldCount })
	registerGauge("arbiter_bridge_unpaid_payouts", "Listed payouts that the verified deposits do not cover.",
		func(totals Totals) protocol.Uint64 {
			if s.getHeader().ArePayoutsPaused {
				return 0
			}
			return totals.UncreditedPayoutCount
		})
	registerGauge("arbiter_bridge_overdue_epochs", "Epochs past the hold whose automatic payment is incomplete.",
		func(Totals) protocol.Uint64 { return f.countOverdueEpochs() })
	registerGauge("arbiter_bridge_halted", "1 if the arbiter has contradicted the bridge's record, otherwise 0.",
		func(totals Totals) protocol.Uint64 { return protocol.Uint64(min(1, len(totals.HaltCause))) })
}
