package executor

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	goruntime "runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/executor/executorpb"
	"arbiter/internal/executor/queuepb"
	"arbiter/internal/executor/witness"
	"arbiter/internal/executor/workerpb"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
	"arbiter/internal/timeline/timelinepb"
)

// spareThreadCount is the part of GOMAXPROCS that tasks never occupy, so that no call waits for a preemption.
const spareThreadCount = 2

// Run runs an executor until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	usesSpareCores := settings.Slots == 0
	settings.Slots = settings.countSlots()
	identity, err := settings.TLS.Load(pki.RoleExecutor)
	if err != nil {
		return err
	}
	h, closeHandler, err := newHandler(ctx, &settings, identity, runtime)
	if err != nil {
		return err
	}
	defer closeHandler()
	goruntime.GOMAXPROCS(max(goruntime.GOMAXPROCS(0), settings.Slots+spareThreadCount))
	local := newLocalWorker(h, identity.Name, usesSpareCores, runtime)
	defer local.Close()
	h.data.watchSlots(local)

	group, ctx := errgroup.WithContext(ctx)
	start := func(run func()) {
		group.Go(func() error {
			run()
			return nil
		})
	}
	if h.arbiter == nil {
		runtime.Logger.Warn("arbiter_urls is empty, so key changes and revoked certificates are not followed")
	} else {
		start(func() { h.rules.run(ctx, h.arbiter, settings.ArbiterURLs) })
	}
	start(func() {
		if usesSpareCores {
			worker.LowerThreadPriority()
		}
		h.backend.run(ctx)
	})
	start(func() { h.data.runCoordinator(ctx) })
	start(func() { h.queue.run(ctx) })
	start(func() { h.queue.serveLocalWorker(ctx, local) })
	for _, address := range settings.Peers {
		group.Go(func() error {
			tlsConfig := identity.NewClientConfig(pki.RoleExecutor, "")
			peer, err := transport.DialWithRevocations(address, tlsConfig, h.rules.revocations.GetSerials)
			if err != nil {
				return fmt.Errorf("peers has %q: %w", address, err)
			}
			joinContext, leave := context.WithCancel(ctx)
			defer leave() // The peer may be this executor itself.
			start(func() { h.data.joinExecutor(joinContext, peer) })
			h.workForPeer(ctx, local, peer, runtime.Logger.With("peer", address))
			return peer.Close()
		})
	}
	if settings.WorkerListen != "" {
		group.Go(func() error { return serveWorkers(ctx, h, identity, runtime) })
	}
	if settings.PublicListen != "" {
		group.Go(func() error { return serveGuests(ctx, &settings, h) })
	}
	group.Go(func() error { return serveDeployment(ctx, h, identity, runtime) })
	return group.Wait()
}

func newHandler(
	ctx context.Context, settings *Config, identity *pki.Identity, runtime *service.Runtime,
) (_ *handler, closeHandler func(), _ error) {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return nil, nil, err
	}
	ring, err := keys.OpenRing(ctx, settings.Key, runtime)
	if err != nil {
		return nil, nil, err
	}
	layout := fleet.NewLayout(&domain.Genesis, settings.getCostModel())
	reader, err := newTraceReader(settings, &domain.Genesis, layout)
	if err != nil {
		return nil, nil, err
	}
	h := &handler{
		settings: settings, domain: domain, rules: newRuleFollower(ring, domain.GetInitialRules(), runtime.Logger),
		queue:      newQueue(layout, settings.getCostModel(), reader, runtime),
		instanceID: rand.Uint64() | 1, startTime: time.Now(), records: tasklog.New(), inbox: new(tasklog.Inbox),
	}
	options := witness.Options{
		Domain: domain, URLs: settings.getRollupURLs(), SlotCount: settings.Slots, Identity: identity,
		Logger: runtime.Logger,
	}
	if options.TLS, err = pki.LoadRollupClientConfig(settings.ArbiterCA); err != nil {
		return nil, nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	directory := string(settings.CacheDir)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		runtime.Logger.Warn("cache_dir is unusable, so every job downloads its data", "error", err)
	} else {
		h.rules.loadRules(runtime.FS, directory, domain.GenesisHash)
		options.CacheDirectory = directory
		options.CacheEpochs = settings.CacheEpochs
	}
	if len(settings.ArbiterURLs) > 0 {
		clientOptions := client.Options{GenesisHash: domain.GenesisHash, Identity: ring.GetConfiguredKey()}
		h.arbiter, err = settings.NewClient(clientOptions)
		if err != nil {
			return nil, nil, err
		}
		options.Arbiter = h.arbiter
	}
	options.GetRevokedSerials = h.rules.revocations.GetSerials
	if settings.ProofSystem == Attestation {
		h.backend = newAttestation(reader, runtime.Logger)
	} else {
		if h.data, err = openSegmentData(ctx, settings.getDataSettings(), options, runtime); err != nil {
			return nil, nil, err
		}
		h.backend = newReexecution(&domain.Genesis, layout, h.data.source)
	}
	return h, func() {
		reader.nodes.Close()
		if h.arbiter != nil {
			h.arbiter.Close()
		}
	}, nil
}

func addGauge(runtime *service.Runtime, name, help string, getValue func() int) {
	promauto.With(runtime.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
		func() float64 { return float64(getValue()) })
}

func newLocalWorker(h *handler, name string, hasLowPriority bool, runtime *service.Runtime) *worker.Worker {
	records, slotCount := h.records, h.settings.Slots
	local := worker.New(worker.Options{
		Genesis: &h.domain.Genesis, SlotCount: slotCount, HasLowPriority: hasLowPriority,
		System: &standIn{backend: h.backend, model: h.settings.getCostModel(), blockCount: h.queue.layout.BlockCount},
		Data:   h.data.getDataSource(), Records: records, Logger: runtime.Logger,
	})
	runtime.HandlePrivate("GET "+tasklog.Path, records.NewHandler(name, slotCount))
	addGauge(runtime, "arbiter_executor_slots", "Configured slots.", func() int { return slotCount })
	addGauge(runtime, "arbiter_executor_busy_slots", "Slots that run a task.", local.CountBusySlots)
	addGauge(runtime, "arbiter_executor_fleet_slots", "Slots among which the executor can split a proof, with its own.",
		h.queue.countSlots)
	addGauge(runtime, "arbiter_executor_pending_cpu_seconds", "CPU time that the executor's jobs still need.",
		func() int { return int(h.queue.getPendingWork().Seconds()) })
	return local
}

// serveDeployment serves the deployment's provers, its other executors, its replicas and its operators.
func serveDeployment(ctx context.Context, h *handler, identity *pki.Identity, runtime *service.Runtime) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", h.settings.Listen)
	if err != nil {
		return err
	}
	server := transport.NewServer()
	server.LimitRole(pki.RoleReplica) // A non-voting replica is exposed to the public.
	server.SetCertificateCheck(func(certificate *x509.Certificate) error {
		return pki.CheckNotRevoked(certificate, h.rules.revocations.GetSerials())
	})
	executorpb.RegisterExecutorServer(server.ForRole(pki.RoleProver), h)
	queuepb.RegisterQueueServer(server.ForRole(pki.RoleProver), queueService{handler: h})
	fleetpb.RegisterFleetServer(server.ForRole(pki.RoleExecutor), fleetService{handler: h})
	workerpb.RegisterInventoryServer(server.ForRole(pki.RoleOperator), inventoryService{queue: h.queue})
	timelinepb.RegisterReportsServer(server.ForRole(pki.RoleReplica), &reportService{handler: h, name: identity.Name})
	h.data.registerCoordinator(server.ForRole(pki.RoleExecutor))
	runtime.SetReadiness(h.checkReadiness)
	runtime.Logger.Info("executor is serving",
		"address", listener.Addr(), "slots", h.settings.Slots, "proof_cost", h.settings.ProofCost)
	return server.Serve(ctx, listener,
		identity.NewServerConfig(pki.RoleProver, pki.RoleExecutor, pki.RoleOperator, pki.RoleReplica))
}
