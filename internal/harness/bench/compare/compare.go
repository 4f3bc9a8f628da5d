// Package compare measures arbiter and etcd with the same workload, one after the other, on the same machine.
package compare

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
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
	phaseTimeout          = 10 * time.Minute
)

// AllPhases names the measurements: 2 KB writes and reads, 115 KB writes, three kinds of failover, a majority that
// must install a snapshot, and a slow leader. partition and snapshot measure only arbiter.
var AllPhases = []string{"small", "large", "kill", "pause", "partition", "snapshot", "slow"}

// DefaultPhases run unless others are selected.
var DefaultPhases = AllPhases[:4]

// Options configures a comparison. `arbiter-bench compare --help` explains each field under the name of its flag.
type Options struct {
	ArbiterBinary string
	// EtcdBinary is empty if only arbiter is measured.
	EtcdBinary string
	// Phases is a subset of AllPhases.
	Phases    []string
	Directory string
	Logger    *slog.Logger
	Seed      uint64
	// Clients is the number of concurrent requests, spread over Connections.
	Clients, Connections int
	Writes               int
	// WriteDuration, if positive, ends a write phase before its writes are exhausted.
	WriteDuration  time.Duration
	ReadDuration   time.Duration
	FailoverTrials int
}

// Report is the result of a comparison. The package comment defines each field.
type Report struct {
	Violations               []string  `json:"violations"`
	Arbiter                  Figures   `json:"arbiter"`
	Etcd                     Figures   `json:"etcd"`
	EtcdWithArbiterTimeouts  Failovers `json:"etcdWithArbiterTimeouts"`
	DiskSyncedBytesPerSecond int       `json:"diskSyncedBytesPerSecond"`
	PartitionTrialsMs        []float64 `json:"partitionTrialsMs,omitzero"`
	SnapshotTrialsMs         []float64 `json:"snapshotTrialsMs,omitzero"`
}

// Figures are the results of one system.
type Figures struct {
	WritesPerSecond       int     `json:"writesPerSecond"`
	WriteSeconds          float64 `json:"writeSeconds"`
	WriteP99Ms            float64 `json:"writeP99Ms"`
	WriteCPUMicros        int     `json:"writeCpuMicros"`
	SingleWriteMs         float64 `json:"singleWriteMs"`
	LargeWritesPerSecond  int     `json:"largeWritesPerSecond"`
	LargeWriteSeconds     float64 `json:"largeWriteSeconds"`
	LargeWriteP99Ms       float64 `json:"largeWriteP99Ms"`
	LargeWriteCPUMicros   int     `json:"largeWriteCpuMicros"`
	LargeWriteDiskPercent int     `json:"largeWriteDiskPercent"`
	ReadsPerSecond        int     `json:"readsPerSecond"`
	ReadP99Ms             float64 `json:"readP99Ms"`
	ReadCPUMicros         int     `json:"readCpuMicros"`
	Failovers
	// SlowLeaders maps the name of each fault to its result.
	SlowLeaders map[string]SlowLeader `json:"slowLeaders,omitzero"`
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
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := errors.Join(
		config.CheckRange("--clients", options.Clients, 1, 100_000),
		config.CheckRange("--connections", options.Connections, replicaCount, 10_000),
		config.CheckRange("--writes", options.Writes, 1000, 10_000_000),
		config.CheckRange("--write-duration", options.WriteDuration, 0, time.Minute),
		config.CheckRange("--read-duration", options.ReadDuration, time.Millisecond, time.Minute),
		config.CheckRange("--failover-trials", options.FailoverTrials, 0, 1000),
	); err != nil {
		return nil, err
	}
	for _, phase := range options.Phases {
		if !slices.Contains(AllPhases, phase) {
			return nil, fmt.Errorf("--phases has %q, expected some of %q", phase, AllPhases)
		}
	}
	c := &comparison{Options: options}
	report := &c.report
	for _, phase := range c.Phases {
		if err := c.runPhase(ctx, phase); err != nil {
			return nil, err
		}
	}
	report.Violations = c.violations.ListMessages()
	return report, nil
}

func (c *comparison) runPhase(ctx context.Context, phase string) (err error) {
	report := &c.report
	hasPeerProxies := phase == "partition" || phase == "slow"
	arbiter := systemUnderTest{"arbiter", c.newArbiterStarter(hasPeerProxies)}
	switch phase {
	case "partition":
		report.PartitionTrialsMs, err = c.runFailoverTrials(ctx, arbiter, isolateReplica)
		return err
	case "snapshot":
		size := workloadSize{c.Writes + reservedWriteCount, smallSegmentCount}
		report.SnapshotTrialsMs, err = c.runTrials(ctx, arbiter, size, c.runSnapshotTrial)
		return err
	case "large":
		largeBytes := replicaCount * c.Writes / largeWriteFraction * largePayloadBytes
		report.DiskSyncedBytesPerSecond, err = c.measureDiskBandwidth(largeBytes)
		if err != nil {
			return fmt.Errorf("measure the disk: %w", err)
		}
	}
	hasEtcd := c.EtcdBinary != ""
	if hasEtcd {
		etcd := systemUnderTest{"etcd", c.newEtcdStarter(0, hasPeerProxies)}
		if err := c.measurePhase(ctx, phase, etcd, &report.Etcd); err != nil {
			return err
		}
	}
	err = c.measurePhase(ctx, phase, arbiter, &report.Arbiter)
	if err != nil || !hasEtcd {
		return err
	}
	tunedEtcd := systemUnderTest{
		"etcd with arbiter's timeouts", c.newEtcdStarter(replica.DefaultElectionTimeout, false),
	}
	return c.measureFailovers(ctx, phase, tunedEtcd, &report.EtcdWithArbiterTimeouts)
}

func (c *comparison) measurePhase(
	ctx context.Context, phase string, subject systemUnderTest, figures *Figures,
) (err error) {
	switch phase {
	case "slow":
		figures.SlowLeaders, err = c.measureSlowLeaders(ctx, subject)
		return err
	case "small":
		return c.measureSmallPayloads(ctx, subject, figures)
	case "large":
		return c.measureLargePayloads(ctx, subject, figures)
	}
	return c.measureFailovers(ctx, phase, subject, &figures.Failovers)
}

// withSystem runs one phase on a new cluster, and then verifies every write that it acknowledged.
func (c *comparison) withSystem(
	ctx context.Context, subject systemUnderTest, size workloadSize, phase func(context.Context, system) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	c.clusterCount++
	running, err := subject.start(ctx, filepath.Join(c.Directory, strconv.Itoa(c.clusterCount)), size)
	if err == nil {
		defer running.destroy()
		err = phase(ctx, running)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", subject.name, err)
	}
	if err := verifyWrites(ctx, running); err != nil {
		c.violations.Addf("%s: %v", subject.name, err)
	}
	return nil
}
