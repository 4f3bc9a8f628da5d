package replica

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/node/consensus"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// newDefaultTimeoutCluster starts three replicas with the shipped election timeout, which slow fsyncs exceed.
func newDefaultTimeoutCluster(t *testing.T) *testCluster {
	cluster := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
	for _, n := range cluster.nodes {
		n.settings.ElectionTimeout = DefaultElectionTimeout
	}
	cluster.startNodes()
	return cluster
}

func TestElectionFinishesWithASlowVoter(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		clocktest.RunSubtest(t, latency.String(), func(t *testing.T) {
			cluster := newDefaultTimeoutCluster(t)
			leader, others := cluster.findLeader()
			term := leader.GetStatus().Term
			others[0].disk.SetConditions(faultfs.Conditions{SyncLatency: latency})
			leader.crash()
			others[1].commit(cluster.newDeposit())
			require.LessOrEqual(t, others[1].GetStatus().Term, term+5)
		})
	}
}

func TestSlowLeaderHandsOver(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		slow, others := cluster.findLeader()
		others[0].startDispute()
		slow.disk.SetConditions(faultfs.Conditions{SyncLatency: 700 * time.Millisecond})
		require.Eventually(t, func() bool {
			leader := others[0].GetStatus().Leader
			return leader != "" && leader != slow.member.Name
		}, testTimeout, pollInterval)
	})
}

// Arbiter time stops MaxTimeLead after the stall begins, so the transfer must not wait for StallTimeout.
func TestStalledLeaderHandsOverBeforeTheStallTimeout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		cluster.nodes[0].startDispute()
		stalled, others := cluster.findLeader()
		stalled.disk.SetConditions(faultfs.Conditions{Stalled: true})
		require.Eventually(t, func() bool {
			leader := others[0].GetStatus().Leader
			return leader != "" && leader != stalled.member.Name
		}, testTimeout, pollInterval)
		require.NotZero(t, stalled.host.GetMetrics().SlowLeaderTransferCount.Load())
	})
}

func TestClusterCommitsWhileEveryDiskExceedsTheStallTimeout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		for _, n := range cluster.nodes {
			n.disk.SetConditions(faultfs.Conditions{SyncLatency: consensus.StallTimeout + 700*time.Millisecond})
		}
		cluster.nodes[0].commit(cluster.newDeposit())
	})
}

// Opening the downloaded state takes several times as long as the leader retains its log.
func TestSlowFollowerDownloadsOneSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const retention = time.Second
		cluster := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
		for _, n := range cluster.nodes {
			n.settings.Retention.PassCount = int(retention / n.settings.Retention.Interval)
		}
		cluster.startNodes()
		leader, others := cluster.findLeader()
		slow := others[0]
		slow.stop()
		defer leader.startLoad()()
		leader.waitForCompaction()
		generations := map[string]bool{slow.host.GetDirectory().Manifest().Generation: true}
		slow.start()
		slow.disk.SetConditions(faultfs.Conditions{SyncLatency: 100 * time.Millisecond})
		start := time.Now()
		cluster.waitUntil(func() error {
			generations[slow.host.GetDirectory().Manifest().Generation] = true
			return slow.CheckReady()
		})
		require.Len(t, generations, 2)
		require.Greater(t, time.Since(start), 3*retention)
	})
}

func TestFullDiskIsLogged(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 1, protocol.LatestRuleVersion)
		n := cluster.nodes[0]
		logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		defer logFile.Close()
		n.settings.Logger = slog.New(slog.NewTextHandler(logFile, nil))
		cluster.startNodes()
		n.startDispute()
		n.disk.SetConditions(faultfs.Conditions{Full: true})
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(logFile.Name())
			return strings.Contains(string(log), "disk is full")
		}, testTimeout, pollInterval)
	})
}

// The follower drops its messages for three times as long as the leader retains its log for an unreachable one.
func TestFollowerWhoseDiskStalledNeedsNoSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		leader, others := cluster.findLeader()
		stalled := others[0]
		stalled.commit(cluster.newDeposit())
		generation := stalled.host.GetDirectory().Manifest().Generation
		stalled.disk.SetConditions(faultfs.Conditions{Stalled: true})
		stopLoad := leader.startLoad()
		time.Sleep(consensus.StallTimeout + 1500*time.Millisecond)
		stopLoad()
		stalled.disk.SetConditions(faultfs.Conditions{})
		index := leader.GetStatus().AppliedIndex
		require.Eventually(t, func() bool { return stalled.GetStatus().AppliedIndex >= index }, testTimeout,
			pollInterval)
		require.Equal(t, generation, stalled.host.GetDirectory().Manifest().Generation)
	})
}
