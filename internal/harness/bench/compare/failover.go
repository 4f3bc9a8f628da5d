package compare

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
)

const (
	failoverProbeInterval = 2 * time.Millisecond
	failoverTimeout       = 15 * time.Second
	// reservedWriteCount writes of a trial are left to the probes.
	reservedWriteCount = int(failoverTimeout / failoverProbeInterval)
)

// measureFailovers does nothing in a phase without a failover.
func (c *comparison) measureFailovers(
	ctx context.Context, phase string, subject systemUnderTest, f *Failovers,
) (err error) {
	switch {
	case c.FailoverTrials == 0:
	case phase == "kill":
		f.FailoverMs, f.FailoverTrialsMs, err = c.runFailoverTrials(ctx, subject, syscall.SIGKILL)
	case phase == "pause":
		f.PausedFailoverMs, f.PausedFailoverTrialsMs, err = c.runFailoverTrials(ctx, subject, syscall.SIGSTOP)
	}
	return err
}

func (c *comparison) runFailoverTrials(
	ctx context.Context, subject systemUnderTest, signal syscall.Signal,
) (medianMs float64, trialsMs []float64, err error) {
	c.Logger.Info("measuring failover", "system", subject.name, "signal", signal)
	size := workloadSize{c.Writes/failoverWriteFraction + reservedWriteCount, smallSegmentCount}
	for range c.FailoverTrials {
		err := c.withSystem(ctx, subject, size, func(ctx context.Context, running system) error {
			elapsed, err := c.runFailoverTrial(ctx, running, signal)
			trialsMs = append(trialsMs, measure.ToMilliseconds(elapsed))
			return err
		})
		if err != nil {
			return 0, nil, err
		}
	}
	return slices.Sorted(slices.Values(trialsMs))[len(trialsMs)/2], trialsMs, nil
}

// runFailoverTrial signals the leader halfway through a closed-loop write phase.
func (c *comparison) runFailoverTrial(
	ctx context.Context, running system, signal syscall.Signal,
) (time.Duration, error) {
	workload := running.getWorkload()
	writers := cluster.NewBackground(ctx)
	defer writers.Stop()
	for client := range c.Clients {
		writers.Go(func(ctx context.Context) {
			for ctx.Err() == nil && workload.countRemaining() > reservedWriteCount {
				if sendNextWrite(ctx, running, client%c.Connections) != nil {
					time.Sleep(failoverProbeInterval) // Writes may fail during the failover.
				}
			}
		})
	}
	if err := cluster.WaitUntil(ctx, func() (bool, error) {
		return workload.countRemaining() <= (len(workload.writes)+reservedWriteCount)/2, nil
	}); err != nil {
		return 0, err
	}
	leader, err := running.findLeader(ctx)
	if err != nil {
		return 0, err
	}
	defer running.getReplicas()[leader].Kill()
	running.getReplicas()[leader].Signal(signal)
	return waitForNextWrite(ctx, running, leader, time.Now())
}

// waitForNextWrite sends new writes to the surviving replicas, open-loop, until one is acknowledged. No client's
// timeout or reconnection is therefore part of the result, and no write that was already committed ends it early.
func waitForNextWrite(ctx context.Context, running system, failedReplica int, start time.Time) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	probes := cluster.NewBackground(ctx)
	acknowledgements := make(chan time.Duration, reservedWriteCount)
	defer probes.Stop()
	for count := 0; ; count++ {
		select {
		case elapsed := <-acknowledgements:
			return elapsed, nil
		case <-ctx.Done():
			return 0, fmt.Errorf("no write was acknowledged after the leader failed: %w", ctx.Err())
		case <-time.After(failoverProbeInterval):
		}
		survivor := (failedReplica + 1 + count%(replicaCount-1)) % replicaCount
		probes.Go(func(ctx context.Context) {
			if sendNextWrite(ctx, running, survivor) == nil {
				acknowledgements <- time.Since(start)
			}
		})
	}
}
