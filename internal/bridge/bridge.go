// Package bridge is the reference bridge and custodian. It follows certified roots, releases each proven rollup
// withdrawal once, and executes each of the arbiter's payouts once. A table of balances stands in for L1.
package bridge

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Run follows the arbiter and serves the bridge's API until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	return withFollower(settings, func(f *follower, genesis protocol.Genesis) error {
		handler, err := newHandler(&rpcService{settings: settings, genesis: genesis, store: f.store, logger: runtime.Logger})
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", settings.RPCListen)
		if err != nil {
			return fmt.Errorf("rpc_listen: %w", err)
		}
		registerMetrics(runtime.Registry, f.store)
		runtime.SetReadiness(f.checkReadiness)
		server := &http.Server{Handler: handler, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return service.ServeHTTP(ctx, listener, server) })
		group.Go(func() error { return f.run(ctx, runtime.Logger) })
		return group.Wait()
	})
}

// Resume clears the halt of a stopped bridge. It fails with ErrContradiction unless the arbiter agrees with the
// whole record.
func Resume(ctx context.Context, settings Config) error {
	return withFollower(settings, func(f *follower, _ protocol.Genesis) error { return f.clearHalt(ctx) })
}

func withFollower(settings Config, action func(f *follower, genesis protocol.Genesis) error) error {
	// Without pinned signers the client would trust the replicas' own list.
	if err := settings.Validate(); err != nil {
		return err
	}
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	tlsConfig, err := pki.LoadPublicClientConfig(settings.ArbiterCA)
	if err != nil {
		return fmt.Errorf("arbiter_ca: %w", err)
	}
	arbiter, err := client.New(client.Options{
		Endpoints: settings.ArbiterURLs, GenesisHash: domain.GenesisHash, Signers: settings.Signers, TLS: tlsConfig,
	})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	return withStore(string(settings.DataDir), domain.GenesisHash, &pebble.Options{}, func(s *store) error {
		return action(newFollower(arbiter, s), domain.Genesis)
	})
}

func registerMetrics(registerer prometheus.Registerer, s *store) {
	registerGauge := func(name, help string, getValue func(Totals) protocol.Uint64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		registerer.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(s.getTotals())) }))
	}
	registerGauge("arbiter_bridge_accepted_epoch", "Last epoch whose certified root the bridge has saved.",
		func(totals Totals) protocol.Uint64 { return totals.Epoch })
	registerGauge("arbiter_bridge_executed_payouts", "Payouts executed since genesis.",
		func(totals Totals) protocol.Uint64 { return totals.PayoutCount })
	registerGauge("arbiter_bridge_released_withdrawals", "Withdrawals released since genesis.",
		func(totals Totals) protocol.Uint64 { return totals.ReleaseCount })
	registerGauge("arbiter_bridge_halted", "1 if the arbiter has contradicted the bridge's record, otherwise 0.",
		func(totals Totals) protocol.Uint64 { return protocol.Uint64(min(1, len(totals.HaltCause))) })
}
