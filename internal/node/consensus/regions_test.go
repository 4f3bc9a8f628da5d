package consensus

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

const regionRoundTrip = 80 * time.Millisecond

// setRegions makes the links between regions take regionRoundTrip, and those of regions[0] take firstRoundTrip.
func (c linkedCluster) setRegions(firstRoundTrip time.Duration, regions ...[]*testNode) {
	findRegion := func(n *testNode) int {
		return slices.IndexFunc(regions, func(region []*testNode) bool { return slices.Contains(region, n) })
	}
	for ends, proxy := range c.proxies {
		switch source, target := findRegion(ends.source), findRegion(ends.target); {
		case source == target:
			proxy.SetDelay(0)
		case source == 0 || target == 0:
			proxy.SetDelay(firstRoundTrip / 2)
		default:
			proxy.SetDelay(regionRoundTrip / 2)
		}
	}
}

// The election needs all three healthy voters, so only the one with the longest log can win it. The leader falls silent
// while the delay rises, and is then heard again during another step of the election in each case.
func TestLeaderInASlowRegionIsReplaced(t *testing.T) {
	for index, roundTripMs := range []int{1000, 1100, 1300, 1700} {
		roundTrip := time.Duration(roundTripMs) * time.Millisecond
		clocktest.RunSubtest(t, roundTrip.String(), func(t *testing.T) {
			cluster := startWithLinks(newStoppedCluster(t, 5), regionRoundTrip)
			leader, others := cluster.findLeader()
			others = slices.Concat(others[index:], others[:index])
			healthy := others[1:]
			regions := [][]*testNode{{leader, others[0]}, healthy[:2], healthy[2:]}
			cluster.setRegions(regionRoundTrip, regions...)
			for _, n := range healthy {
				if n != healthy[index%3] { // It gets the leader's last entries too late.
					cluster.proxies[link{leader, n}].SetExtraDelay(15 * time.Millisecond)
				}
			}
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() {
				for start := time.Now(); time.Since(start) < time.Second; time.Sleep(10 * time.Millisecond) {
					leader.submit(ignoreResult)
				}
			})
			latencies := runFault(healthy[0], 3*time.Second, func(elapsed time.Duration) {
				if elapsed >= 500*time.Millisecond {
					cluster.setRegions(roundTrip, regions...)
				}
			})
			t.Log("the slowest write took", slices.Max(latencies))
			require.LessOrEqual(t, slices.Max(latencies), maxWriteLatency)
			require.True(t, slices.ContainsFunc(healthy, (*testNode).IsLeader))
		})
	}
}

type countingConn struct {
	net.Conn
	writtenSize *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writtenSize.Add(int64(len(data)))
	return c.Conn.Write(data)
}

// Each read causes a heartbeat, and Raft answers each response of a follower that it probes with a full append.
func TestReadsDoNotRepeatTheEntriesForADistantFollower(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		var writtenSize atomic.Int64
		for _, n := range cluster.nodes {
			n.settings.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := cluster.network.Dial(ctx, address)
				return countingConn{connection, &writtenSize}, err
			}
		}
		linked := startWithLinks(cluster, 0)
		leader, others := cluster.findLeader()
		others[0].stop()
		missedSize := writeSize * len(runFault(leader, 3*time.Second, func(time.Duration) {}))

		linked.setRoundTrip(400*time.Millisecond, others[0])
		writtenSize.Store(0)
		others[0].start()
		expectedCount := leader.getCount()
		for others[0].getIncarnation() == nil || others[0].getCount() < expectedCount {
			leader.readCount()
			time.Sleep(2 * time.Millisecond)
		}
		require.Less(t, writtenSize.Load(), int64(3*missedSize))
	})
}

// A ping that waits for a full congestion window takes a second round trip.
func TestSlowLinkKeepsItsConnections(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		stopped := newStoppedCluster(t, 3)
		var reconnectCount atomic.Int64
		for _, n := range stopped.nodes {
			n.settings.OnReconnect = func(string) { reconnectCount.Add(1) }
		}
		cluster := startWithLinks(stopped, 0)
		_, others := cluster.findLeader()
		for _, roundTrip := range []time.Duration{1200 * time.Millisecond, 2400 * time.Millisecond} {
			cluster.setRoundTrip(roundTrip, others[0])
			time.Sleep(3 * roundTrip)
		}
		require.Zero(t, reconnectCount.Load())

		cluster.setRoundTrip(time.Minute, others[0])
		require.Eventually(t, func() bool { return reconnectCount.Load() > 0 }, 7*time.Second, pollInterval)
	})
}
