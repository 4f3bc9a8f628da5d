package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc"

	"arbiter/internal/executor/witness"
	"arbiter/internal/fleet/coordinator"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// epochCacheSizeMB holds a full-size epoch with its derived ledgers.
	epochCacheSizeMB = 3000
	// workerCacheSizeMB holds about 20 full-size stripes.
	workerCacheSizeMB = 8000
	maxCacheSizeMB    = 1 << 30
)

// dataSettings is the part of an executor's or a worker's configuration that concerns the data of segments.
type dataSettings struct {
	cacheSizeMB int
	listen      string
	storeURL    string
}

func (c *Config) getDataSettings() dataSettings {
	return dataSettings{cacheSizeMB: cmp.Or(c.CacheSizeMB, c.CacheEpochs*epochCacheSizeMB), listen: c.DataListen}
}

func (c *WorkerConfig) getDataSettings() dataSettings {
	return dataSettings{cacheSizeMB: c.CacheSizeMB, listen: c.DataListen, storeURL: c.ObjectStoreURL}
}

func (d dataSettings) validate() error {
	err := config.CheckRange("cache_size_mb", d.cacheSizeMB, 0, maxCacheSizeMB)
	if d.listen != "" {
		err = errors.Join(err, config.CheckAddress("data_listen", d.listen))
	}
	if d.storeURL != "" && !strings.HasPrefix(d.storeURL, "s3://") {
		err = errors.Join(err, errors.New("object_store_url does not start with s3://"))
	}
	return err
}

// segmentData is a process's part of the data plane. A nil one has no data to place, which is so for attestation.
type segmentData struct {
	source *witness.Source
	domain *protocol.Domain
	// coordinator is nil in a worker.
	coordinator *coordinator.Coordinator
}

// openSegmentData completes options from settings. The source's Run releases what it opens.
func openSegmentData(
	ctx context.Context, settings dataSettings, options witness.Options, runtime *service.Runtime,
) (_ *segmentData, err error) {
	options.CacheSize = int64(settings.cacheSizeMB) * 1e6
	if settings.cacheSizeMB == 0 {
		options.CacheEpochs = 0
	}
	if settings.storeURL != "" {
		if options.Store, err = witness.OpenStore(ctx, settings.storeURL); err != nil {
			return nil, fmt.Errorf("object_store_url: %w", err)
		}
	}
	if settings.listen != "" {
		if options.PeerListener, err = new(net.ListenConfig).Listen(ctx, "tcp", settings.listen); err != nil {
			return nil, fmt.Errorf("data_listen: %w", err)
		}
	}
	d := &segmentData{source: witness.NewSource(options), domain: options.Domain}
	d.source.RegisterMetrics(runtime.Registry)
	const cachedHelp = "Segments that need no download."
	if options.IsWorker {
		addGauge(runtime, "arbiter_worker_cached_segments", cachedHelp, d.source.CountCachedSegments)
		return d, nil
	}
	d.coordinator = coordinator.New(options.Domain, len(options.URLs))
	addGauge(runtime, "arbiter_executor_cached_segments", cachedHelp, d.source.CountCachedSegments)
	addGauge(runtime, "arbiter_placement_members", "Caches of workers and executors that have joined, with its own.",
		func() int { return d.coordinator.GetStatus().MemberCount })
	addGauge(runtime, "arbiter_placement_available_segments", "Complete segments of unresolved epochs.",
		func() int { return d.coordinator.GetStatus().AvailableSegmentCount })
	addGauge(runtime, "arbiter_placement_missing_objects", "Segments and ledgers that the caches have yet to obtain.",
		func() int { return d.coordinator.GetStatus().MissingObjectCount })
	addGauge(runtime, "arbiter_placement_unheld_segments", "Segments of the next epoch to resolve that no worker has.",
		func() int { return d.coordinator.GetStatus().UnheldSegmentCount })
	return d, nil
}

func (d *segmentData) getDataSource() worker.DataSource {
	if d == nil {
		return nil
	}
	return d.source
}

func (d *segmentData) watchSlots(local *worker.Worker) {
	if d != nil {
		d.source.SetBusySlotCounter(local.CountBusySlots)
	}
}

// runSource fills a worker's cache until ctx ends.
func (d *segmentData) runSource(ctx context.Context) {
	if d != nil {
		d.source.Run(ctx)
	}
}

// runCoordinator places the data of an executor and of those that join it, until ctx ends.
func (d *segmentData) runCoordinator(ctx context.Context) {
	if d != nil {
		go d.source.Follow(ctx, d.coordinator.OpenLink(ctx, ""), true)
		d.coordinator.Run(ctx, d.source.GetWindow)
	}
}

func (d *segmentData) registerCoordinator(server grpc.ServiceRegistrar) {
	if d != nil {
		d.coordinator.Register(server, maxWorkerCount)
	}
}

// joinExecutor offers the cache to another process's coordinator until ctx ends.
func (d *segmentData) joinExecutor(ctx context.Context, executor grpc.ClientConnInterface) {
	if d != nil {
		coordinator.Connect(ctx, executor, d.domain, func(ctx context.Context, link coordinator.Link) {
			d.source.Follow(ctx, link, false)
		})
	}
}
