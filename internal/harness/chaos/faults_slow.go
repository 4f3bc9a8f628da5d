package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"arbiter/internal/harness/slowmember"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/devnet"
)

const (
	// minBytesPerSecond is less than a link between two members carries during a run.
	minBytesPerSecond  = 16 << 10
	maxSlowSyncLatency = time.Second
	maxApplyDelay      = 100 * time.Millisecond
)

// slowMembers is a minority of the replicas or of the rollup nodes.
type slowMembers struct {
	processes []*devnet.Process
	// links holds the proxies from and to them. hosts is empty for rollup nodes.
	links []*tcpproxy.Proxy
	hosts []*host
}

type newSlowFault func(*injector, slowMembers) slowmember.Fault

func addLatency(_ *injector, m slowMembers) slowmember.Fault  { return slowmember.NewLatency(m.links) }
func losePackets(_ *injector, m slowMembers) slowmember.Fault { return slowmember.NewLoss(m.links) }

func limitBandwidth(_ *injector, m slowMembers) slowmember.Fault {
	return slowmember.NewLowBandwidth(m.links, minBytesPerSecond)
}

func starveCPU(_ *injector, m slowMembers) slowmember.Fault {
	return slowmember.NewCPUStarvation(func(signal syscall.Signal) { signalAll(m.processes, signal) })
}

func delaySyncs(i *injector, m slowMembers) slowmember.Fault {
	return func(severity float64) {
		disk := healthyDisk
		disk.SyncLatency += slowmember.Scale(maxSlowSyncLatency, severity)
		i.setDisks(m.hosts, disk)
	}
}

func delayApplier(i *injector, m slowMembers) slowmember.Fault {
	return func(severity float64) {
		for _, target := range m.hosts {
			i.abortOnError(target.updateConditions(func(conditions *hostConditions) {
				conditions.ApplyDelay = slowmember.Scale(maxApplyDelay, severity)
			}))
		}
	}
}

// holdSlowFault injects the fault suddenly, gradually or intermittently. It calls waitForMajority, and keeps the fault
// for 1 to 2 s more.
func (i *injector) holdSlowFault(injected slowmember.Fault, waitForMajority func()) {
	profiles := []slowmember.Profile{slowmember.Sudden, slowmember.Gradual, slowmember.Intermittent}
	index := i.random.IntN(len(profiles))
	ctx, cancel := context.WithCancel(i.ctx)
	var injection sync.WaitGroup
	injection.Go(func() { injected.Inject(ctx, profiles[index]) })
	start := i.recorder.Now()
	waitForMajority()
	i.logger.Info("a healthy member leads", "at", i.recorder.Now(), "after", i.recorder.Now()-start,
		"profile", []string{"sudden", "gradual", "intermittent"}[index])
	i.sleepBetween(time.Second, 2*time.Second)
	cancel()
	injection.Wait()
}

// newSlowReplicaFault returns a fault of a minority, during which another replica must lead.
func newSlowReplicaFault(kind string, newFault newSlowFault) fault {
	return fault{kind: kind, isOptional: true, inject: func(i *injector) {
		targets, others := i.chooseMinority()
		members := slowMembers{hosts: targets}
		for _, target := range targets {
			members.processes = append(members.processes, target.Process)
			for _, other := range others {
				members.links = append(members.links, target.links[other.Name], other.links[target.Name])
			}
		}
		i.holdSlowFault(newFault(i, members), func() {
			i.waitUntil(func(ctx context.Context) error {
				if findLeaderAmong(ctx, others) == nil {
					return fmt.Errorf("none of %v leads during the fault %s", listNames(others), kind)
				}
				return nil
			})
			i.waitForProgress()
		})
		// A slow replica can stay ready. It is intact again once it has caught up.
		i.sleepBetween(maxSlowSyncLatency, maxSlowSyncLatency)
		for _, target := range targets {
			waitForResult(i, target.client.GetSummary)
		}
		i.waitForRecovery()
	}}
}

// newSlowSequencerFault returns a fault of the sequencer, during which another rollup node must take its role.
func newSlowSequencerFault(kind string, newFault newSlowFault) fault {
	return fault{kind: kind, isOptional: true, inject: func(i *injector) {
		target := i.findSequencer()
		others := slices.DeleteFunc(slices.Clone(i.rollups), func(node *rollupNode) bool { return node == target })
		members := slowMembers{processes: []*devnet.Process{target.Process}}
		for _, other := range others {
			members.links = append(members.links, target.links[other.Name], other.links[target.Name])
		}
		i.holdSlowFault(newFault(i, members), func() {
			i.waitUntil(func(ctx context.Context) error {
				if i.checkSequencer(ctx, others[0]) == nil {
					return nil
				}
				return i.checkSequencer(ctx, others[1])
			})
		})
		i.waitForRollups()
	}}
}
