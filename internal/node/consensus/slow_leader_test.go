package consensus

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
)

const (
	// faultInterval is the time between two changes of a varying fault.
	faultInterval = 50 * time.Millisecond
	writeInterval = 50 * time.Millisecond
	// maxWriteLatency is the limit for a healthy majority during a fault of the leader.
	maxWriteLatency = 2 * time.Second
	// normalWriteLatency is the limit without a fault.
	normalWriteLatency = 10 * time.Millisecond
)

type link struct{ source, target *testNode }

// linkedCluster has a proxy for the connections from each node to each other one.
type linkedCluster struct {
	*testCluster
	proxies map[link]*tcpproxy.Proxy
}

func startLinkedCluster(t *testing.T, size int) linkedCluster {
	c := linkedCluster{newStoppedCluster(t, size), map[link]*tcpproxy.Proxy{}}
	for _, source := range c.nodes {
		source.settings.Peers = map[string]string{}
		for _, target := range c.nodes {
			proxy := target.newProxy()
			c.proxies[link{source, target}], source.settings.Peers[target.member.Name] = proxy, proxy.Address()
		}
	}
	c.startNodes()
	time.Sleep(time.Second) // Each node gets the status of each other one.
	return c
}

// setRoundTrip adds roundTrip to each link of the nodes in slow, and nothing to the other links.
func (c linkedCluster) setRoundTrip(roundTrip time.Duration, slow ...*testNode) {
	for ends, proxy := range c.proxies {
		if slices.Contains(slow, ends.source) || slices.Contains(slow, ends.target) {
			proxy.SetDelay(roundTrip / 2)
		} else {
			proxy.SetDelay(0)
		}
	}
}

// runFault calls update after each faultInterval for duration, while writer commits. It returns the latency of each
// write that has ended by then, and the age of the one that has not.
func runFault(writer *testNode, duration time.Duration, update func(elapsed time.Duration)) []time.Duration {
	ctx, cancel := context.WithTimeout(writer.cluster.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for start := time.Now(); ctx.Err() == nil; service.Sleep(ctx, faultInterval) {
			update(time.Since(start))
		}
	})
	var latencies []time.Duration
	for service.Sleep(ctx, writeInterval) {
		start := time.Now()
		err := service.WaitUntil(ctx, pollInterval, func() error {
			current, err := writer.GetReadyIncarnation()
			if err != nil {
				return err
			}
			return current.commitEmptyEntry(ctx)
		})
		if err == nil || time.Since(start) > normalWriteLatency {
			latencies = append(latencies, time.Since(start))
		}
	}
	return latencies
}

func (c *testCluster) countTransfers() (count uint64) {
	for _, n := range c.nodes {
		count += n.GetMetrics().SlowLeaderTransferCount.Load()
	}
	return count
}

// A latencyProfile returns the latency of a fault that began elapsed ago.
type latencyProfile func(elapsed time.Duration) time.Duration

func newStep(latency time.Duration) latencyProfile {
	return func(time.Duration) time.Duration { return latency }
}

func newRamp(latency, duration time.Duration) latencyProfile {
	return func(elapsed time.Duration) time.Duration {
		return time.Duration(float64(latency) * min(1, float64(elapsed)/float64(duration)))
	}
}

// newPulses returns latency during the first half of each period.
func newPulses(latency, period time.Duration) latencyProfile {
	return func(elapsed time.Duration) time.Duration {
		if elapsed%period < period/2 {
			return latency
		}
		return 0
	}
}

// drawLatency returns a latency from 5 to 950 ms, with a uniform logarithm. Two of them stay below StallTimeout.
func drawLatency(random *rand.Rand) time.Duration {
	return time.Duration(float64(5*time.Millisecond) * math.Pow(190, random.Float64()))
}

func TestLeadershipStaysWhileEveryDiskIsSlow(t *testing.T) {
	for _, size := range []int{2, 3} {
		for name, period := range map[string]time.Duration{"always": math.MaxInt64, "in bursts": 16 * time.Second} {
			clocktest.RunSubtest(t, fmt.Sprint(size, " voters, ", name), func(t *testing.T) {
				cluster, random := newTestCluster(t, size), rand.New(rand.NewPCG(1, uint64(size)))
				leader, others := cluster.findLeader()
				changeCount := leader.GetMetrics().LeaderChangeCount.Load()
				runFault(others[0], 40*time.Second, func(elapsed time.Duration) {
					for _, n := range cluster.nodes {
						latency := newPulses(drawLatency(random), period)(elapsed)
						if elapsed < time.Second { // A shared bottleneck delays every disk at times.
							latency = diskDelayLimit
						}
						n.disk.SetConditions(faultfs.Conditions{SyncLatency: latency})
					}
				})
				// The first transfer has no backoff, and random delays can add up to the limit of the second.
				require.LessOrEqual(t, leader.GetMetrics().LeaderChangeCount.Load(), changeCount+2)
			})
		}
	}
}

func TestLeadershipStaysUnlessOnlyTheLeadersLinksAreSlow(t *testing.T) {
	for name, profile := range map[string]latencyProfile{
		"step to 0.3 s": newStep(300 * time.Millisecond),
		"step to 0.7 s": newStep(700 * time.Millisecond),
		"ramp to 1.2 s": newRamp(1200*time.Millisecond, 4*time.Second),
		"pulses":        newPulses(400*time.Millisecond, 2*time.Second),
	} {
		for _, slowCount := range []int{1, 2} { // Two slow followers make every link slow.
			clocktest.RunSubtest(t, fmt.Sprint(name, " at ", slowCount, " followers"), func(t *testing.T) {
				cluster := startLinkedCluster(t, 3)
				leader, others := cluster.findLeader()
				term := leader.getIncarnation().GetTerm()
				runFault(leader, 6*time.Second, func(elapsed time.Duration) {
					cluster.setRoundTrip(profile(elapsed), others[:slowCount]...)
				})
				if slowCount == 1 { // Otherwise the leader can offer a transfer, which the successor refuses.
					require.Zero(t, cluster.countTransfers())
				}
				require.Equal(t, term, leader.getIncarnation().GetTerm())
			})
		}
	}
}

// requireReplacement applies a fault of the minority that does not include writer.
func requireReplacement(writer *testNode, update func(elapsed time.Duration)) {
	latencies := runFault(writer, 6*time.Second, update)
	writer.cluster.Log("the slowest write took", slices.Max(latencies))
	require.LessOrEqual(writer.cluster, slices.Max(latencies), maxWriteLatency)
	require.LessOrEqual(writer.cluster, slices.Max(latencies[max(0, len(latencies)-20):]), normalWriteLatency)
}

func TestLeaderWithSlowLinksIsReplaced(t *testing.T) {
	for name, profile := range map[string]latencyProfile{
		"step to 0.2 s": newStep(200 * time.Millisecond),
		"step to 0.6 s": newStep(600 * time.Millisecond),
		"step to 0.9 s": newStep(900 * time.Millisecond),
		"ramp to 1.2 s": newRamp(1200*time.Millisecond, 4*time.Second),
		"ramp to 1.4 s": newRamp(1400*time.Millisecond, 500*time.Millisecond),
		"pulses":        newPulses(400*time.Millisecond, time.Second),
	} {
		sizes := []int{3}
		if name == "ramp to 1.4 s" { // Five voters take three times the CPU time.
			sizes = append(sizes, 5)
		}
		for _, size := range sizes {
			clocktest.RunSubtest(t, fmt.Sprint(size, " voters, ", name), func(t *testing.T) {
				cluster := startLinkedCluster(t, size)
				leader, others := cluster.findLeader()
				minority := append([]*testNode{leader}, others[1:size/2]...)
				requireReplacement(others[0], func(elapsed time.Duration) {
					cluster.setRoundTrip(profile(elapsed), minority...)
				})
				successor, _ := cluster.findLeader()
				require.NotContains(t, minority, successor)
			})
		}
	}
}

func TestLeaderWithASlowDiskIsReplaced(t *testing.T) {
	for name, profile := range map[string]latencyProfile{
		"step to 0.1 s": newStep(100 * time.Millisecond),
		"ramp to 3 s":   newRamp(3*time.Second, 10*time.Second),
		"pulses":        newPulses(300*time.Millisecond, 400*time.Millisecond),
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, others := cluster.findLeader()
			requireReplacement(others[0], func(elapsed time.Duration) {
				leader.disk.SetConditions(faultfs.Conditions{SyncLatency: profile(elapsed)})
			})
			require.False(t, leader.IsLeader())
			require.EqualValues(t, 1, cluster.countTransfers())
		})
	}
}

// The load of its role can saturate the link or the disk of any leader.
func TestTransfersBackOffIfEachLeaderIsSlow(t *testing.T) {
	for name, isLinkSlow := range map[string]bool{"link": true, "disk": false} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			runFault(cluster.nodes[0], 20*time.Second, func(time.Duration) {
				for _, n := range cluster.nodes {
					switch {
					case !n.IsLeader():
						n.disk.SetConditions(faultfs.Conditions{})
					case isLinkSlow:
						cluster.setRoundTrip(200*time.Millisecond, n)
					default:
						n.disk.SetConditions(faultfs.Conditions{SyncLatency: 200 * time.Millisecond})
					}
				}
			})
			require.LessOrEqual(t, cluster.countTransfers(), uint64(2))
		})
	}
}

func TestBackoffEndsUnderAFastLeader(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		for range 3 {
			leader, others := cluster.findLeader()
			requireReplacement(others[0], func(time.Duration) { cluster.setRoundTrip(900*time.Millisecond, leader) })
			cluster.setRoundTrip(0)
			time.Sleep(2 * time.Second)
		}
	})
}

// Log time stops MaxTimeLead after a leader's disk has stalled, so no backoff may delay these transfers.
func TestEachOfSeveralStalledLeadersHandsOverInTime(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		for range 6 {
			leader, others := cluster.findLeader()
			leader.disk.SetConditions(faultfs.Conditions{Stalled: true})
			runFault(others[0], MaxTimeLead, func(time.Duration) {})
			require.True(t, slices.ContainsFunc(others, (*testNode).IsLeader))
			leader.disk.SetConditions(faultfs.Conditions{})
			runFault(others[0], 300*time.Millisecond, func(time.Duration) {})
		}
	})
}
