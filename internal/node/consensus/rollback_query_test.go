package consensus

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
)

func (n *testNode) copyDirectory() string {
	path := n.cluster.TempDir()
	require.NoError(n.cluster, os.CopyFS(path, os.DirFS(n.settings.DataDir)))
	return path
}

// updateManifest requires that the node is stopped.
func (n *testNode) updateManifest(change func(*storage.Manifest)) {
	directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
	require.NoError(n.cluster, err)
	require.NoError(n.cluster, errors.Join(directory.Update(change), directory.Close()))
}

// requireOutage fails if the node takes part in Raft before it reports an outage with the text.
func (n *testNode) requireOutage(text string) {
	n.cluster.Helper()
	var err error
	require.Eventually(n.cluster, func() bool {
		var current *Incarnation
		if current, err = n.GetIncarnation(); err == nil {
			return current.hasQueriedPeers.Load()
		}
		return strings.Contains(err.Error(), text)
	}, testTimeout, pollInterval)
	require.Error(n.cluster, err)
}

func TestInitialDirectoryWaitsForEveryVoterThatIsNotAbsent(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		a, b, c := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		initialPath := b.copyDirectory()
		for _, n := range []*testNode{a, b} {
			n.settings.AbsentVoters = []string{c.member.Name}
			n.start()
		}
		a.commit()
		a.stop()
		b.stop()
		b.settings.DataDir = initialPath
		b.start()
		c.start()
		b.requireOutage("waiting for " + a.member.Name)
		c.requireOutage("waiting for " + a.member.Name)

		a.start()
		for _, n := range cluster.nodes {
			require.NotZero(t, n.readCount())
		}
		require.EqualValues(t, 1, b.GetMetrics().RecoveryCount.Load())
	})
}

func TestLateVoterJoinsARunningClusterWithoutTheOtherAbsentOne(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 5)
		late, dead := cluster.nodes[3], cluster.nodes[4]
		for _, n := range cluster.nodes[:3] {
			n.settings.AbsentVoters = []string{late.member.Name, dead.member.Name}
			n.start()
		}
		cluster.nodes[0].commit()
		late.start()
		require.NotZero(t, late.readCount())
	})
}

// newRolledBackPair returns two stopped voters. The observer has recorded a later boot of the other.
func newRolledBackPair(t *testing.T) (observer, rolledBack *testNode) {
	cluster := newTestCluster(t, 2)
	observer, rolledBack = cluster.nodes[0], cluster.nodes[1]
	observer.stop()
	rolledBack.stop()
	rolledBack.updateManifest(func(manifest *storage.Manifest) { manifest.Boot.Count-- })
	return observer, rolledBack
}

// The certificate arrives after one round trip, within the election timeout, and the response after three.
func TestStartWaitsForADistantPeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		observer, rolledBack := newRolledBackPair(t)
		proxy := observer.newProxy()
		rolledBack.settings.ElectionTimeout *= 8
		proxy.SetDelay(rolledBack.settings.ElectionTimeout / 4)
		rolledBack.settings.Peers = map[string]string{observer.member.Name: proxy.Address()}
		observer.start()
		rolledBack.start()
		rolledBack.requireOutage(errRolledBack.Error())
	})
}

func TestMemberWithoutAnIncarnationReportsARollback(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		observer, rolledBack := newRolledBackPair(t)
		observer.updateManifest(func(manifest *storage.Manifest) { manifest.UntrustedReason = "damaged data" })
		rolledBack.settings.ElectionTimeout = testTimeout
		observer.start()
		rolledBack.start()
		rolledBack.requireOutage(errRolledBack.Error())
	})
}
