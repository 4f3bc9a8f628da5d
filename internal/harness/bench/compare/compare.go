// Package compare measures arbiter and etcd with the same workload, one after the other, on the same machine.
package compare

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/config"
)

const (
	replicaCount      = 3
	smallSegmentCount = 60
	largeSegmentCount = 3600
	// A phase with large payloads, or a failover trial, has a fraction of Options.Writes.
	largeWriteFraction    = 25
	failoverWriteFraction = 4
	phaseTimeout          = 5 * time.Minute
)

// Options configures a comparison. docs/benchmarks.md explains each field under the name of its flag.
type Options struct {
	ArbiterBinary, EtcdBinary string
	Directory                 string
	Logger                    *slog.Logger
	Seed                      uint64
	// Clients is the number of concurrent requests, spread over Connections.
	Clients, Connections int
	Writes               int
	ReadDuration         time.Duration
	FailoverTrials       int
}

// Report is the result of a comparison. docs/benchmarks.md defines each field.
type Report struct {
	Violations               []string  `json:"violations"`
	Arbiter                  Figures   `json:"arbiter"`
	Etcd                     Figures   `json:"etcd"`
	EtcdWithArbiterTimeouts  Failovers `json:"etcdWithArbiterTimeouts"`
	DiskSyncedBytesPerSecond int       `json:"diskSyncedBytesPerSecond"`
}

// Figures are the results of one system.
type Figures struct {
	WritesPerSecond       int     `json:"writesPerSecond"`
	WriteP99Ms            float64 `json:"writeP99Ms"`
	WriteCPUMicros        int     `json:"writeCpuMicros"`
	SingleWriteMs         float64 `json:"singleWriteMs"`
	LargeWritesPerSecond  int     `json:"largeWritesPerSecond"`
	LargeWriteP99Ms       float64 `json:"largeWriteP99Ms"`
	LargeWriteCPUMicros   int     `json:"largeWriteCpuMicros"`
	LargeWriteDiskPercent int     `json:"largeWriteDiskPercent"`
	ReadsPerSecond        int     `json:"readsPerSecond"`
	ReadP99Ms             float64 `json:"readP99Ms"`
	ReadCPUMicros         int     `json:"readCpuMicros"`
	Failovers
}

// Failovers are the medians of the trials, and each trial's figure.
type Failovers struct {
	FailoverMs             float64   `json:"failoverMs"`
	FailoverTrialsMs       []float64 `json:"failoverTrialsMs,omitzero"`
	PausedFailoverMs       float64   `json:"pausedFailoverMs"`
	PausedFailoverTrialsMs []float64 `json:"pausedFailoverTrialsMs,omitzero"`
}

type comparison struct {
	Options
	report       Report
	violations   measure.Violations
	clusterCount int
}

// Run measures both systems. Every phase has a new cluster, and only one cluster runs at a time.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	if err := errors.Join(
		config.CheckRange("--clients", options.Clients, 1, 100_000),
		config.CheckRange("--connections", options.Connections, replicaCount, 10_000),
		config.CheckRange("--writes", options.Writes, 1000, 1_000_000),
		config.CheckRange("--read-duration", options.ReadDuration, time.Millisecond, time.Minute),
		config.CheckRange("--failover-trials", options.FailoverTrials, 0, 1000),
	); err != nil {
		return nil, err
	}
	c := &comparison{Options: options}
	report := &c.report
	largeBytes := replicaCount * c.Writes / largeWriteFraction * largePayloadBytes
	if report.DiskSyncedBytesPerSecond, err = measureDiskBandwidth(c.Directory, largeBytes); err != nil {
		return nil, fmt.Errorf("measure the disk: %w", err)
	}
	arbiter := contender{"arbiter", c.startArbiter}
	etcd := contender{"etcd", c.newEtcdStarter(0)}
	tunedEtcd := contender{"etcd with arbiter's timeouts", c.newEtcdStarter(replica.DefaultElectionTimeout)}
	for _, phase := range []func() error{
		func() error { return c.measureSmallPayloads(ctx, etcd, &report.Etcd) },
		func() error { return c.measureSmallPayloads(ctx, arbiter, &report.Arbiter) },
		func() error { return c.measureLargePayloads(ctx, etcd, &report.Etcd) },
		func() error { return c.measureLargePayloads(ctx, arbiter, &report.Arbiter) },
		func() error { return c.measureFailovers(ctx, etcd, &report.Etcd.Failovers) },
		func() error { return c.measureFailovers(ctx, arbiter, &report.Arbiter.Failovers) },
		func() error { return c.measureFailovers(ctx, tunedEtcd, &report.EtcdWithArbiterTimeouts) },
	} {
		if err := phase(); err != nil {
			return nil, err
		}
	}
	report.Violations = c.violations.ListMessages()
	return report, nil
}

// withSystem runs one phase on a new cluster, and then verifies every write that it acknowledged.
func (c *comparison) withSystem(ctx context.Context, contender contender, size workloadSize, phase func(context.Context, system) error) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	c.clusterCount++
	running, err := contender.start(ctx, filepath.Join(c.Directory, strconv.Itoa(c.clusterCount)), size)
	if err == nil {
		defer running.destroy()
		err = phase(ctx, running)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", contender.name, err)
	}
	if err := verifyWrites(ctx, running); err != nil {
		c.violations.Addf("%s: %v", contender.name, err)
	}
	return nil
}
