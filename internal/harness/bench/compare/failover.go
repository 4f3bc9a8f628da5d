package compare

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/devnet"
)

const (
	failoverProbeInterval = 2 * time.Millisecond
	failoverTimeout       = 15 * time.Second
	// reservedWriteCount writes of a trial are left to the probes.
	reservedWriteCount = int(failoverTimeout / failoverProbeInterval)
)

// faultFunc makes one replica of a running system fail.
type faultFunc func(running system, replica *devnet.Process)

func killReplica(_ system, replica *devnet.Process) { replica.Signal(syscall.SIGKILL) }

func pauseReplica(_ system, replica *devnet.Process) { replica.Signal(syscall.SIGSTOP) }

// isolateReplica leaves the replica running and reachable by clients. It supports only arbiter.
func isolateReplica(running system, replica *devnet.Process) {
	running.(*arbiterSystem).cluster.IsolateReplica(replica)
}

// measureFailovers does nothing in a phase without a failover.
func (c *comparison) measureFailovers(
	ctx context.Context, phase string, subject systemUnderTest, f *Failovers,
) (err error) {
	switch phase {
	case "kill":
		f.FailoverTrialsMs, err = c.runFailoverTrials(ctx, subject, killReplica)
		f.FailoverMs = computeMedian(f.FailoverTrialsMs)
	case "pause":
		f.PausedFailoverTrialsMs, err = c.runFailoverTrials(ctx, subject, pauseReplica)
		f.PausedFailoverMs = computeMedian(f.PausedFailoverTrialsMs)
	}
	return err
}

// computeMedian returns 0 if values is empty.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// runTrials runs trial FailoverTrials times, each on a new cluster.
func (c *comparison) runTrials(
	ctx context.Context, subject systemUnderTest, size workloadSize,
	trial func(context.Context, system) (time.Duration, error),
) (trialsMs []float64, err error) {
	for range c.FailoverTrials {
		err := c.withSystem(ctx, subject, size, func(ctx context.Context, running system) error {
			elapsed, err := trial(ctx, running)
			trialsMs = append(trialsMs, measure.ToMilliseconds(elapsed))
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return trialsMs, nil
}

func (c *comparison) runFailoverTrials(
	ctx context.Context, subject systemUnderTest, injectFault faultFunc,
) (trialsMs []float64, err error) {
	c.Logger.Info("measuring failover", "system", subject.name)
	size := workloadSize{c.Writes/failoverWriteFraction + reservedWriteCount, smallSegmentCount}
	return c.runTrials(ctx, subject, size, func(ctx context.Context, running system) (time.Duration, error) {
		return c.runFailoverTrial(ctx, running, injectFault)
	})
}

// runFailoverTrial makes the leader fail halfway through a closed-loop write phase.
func (c *comparison) runFailoverTrial(
	ctx context.Context, running system, injectFault faultFunc,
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
	injectFault(running, running.getReplicas()[leader])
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
			return 0, fmt.Errorf("no write was acknowledged after the fault: %w", ctx.Err())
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
