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
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
)

const (
	// faultInterval is the time between two changes of a varying fault.
	faultInterval = 50 * time.Millisecond
	writeInterval = 50 * time.Millisecond
	writeSize     = 16 << 10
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
	return startWithLinks(newStoppedCluster(t, size), 0)
}

func startWithLinks(stopped *testCluster, roundTrip time.Duration) linkedCluster {
	c := linkedCluster{stopped, map[link]*tcpproxy.Proxy{}}
	for _, source := range c.nodes {
		source.settings.Peers = map[string]string{}
		for _, target := range c.nodes {
			proxy := target.newProxy()
			c.proxies[link{source, target}], source.settings.Peers[target.member.Name] = proxy, proxy.Address()
		}
	}
	c.setRoundTrip(roundTrip, c.nodes...)
	c.startNodes()
	time.Sleep(time.Second) // Each node gets the status of each other one.
	return c
}

// setLinks calls set with value for each link of the nodes in slow, and with 0 for the other links.
func setLinks[T int | time.Duration](c linkedCluster, set func(*tcpproxy.Proxy, T), value T, slow ...*testNode) {
	for ends, proxy := range c.proxies {
		if slices.Contains(slow, ends.source) || slices.Contains(slow, ends.target) {
			set(proxy, value)
		} else {
			set(proxy, 0)
		}
	}
}

func (c linkedCluster) setRoundTrip(roundTrip time.Duration, slow ...*testNode) {
	setLinks(c, (*tcpproxy.Proxy).SetDelay, roundTrip/2, slow...)
}

func (n *testNode) setSyncLatency(latency time.Duration) {
	n.disk.SetConditions(faultfs.Conditions{SyncLatency: latency})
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
			return current.pending.commit(ctx, raftpb.EntryNormal, func(id RequestID) ([]byte, error) {
				return append(encodeEntry(id, nil), make([]byte, writeSize)...), nil
			})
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
							latency = MaxTimeLead / 2
						}
						n.setSyncLatency(latency)
					}
				})
				// By chance, a majority is fast throughout a slow fsync of the leader about once in ten minutes.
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
				require.Zero(t, cluster.countTransfers())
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
				leader.setSyncLatency(profile(elapsed))
			})
			require.False(t, leader.IsLeader())
			require.EqualValues(t, 1, cluster.countTransfers())
		})
	}
}

// The load of its role can saturate the link or the disk of any leader.
func TestReplacementsEndIfEachLeaderIsSlow(t *testing.T) {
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

func TestEachOfSeveralLeadersWithSlowLinksIsReplaced(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		for range 4 {
			leader, others := cluster.findLeader()
			latencies := runFault(others[0], maxWriteLatency, func(time.Duration) {
				cluster.setRoundTrip(900*time.Millisecond, leader)
			})
			require.LessOrEqual(t, latencies[len(latencies)-1], normalWriteLatency)
			cluster.setRoundTrip(0)
			time.Sleep(time.Second)
		}
	})
}

// Log time stops MaxTimeLead after a leader's disk has stalled, so no earlier fault may delay these replacements.
func TestEachOfSeveralStalledLeadersIsReplacedInTime(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const limit = 650 * time.Millisecond // It includes the time until the next write.
		cluster := startLinkedCluster(t, 3)
		for _, latency := range []time.Duration{MaxTimeLead / 2, 0} {
			runFault(cluster.nodes[0], 2*time.Second, func(time.Duration) {
				for _, n := range cluster.nodes {
					n.setSyncLatency(latency)
				}
			})
		}
		for range 6 {
			leader, others := cluster.findLeader()
			leader.disk.SetConditions(faultfs.Conditions{Stalled: true})
			runFault(others[0], limit, func(time.Duration) {})
			require.True(t, slices.ContainsFunc(others, (*testNode).IsLeader))
			runFault(others[0], MaxTimeLead-limit, func(time.Duration) {})
			leader.setSyncLatency(0)
			runFault(others[0], 300*time.Millisecond, func(time.Duration) {})
		}
	})
}

// resourceFaults impair the given nodes. Each is called once in every faultInterval.
var resourceFaults = map[string]func(linkedCluster, ...*testNode){
	"bandwidth": func(c linkedCluster, slow ...*testNode) {
		setLinks(c, (*tcpproxy.Proxy).SetBandwidth, 2*writeSize, slow...)
	},
	"loss": func(c linkedCluster, slow ...*testNode) { setLinks(c, (*tcpproxy.Proxy).SetLoss, 15, slow...) },
	"applier": func(_ linkedCluster, slow ...*testNode) {
		for _, n := range slow {
			n.submit(func(_ any, err error) { // The applier reports each success.
				if err == nil {
					time.Sleep(3 * faultInterval)
				}
			})
		}
	},
	"Raft loop": func(_ linkedCluster, slow ...*testNode) {
		for _, n := range slow {
			// The loop runs for an instant at each multiple of stallPeriod.
			const stallPeriod = 300 * time.Millisecond
			end := time.Now().Truncate(stallPeriod).Add(stallPeriod)
			n.getIncarnation().router.inbox.push(func(*loop) { time.Sleep(time.Until(end)) })
		}
	},
}

func TestLeaderIsReplacedWhicheverResourceIsSlow(t *testing.T) {
	for name, impair := range resourceFaults {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, others := cluster.findLeader()
			requireReplacement(others[0], func(time.Duration) { impair(cluster, leader) })
			require.True(t, slices.ContainsFunc(others, (*testNode).IsLeader))
		})
	}
}

// Probes at a fixed interval could always arrive shortly before the leader runs.
func TestPeriodicStallsAreFoundInEveryPhase(t *testing.T) {
	const period = 2 * maxProbeInterval
	for phase := time.Duration(0); phase < maxProbeInterval; phase += maxProbeInterval / 4 {
		clocktest.RunSubtest(t, phase.String(), func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, others := cluster.findLeader()
			time.Sleep(phase)
			for range 10 {
				leader.getIncarnation().router.inbox.push(func(*loop) { time.Sleep(period * 95 / 100) })
				time.Sleep(period)
			}
			require.True(t, slices.ContainsFunc(others, (*testNode).IsLeader))
		})
	}
}

func TestSlowFollowerDelaysNoWrite(t *testing.T) {
	for name, impair := range resourceFaults {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			leader, others := cluster.findLeader()
			latencies := runFault(others[0], 3*time.Second, func(time.Duration) { impair(cluster, others[1]) })
			require.LessOrEqual(t, slices.Max(latencies), normalWriteLatency)
			require.True(t, leader.IsLeader())
		})
	}
}

func TestLeadershipStaysWhileAResourceIsSlowEverywhere(t *testing.T) {
	for _, name := range []string{"applier", "Raft loop"} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			_, others := cluster.findLeader()
			runFault(others[0], 6*time.Second, func(time.Duration) { resourceFaults[name](cluster, cluster.nodes...) })
			require.Zero(t, cluster.countTransfers())
		})
	}
}

func TestLeaderStaysDuringAPauseWithinTheElectionTimeout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		for _, n := range cluster.nodes {
			n.settings.MinElectionTimeout, n.settings.ElectionTimeout = 3*testElectionTimeout, 3*testElectionTimeout
		}
		cluster.startNodes()
		leader, others := cluster.findLeader()
		term := leader.getIncarnation().GetTerm()
		leader.getIncarnation().router.inbox.push(func(*loop) { time.Sleep(2 * testElectionTimeout) })
		runFault(others[0], 4*testElectionTimeout, func(time.Duration) {})
		require.Equal(t, term, leader.getIncarnation().GetTerm())
	})
}

func TestLeaderOfAnEarlierVersionIsNotJudgedByProbes(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		leader, others := cluster.findLeader()
		leader.reportsEarlierVersion.Store(true)
		runFault(others[0], 2*time.Second, func(time.Duration) { resourceFaults["applier"](cluster, leader) })
		require.True(t, leader.IsLeader())
	})
}

// The blocked link keeps the followers from a common complaint, as one of an earlier version does.
func TestStalledLeaderHandsOverBesideAnEarlierVersion(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		leader, others := cluster.findLeader()
		others[0].reportsEarlierVersion.Store(true)
		cluster.proxies[link{others[0], others[1]}].SetBlocked(true)
		leader.disk.SetConditions(faultfs.Conditions{Stalled: true})
		runFault(others[0], MaxTimeLead, func(time.Duration) {})
		require.False(t, leader.IsLeader())
	})
}

// An election would need several fsyncs of the slow follower, during which neither voter is ready.
func TestLeaderOutlastsAShortSilenceOfASlowDisksMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		leader, others := cluster.findLeader()
		term := leader.getIncarnation().GetTerm()
		others[1].stop()
		others[0].setSyncLatency(StallTimeout + 1200*time.Millisecond) // The first fsync counts as a stall.
		leader.commit()
		leader.commit()
		others[0].getIncarnation().router.inbox.push(func(*loop) { time.Sleep(1200 * time.Millisecond) })
		time.Sleep(1200 * time.Millisecond)
		leader.commit()
		require.Equal(t, term, leader.getIncarnation().GetTerm())

		others[0].stop()
		require.Eventually(t, func() bool { return !leader.IsLeader() }, 5*time.Second, pollInterval)
	})
}

// The first leader's links stay slow, so only the other follower sees that the second leader does better at first.
func TestOneFollowersViewDoesNotExcuseTheNextLeader(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		for range 3 {
			leader, others := cluster.findLeader()
			cluster.setRoundTrip(300*time.Millisecond, leader)
			runFault(others[0], maxWriteLatency, func(time.Duration) {})
			require.False(t, leader.IsLeader())
		}
	})
}

func TestToleratedLeaderIsReplacedLater(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		slowDownLeader := func(time.Duration) {
			if index := slices.IndexFunc(cluster.nodes, (*testNode).IsLeader); index >= 0 {
				cluster.setRoundTrip(200*time.Millisecond, cluster.nodes[index])
			}
		}
		runFault(cluster.nodes[0], 4*time.Second, slowDownLeader)
		leader, _ := cluster.findLeader()
		require.Eventually(t, func() bool { return !leader.IsLeader() }, 30*time.Second, faultInterval)
	})
}
