package compare

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
)

// singleWriteCount sequential writes give the unloaded latency, and warm the cluster up.
const singleWriteCount = 300

var errExhausted = errors.New("the workload is exhausted")

// loadResult describes one closed-loop phase.
type loadResult struct {
	perSecond       int
	seconds         float64
	medianMs, p99Ms float64
	// cpuMicros is the CPU time of all replicas per request.
	cpuMicros int
}

// runClosedLoop has each client repeat request until it returns errExhausted. Any other error ends the phase.
func runClosedLoop(
	ctx context.Context, running system, clientCount int, request func(ctx context.Context, client int) error,
) (loadResult, error) {
	var latencies measure.Latencies
	group, ctx := errgroup.WithContext(ctx)
	initialUsage := cluster.CombineUsage(running.getReplicas())
	start := time.Now()
	for client := range clientCount {
		group.Go(func() error {
			for {
				sentAt := time.Now()
				if err := request(ctx, client); errors.Is(err, errExhausted) {
					return nil
				} else if err != nil {
					return err
				}
				latencies.RecordSince(sentAt)
			}
		})
	}
	err := group.Wait()
	elapsed := time.Since(start)
	count := float64(max(1, latencies.GetCount()))
	cpuTime := cluster.CombineUsage(running.getReplicas()).CPUTime - initialUsage.CPUTime
	return loadResult{
		perSecond: int(count / elapsed.Seconds()), cpuMicros: int(float64(cpuTime.Microseconds()) / count),
		medianMs: latencies.GetQuantileMs(0.5), p99Ms: latencies.GetQuantileMs(0.99),
		seconds: elapsed.Round(time.Millisecond).Seconds(),
	}, err
}

func (c *comparison) hasWriteDurationElapsed(start time.Time) bool {
	return c.WriteDuration > 0 && time.Since(start) > c.WriteDuration
}

func (c *comparison) measureWrites(ctx context.Context, running system) (loadResult, error) {
	start := time.Now()
	return runClosedLoop(ctx, running, c.Clients, func(ctx context.Context, client int) error {
		if c.hasWriteDurationElapsed(start) {
			return errExhausted
		}
		return sendNextWrite(ctx, running, client%c.Connections)
	})
}

func (c *comparison) measureSingleWrites(ctx context.Context, running system) (loadResult, error) {
	count := 0
	return runClosedLoop(ctx, running, 1, func(ctx context.Context, _ int) error {
		count++
		if count > singleWriteCount {
			return errExhausted
		}
		return sendNextWrite(ctx, running, count%c.Connections)
	})
}

func (c *comparison) measureReads(ctx context.Context, running system) (loadResult, error) {
	end := time.Now().Add(c.ReadDuration)
	return runClosedLoop(ctx, running, c.Clients, func(ctx context.Context, client int) error {
		if time.Now().After(end) {
			return errExhausted
		}
		return running.sendRead(ctx, client%c.Connections)
	})
}

func (c *comparison) measureSmallPayloads(ctx context.Context, subject systemUnderTest, figures *Figures) error {
	c.Logger.Info("measuring reads and writes", "system", subject.name)
	return c.withSystem(ctx, subject, workloadSize{
		c.Writes + singleWriteCount, smallSegmentCount,
	}, func(ctx context.Context, running system) error {
		single, singleErr := c.measureSingleWrites(ctx, running)
		reads, readErr := c.measureReads(ctx, running)
		writes, writeErr := c.measureWrites(ctx, running)
		figures.SingleWriteMs = single.medianMs
		figures.ReadsPerSecond = reads.perSecond
		figures.ReadP99Ms = reads.p99Ms
		figures.ReadCPUMicros = reads.cpuMicros
		figures.WritesPerSecond = writes.perSecond
		figures.WriteSeconds = writes.seconds
		figures.WriteP99Ms = writes.p99Ms
		figures.WriteCPUMicros = writes.cpuMicros
		return errors.Join(singleErr, readErr, writeErr)
	})
}

func (c *comparison) measureLargePayloads(ctx context.Context, subject systemUnderTest, figures *Figures) error {
	c.Logger.Info("measuring large writes", "system", subject.name)
	return c.withSystem(ctx, subject, workloadSize{
		c.Writes / largeWriteFraction, largeSegmentCount,
	}, func(ctx context.Context, running system) error {
		writes, err := c.measureWrites(ctx, running)
		figures.LargeWritesPerSecond = writes.perSecond
		figures.LargeWriteSeconds = writes.seconds
		figures.LargeWriteP99Ms = writes.p99Ms
		figures.LargeWriteCPUMicros = writes.cpuMicros
		figures.LargeWriteDiskPercent = 100 * replicaCount * writes.perSecond * largePayloadBytes /
			c.report.DiskSyncedBytesPerSecond
		return err
	})
}
