package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	goruntime "runtime"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"arbiter/internal/executor/witness"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const workerFormatVersion = 1

// RunWorker offers a machine's slots to the executors until ctx ends. It then closes its connections, so that they
// order its tasks elsewhere at once.
func RunWorker(ctx context.Context, settings WorkerConfig, runtime *service.Runtime) error {
	return RunWrappedWorker(ctx, settings, runtime, func(s worker.ProofSystem) worker.ProofSystem { return s })
}

// RunWrappedWorker is RunWorker with the proof system that wrap returns for the stand-in.
func RunWrappedWorker(
	ctx context.Context, settings WorkerConfig, runtime *service.Runtime,
	wrap func(worker.ProofSystem) worker.ProofSystem,
) error {
	if len(settings.RollupURLs) == 0 {
		return errors.New("rollup_urls is empty: list rollup nodes that an untrusted machine may read")
	}
	settings.ID = cmp.Or(settings.ID, generateWorkerID())
	settings.Slots = cmp.Or(settings.Slots, goruntime.GOMAXPROCS(0))
	goruntime.GOMAXPROCS(max(goruntime.GOMAXPROCS(0), settings.Slots+spareThreadCount))
	identity, identityError := settings.TLS.Load(pki.RoleWorker)
	domain, err := config.LoadGenesis(settings.Genesis)
	if err := cmp.Or(identityError, err); err != nil {
		return err
	}
	lock, err := datadir.OpenRecomputable(string(settings.DataDir),
		datadir.Pin{Service: "worker", FormatVersion: workerFormatVersion, GenesisHash: domain.GenesisHash})
	if errors.Is(err, datadir.ErrLocked) {
		return fmt.Errorf("%w; give each worker on a machine its own --data-dir", err)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	layout := fleet.NewLayout(&domain.Genesis, settings.GetCostModel())
	p := &workerProcess{settings: &settings, domain: domain, runtime: runtime, records: tasklog.New()}
	p.revocations = newWorkerRevocations(&settings, domain, runtime)
	backend, closeBackend, err := p.openBackend(ctx, layout, identity)
	if err != nil {
		return err
	}
	defer closeBackend()
	p.worker = worker.New(worker.Options{
		Genesis: &domain.Genesis, SlotCount: settings.Slots, Records: p.records, Logger: runtime.Logger,
		System: wrap(&standIn{backend: backend, model: settings.GetCostModel(), blockCount: layout.BlockCount}),
		Data:   p.data.getDataSource(),
	})
	p.data.watchSlots(p.worker)
	addGauge(runtime, "arbiter_worker_slots", "Configured slots.", func() int { return settings.Slots })
	addGauge(runtime, "arbiter_worker_busy_slots", "Slots that run a task.", p.worker.CountBusySlots)
	return p.serveExecutors(ctx, identity)
}

// generateWorkerID stores nothing, because machines are often cloned with their data directories.
func generateWorkerID() string {
	const maxHostSize = 48
	host, _ := os.Hostname()
	if host = host[:min(len(host), maxHostSize)]; wire.CheckID(host) != nil {
		host = "worker"
	}
	return fmt.Sprintf("%s-%08x", host, rand.Uint32())
}

// openBackend also sets p.data.
func (p *workerProcess) openBackend(
	ctx context.Context, layout fleet.Layout, identity *pki.Identity,
) (_ backend, closeBackend func(), err error) {
	settings, domain, runtime := p.settings, p.domain, p.runtime
	// All workers have the same list, and prefer its first node.
	urls := slices.Clone(settings.RollupURLs)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	if settings.ProofSystem == Attestation {
		nodes := &Config{Endpoints: settings.Endpoints, RollupURLs: urls, ProofSystem: Attestation}
		reader, err := newTraceReader(nodes, &domain.Genesis, layout)
		if err != nil {
			return nil, nil, err
		}
		return newAttestation(reader, runtime.Logger), reader.nodes.Close, nil
	}
	tlsConfig, err := pki.LoadRollupClientConfig(settings.ArbiterCA)
	if err != nil {
		return nil, nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	p.data, err = openSegmentData(ctx, settings.getDataSettings(), witness.Options{
		Domain: domain, URLs: urls, TLS: tlsConfig, IsWorker: true, SlotCount: settings.Slots, Identity: identity,
		CacheDirectory: string(settings.DataDir), CacheEpochs: maxCacheEpochs, Logger: runtime.Logger,
		GetRevokedSerials: p.revocations.GetSerials,
	}, runtime)
	if err != nil {
		return nil, nil, err
	}
	return newReexecution(&domain.Genesis, layout, p.data.source), func() {}, nil
}

// workerProcess is the state of RunWorker.
type workerProcess struct {
	settings    *WorkerConfig
	domain      *protocol.Domain
	runtime     *service.Runtime
	worker      *worker.Worker
	records     *tasklog.Log
	data        *segmentData
	revocations *workerRevocations
}

func (p *workerProcess) serveExecutors(ctx context.Context, identity *pki.Identity) error {
	var executors []*grpc.ClientConn
	for _, address := range p.settings.Executors {
		tlsConfig := identity.NewClientConfig(pki.RoleExecutor, "")
		connection, err := transport.DialWithRevocations(address, tlsConfig, p.revocations.GetSerials)
		if err != nil {
			return fmt.Errorf("executors has %q: %w", address, err)
		}
		defer connection.Close()
		executors = append(executors, connection)
	}
	p.runtime.SetReadiness(func() error {
		if p.worker.CountPlanners() == 0 {
			return errors.New("no executor accepts the worker")
		}
		return nil
	})
	p.runtime.Logger.Info("worker is running", "id", p.settings.ID, "slots", p.settings.Slots)

	var group sync.WaitGroup
	defer group.Wait()
	for index, connection := range executors {
		group.Go(func() {
			p.worker.Connect(ctx, connection, wire.Identity{ID: p.settings.ID, GenesisHash: p.domain.GenesisHash},
				p.runtime.Logger.With("executor", p.settings.Executors[index]))
		})
		group.Go(func() { p.data.joinExecutor(ctx, connection) })
	}
	group.Go(func() { p.data.runSource(ctx) })
	group.Go(func() { p.revocations.run(ctx) })
	// The upload outlasts the tasks, so that it includes those that the exit cancels.
	uploadContext, stopUpload := context.WithCancel(context.WithoutCancel(ctx))
	defer stopUpload()
	uploader := recordUploader{id: p.settings.ID, slotCount: p.settings.Slots, records: p.records}
	group.Go(func() { uploader.run(uploadContext, executors) })
	<-ctx.Done()
	p.worker.Close()
	return nil
}
