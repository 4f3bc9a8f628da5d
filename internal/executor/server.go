package executor

import (
	"context"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"os"
	goruntime "runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/executor/executorpb"
	"arbiter/internal/executor/witness"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
)

// spareThreadCount is the part of GOMAXPROCS that jobs never occupy, so that no call waits for a preemption.
const spareThreadCount = 2

// Run runs an executor until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	usesSpareCores := settings.Slots == 0
	settings.Slots = settings.countSlots()
	handler, err := newHandler(ctx, &settings, usesSpareCores, runtime)
	if err != nil {
		return err
	}
	defer handler.scheduler.close()
	goruntime.GOMAXPROCS(max(goruntime.GOMAXPROCS(0), settings.Slots+spareThreadCount))
	group, ctx := errgroup.WithContext(ctx)
	if handler.arbiter == nil {
		runtime.Logger.Warn("arbiter_urls is empty, so key changes and revoked certificates are not followed")
	} else {
		defer handler.arbiter.Close()
		group.Go(func() error {
			handler.rules.run(ctx, handler.arbiter, settings.ArbiterURLs)
			return nil
		})
	}
	if settings.PublicListen != "" {
		group.Go(func() error { return serveGuests(ctx, &settings, handler) })
	}
	group.Go(func() error {
		handler.system.Run(ctx)
		return nil
	})
	group.Go(func() error { return serveProvers(ctx, &settings, handler, runtime) })
	return group.Wait()
}

func newHandler(
	ctx context.Context, settings *Config, usesSpareCores bool, runtime *service.Runtime,
) (*handler, error) {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return nil, err
	}
	ring, err := keys.OpenRing(ctx, settings.Key, runtime)
	if err != nil {
		return nil, err
	}
	rules := newRuleFollower(ring, domain.GetInitialRules(), runtime.Logger)
	options := witness.Options{Domain: domain, URLs: settings.getRollupURLs(), Logger: runtime.Logger}
	directory := string(settings.CacheDir)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		runtime.Logger.Warn("cache_dir is unusable, so every job downloads its data", "error", err)
	} else {
		rules.loadRules(directory, domain.GenesisHash)
		options.CacheDirectory = directory
		options.CacheEpochs = settings.CacheEpochs
	}
	var arbiter *client.Client
	if len(settings.ArbiterURLs) > 0 {
		clientOptions := client.Options{GenesisHash: domain.GenesisHash, Identity: ring.GetConfiguredKey()}
		arbiter, err = settings.NewClient(clientOptions)
		if err != nil {
			return nil, err
		}
		options.Arbiter = arbiter
	}
	system, err := newProofSystem(settings, options, runtime)
	if err != nil {
		return nil, err
	}
	if usesSpareCores {
		system = lowPrioritySystem{system}
	}
	created := &handler{
		settings: settings, domain: domain, rules: rules, system: system, arbiter: arbiter,
		scheduler: newScheduler(system, settings.Slots, runtime), instanceID: rand.Uint64() | 1, tasks: tasklog.New(),
	}
	created.scheduler.recordTask = created.recordTask
	return created, nil
}

func newProofSystem(settings *Config, options witness.Options, runtime *service.Runtime) (ProofSystem, error) {
	if settings.ProofSystem == Attestation {
		return newAttestation(settings, &options.Domain.Genesis, runtime.Logger)
	}
	source := witness.NewSource(options)
	runtime.Registry.MustRegister(
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "arbiter_executor_cached_segments", Help: "Segments that need no download."},
			func() float64 { return float64(source.CountCachedSegments()) }),
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "arbiter_executor_verified_segments", Help: "Cached segments that are correct."},
			func() float64 { return float64(source.CountVerifiedSegments()) }),
	)
	return &reexecution{genesis: &options.Domain.Genesis, source: source, cost: time.Duration(settings.ProofCost)}, nil
}

func serveProvers(ctx context.Context, settings *Config, handler *handler, runtime *service.Runtime) error {
	identity, err := settings.TLS.Load(pki.RoleExecutor)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.Listen)
	if err != nil {
		return err
	}
	server := transport.NewServer()
	server.SetCertificateCheck(func(certificate *x509.Certificate) error {
		return pki.CheckNotRevoked(certificate, handler.rules.revocations.GetSerials())
	})
	executorpb.RegisterExecutorServer(server.ForRole(pki.RoleProver), handler)
	runtime.HandlePrivate("GET "+tasklog.Path, handler.tasks.NewHandler(identity.Name, settings.Slots))
	runtime.SetReadiness(handler.checkReadiness)
	runtime.Logger.Info("executor is serving",
		"address", listener.Addr(), "slots", settings.Slots, "proof_cost", settings.ProofCost)
	return server.Serve(ctx, listener, identity.NewServerConfig(pki.RoleProver))
}
