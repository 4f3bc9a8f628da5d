package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/slowmember"
)

const (
	healthyDuration = time.Second
	slowDuration    = 6 * time.Second
	// lowBytesPerSecond is 10 Mbit/s.
	lowBytesPerSecond = 1_250_000
	slowSyncLatency   = 300 * time.Millisecond
)

// SlowLeader describes the writes on the two healthy replicas during one fault of the leader.
type SlowLeader struct {
	HealthyWritesPerSecond int     `json:"healthyWritesPerSecond"`
	WritesPerSecond        int     `json:"writesPerSecond"`
	P99Ms                  float64 `json:"p99Ms"`
	MaxMs                  float64 `json:"maxMs"`
	FailedCount            int64   `json:"failedCount"`
	LeaderChanged          bool    `json:"leaderChanged"`
}

// injectFunc keeps one replica slow until ctx ends.
type injectFunc func(ctx context.Context, running system, replica int) error

func newInjectFunc(profile slowmember.Profile, newFault func(system, int) slowmember.Fault) injectFunc {
	return func(ctx context.Context, running system, replica int) error {
		newFault(running, replica).Inject(ctx, profile)
		return nil
	}
}

func addLatency(s system, replica int) slowmember.Fault {
	return slowmember.NewLatency(s.listLinks(replica))
}

var slowFaults = []struct {
	name   string
	inject injectFunc
}{
	{"latency", newInjectFunc(slowmember.Sudden, addLatency)},
	{"gradualLatency", newInjectFunc(slowmember.Gradual, addLatency)},
	{"intermittentLatency", newInjectFunc(slowmember.Intermittent, addLatency)},
	{"bandwidth", newInjectFunc(slowmember.Sudden, func(s system, replica int) slowmember.Fault {
		return slowmember.NewLowBandwidth(s.listLinks(replica), lowBytesPerSecond)
	})},
	{"loss", newInjectFunc(slowmember.Sudden, func(s system, replica int) slowmember.Fault {
		return slowmember.NewLoss(s.listLinks(replica))
	})},
	{"cpu", newInjectFunc(slowmember.Sudden, func(s system, replica int) slowmember.Fault {
		return slowmember.NewCPUStarvation(s.getReplicas()[replica].Signal)
	})},
	{"disk", delaySyncs},
}

// delaySyncs uses strace, which works on both systems' programs. It also slows the replica's other system calls.
func delaySyncs(ctx context.Context, running system, replica int) error {
	command := exec.CommandContext(ctx, "strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync",
		"-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", slowSyncLatency.Microseconds()),
		"-p", strconv.Itoa(running.getReplicas()[replica].GetPID()))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if output, err := command.CombinedOutput(); ctx.Err() == nil {
		return fmt.Errorf("strace ended early: %w: %s", err, output)
	}
	return nil
}

// measureSlowLeaders runs each fault on a new cluster.
func (c *comparison) measureSlowLeaders(ctx context.Context, subject systemUnderTest) (map[string]SlowLeader, error) {
	results := map[string]SlowLeader{}
	for _, fault := range slowFaults {
		c.Logger.Info("measuring a slow leader", "system", subject.name, "fault", fault.name)
		size := workloadSize{c.Writes, smallSegmentCount}
		err := c.withSystem(ctx, subject, size, func(ctx context.Context, running system) (err error) {
			results[fault.name], err = c.runSlowLeaderTrial(ctx, running, slowDuration, fault.inject)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("fault %s: %w", fault.name, err)
		}
	}
	return results, nil
}

// runSlowLeaderTrial ends the fault early if the writes are exhausted. The latencies are those of all writes that were
// in flight during the fault, including the failed ones.
func (c *comparison) runSlowLeaderTrial(
	ctx context.Context, running system, duration time.Duration, inject injectFunc,
) (result SlowLeader, err error) {
	leader, err := running.findLeader(ctx)
	if err != nil {
		return result, err
	}
	load, endLoad := context.WithTimeout(ctx, healthyDuration+duration)
	defer endLoad()
	faultStart := time.Now().Add(healthyDuration)
	var healthyCount, slowCount, failedCount atomic.Int64
	var latencies measure.Latencies
	var writers sync.WaitGroup
	for client := range c.Clients {
		survivor := (leader + 1 + client%(replicaCount-1)) % replicaCount
		connection := survivor + replicaCount*(client/(replicaCount-1)%(c.Connections/replicaCount))
		writers.Go(func() {
			defer endLoad()
			for load.Err() == nil && running.getWorkload().countRemaining() > c.Clients {
				sentAt := time.Now()
				err := sendNextWrite(ctx, running, connection)
				isDuringFault := time.Now().After(faultStart)
				if isDuringFault {
					latencies.RecordSince(sentAt)
				}
				switch {
				case err != nil:
					failedCount.Add(1)
					time.Sleep(failoverProbeInterval)
				case !isDuringFault:
					healthyCount.Add(1)
				case load.Err() == nil:
					slowCount.Add(1)
				}
			}
		})
	}
	time.Sleep(time.Until(faultStart))
	if load.Err() != nil {
		err = fmt.Errorf("%w before the fault; raise --writes", errExhausted)
	} else {
		err = inject(load, running, leader)
	}
	elapsed := time.Since(faultStart)
	endLoad()
	writers.Wait()
	successor, leaderErr := running.findLeader(ctx)
	return SlowLeader{
		HealthyWritesPerSecond: int(float64(healthyCount.Load()) / healthyDuration.Seconds()),
		WritesPerSecond:        int(float64(slowCount.Load()) / elapsed.Seconds()),
		P99Ms:                  latencies.GetQuantileMs(0.99), MaxMs: latencies.GetMaxMs(),
		FailedCount: failedCount.Load(), LeaderChanged: successor != leader,
	}, errors.Join(err, leaderErr)
}
