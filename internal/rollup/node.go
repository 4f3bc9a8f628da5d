// Package rollup is the node of the reference rollup. It produces blocks, serves them in the OP Stack's formats,
// and seals each epoch at the arbiter.
//
// A block is served only once it is on disk, so a crash never changes a block that anyone has seen.
package rollup

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Run runs a rollup node until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	return runNode(ctx, &settings, runtime, vfs.Default)
}

func runNode(ctx context.Context, settings *Config, runtime *service.Runtime, fs vfs.FS) (err error) {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	lock, err := datadir.Open(string(settings.DataDir), datadir.Pin{Service: "rollup", FormatVersion: formatVersion, GenesisHash: domain.GenesisHash})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	store, err := openStore(fs, string(settings.DataDir), &domain.Genesis, &settings.Chain)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	var retainedEpochs protocol.Uint64
	if settings.Sequencer != nil {
		retainedEpochs = protocol.Uint64(settings.RetainedEpochs)
	}
	writer, err := openWriter(ctx, store, retainedEpochs)
	if err != nil {
		return err
	}
	registerMetrics(runtime.Registry, store)
	return serveChain(ctx, settings, runtime, domain, newProducer(writer, time.Duration(settings.EpochInterval)))
}

func serveChain(ctx context.Context, settings *Config, runtime *service.Runtime, domain *protocol.Domain, producer *producer) error {
	handler, err := newHandler(producer)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.RPCListen)
	if err != nil {
		return err
	}
	runtime.Logger.Info("rollup node is serving", "address", listener.Addr(), "block", uint64(producer.writer.store.head.Load().Number))
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	group.Go(func() error { return service.ServeHTTP(ctx, listener, server) })
	if settings.Sequencer == nil {
		producer.epochLimit.Store(settings.EpochLimit)
		runtime.SetReadiness(func() error { return nil })
	} else {
		group.Go(func() error {
			sealer, err := newSealer(settings, domain, producer)
			if err != nil {
				return err
			}
			return sealer.run(ctx, runtime)
		})
	}
	group.Go(func() error { return producer.run(ctx) })
	return group.Wait()
}

func registerMetrics(registry *prometheus.Registry, store *store) {
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_rollup_head_block", Help: "Last durable block."},
			func() float64 { return float64(store.head.Load().Number) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_rollup_completed_epoch", Help: "Last epoch whose blocks are all durable."},
			func() float64 { return float64(store.getCompletedEpoch()) }),
	)
}
