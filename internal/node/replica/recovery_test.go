package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func (n *testNode) copyData() string {
	path := filepath.Join(n.cluster.TempDir(), "copy")
	require.NoError(n.cluster, os.CopyFS(path, os.DirFS(n.settings.DataDir)))
	return path
}

func (n *testNode) wipeData(string) { require.NoError(n.cluster, os.RemoveAll(n.settings.DataDir)) }

func (n *testNode) restoreData(copyPath string) {
	n.wipeData("")
	require.NoError(n.cluster, os.Rename(copyPath, n.settings.DataDir))
}

// restoreImage simulates the rollback of a block device, after which the marker matches the manifest.
func (n *testNode) restoreImage(copyPath string) {
	n.restoreData(copyPath)
	require.NoError(n.cluster, os.Remove(n.findSyncMarker(n.settings.DataDir)))
	directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
	require.NoError(n.cluster, err)
	require.NoError(n.cluster, errors.Join(directory.Update(func(*storage.Manifest) {}), directory.Close()))
}

func (n *testNode) findSyncMarker(dataDir string) string {
	paths, err := filepath.Glob(filepath.Join(dataDir, "*", storage.SyncMarkerPrefix+"*"))
	require.NoError(n.cluster, err)
	require.Len(n.cluster, paths, 1)
	return paths[0]
}

// mirrorData restores a copy that is as recent as the manifest, and deletes the files that it lacks, like rsync.
func (n *testNode) mirrorData(copyPath string) {
	generation := n.host.GetDirectory().Manifest().Generation
	paths, err := filepath.Glob(filepath.Join(n.settings.DataDir, generation, "*"))
	require.NoError(n.cluster, err)
	for _, path := range paths {
		require.NoError(n.cluster, os.RemoveAll(path))
	}
	source := os.DirFS(filepath.Join(copyPath, generation))
	require.NoError(n.cluster, os.CopyFS(filepath.Join(n.settings.DataDir, generation), source))
}

// overwriteData is mirrorData for a copy that missed the sync marker, with a tool that leaves the current one.
func (n *testNode) overwriteData(copyPath string) {
	marker, savedMarker := n.findSyncMarker(n.settings.DataDir), filepath.Join(n.cluster.TempDir(), "marker")
	require.NoError(n.cluster, errors.Join(os.Remove(n.findSyncMarker(copyPath)), os.Rename(marker, savedMarker)))
	n.mirrorData(copyPath)
	require.NoError(n.cluster, os.Rename(savedMarker, marker))
}

func (n *testNode) truncateLog(string) {
	segments, err := filepath.Glob(filepath.Join(n.settings.DataDir, "*/log/*.segment"))
	require.NoError(n.cluster, err)
	require.NoError(n.cluster, os.Truncate(segments[len(segments)-1], 80))
}

// A and B acknowledge a write, B loses it and A is down. With plain Raft, B and C would elect a leader without it.
func TestSuspectReplicaWaitsForTheHolderOfAnAcknowledgedWrite(t *testing.T) {
	for name, loseData := range map[string]func(*testNode, string){
		"wiped": (*testNode).wipeData, "copied": (*testNode).restoreData,
		"disk image": (*testNode).restoreImage, "truncated": (*testNode).truncateLog,
		"mirrored": (*testNode).mirrorData, "overwritten": (*testNode).overwriteData,
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			a, b, c := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
			b.stop()
			copyPath := b.copyData()
			b.start()
			require.Eventually(t, func() bool {
				return c.host.GetDirectory().Manifest().Peers[b.member.Name].Boot.Count >= 2
			}, testTimeout, pollInterval)
			c.stop()
			a.commit(cluster.newDeposit())
			a.stop()
			b.stop()
			loseData(b, copyPath)
			c.start()
			b.start()
			require.Never(t, func() bool {
				return b.CheckReady() == nil || c.CheckReady() == nil
			}, 3*testElectionTimeout, pollInterval)
			require.Equal(t, protocol.ReasonRecovering, protocol.GetReason(b.submit(cluster.newDeposit()).Err))
			a.start()
			for _, n := range cluster.nodes {
				require.EqualValues(t, 1, n.readSummary().DepositCount)
			}
			require.EqualValues(t, 1, b.host.GetMetrics().RecoveryCount.Load())
		})
	}
}

// Overwriting keeps the identity of existing files, so only a replaced marker reveals the copy. A sole voter has no
// peer that could report the rollback instead.
func TestCopyOfARunningReplicaIsRecognizedWhenWrittenOverItsFiles(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).nodes[0]
		directory := n.host.GetDirectory()
		var manifest []byte
		var markerName string
		n.cluster.waitUntil(func() (err error) {
			markerName = directory.Manifest().Marker.Name
			manifest, err = os.ReadFile(filepath.Join(n.settings.DataDir, "manifest"))
			if err == nil && !bytes.Contains(manifest, []byte(markerName)) {
				return errors.New("the marker was replaced during the copy")
			}
			return err
		})
		n.commit(n.cluster.newDeposit())
		n.stop()
		root, err := os.OpenRoot(n.settings.DataDir)
		require.NoError(t, err)
		defer root.Close()
		require.NoError(t, root.WriteFile("manifest", manifest, 0o600))
		require.NoError(t, root.WriteFile(markerName, nil, 0o600))
		directory, err = storage.OpenDirectory(vfs.Default, n.settings.DataDir)
		require.NoError(t, err)
		defer directory.Close()
		require.ErrorIs(t, directory.Verify(), storage.ErrCopied)
	})
}

func TestLaggingReplicaTakesASnapshotWithoutAThirdReplica(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		a, b, c := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		c.stop()
		generation, depositCount := c.host.GetDirectory().Manifest().Generation, 0
		for firstIndex := uint64(0); firstIndex < 30; firstIndex, _ = a.getIncarnation().GetStore().Log.FirstIndex() {
			a.commit(cluster.newDeposit())
			depositCount++
			time.Sleep(loadInterval)
		}
		b.stop()
		c.start()
		require.EqualValues(t, depositCount, c.readSummary().DepositCount)
		require.NotEqual(t, generation, c.host.GetDirectory().Manifest().Generation)
		require.Zero(t, c.host.GetMetrics().RecoveryCount.Load())
	})
}

func TestLaggingReplicaCatchesUpUnderLoad(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		lagging := others[0]
		lagging.stop()
		defer leader.startLoad()()
		leader.waitForCompaction()
		lagging.start()
		require.NotZero(t, lagging.readSummary().DepositCount)
	})
}

func TestDivergedReplicaIsReplacedFromTheMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		diverged, others := cluster.findLeader()
		s := diverged.getIncarnation()
		require.NoError(t, s.GetStore().Update(func(*storage.State) {
			s.GetMachine().(*machine).tournament.Apply(1<<30, nil)
		}))
		others[0].commit(cluster.newDeposit())
		require.Eventually(t, func() bool {
			return diverged.host.GetMetrics().RecoveryCount.Load() == 1
		}, testTimeout, pollInterval)
		require.Equal(t, others[0].readSummary(), diverged.readSummary())
		require.EqualValues(t, 1, diverged.host.GetMetrics().DivergenceCount.Load())
		require.DirExists(t, filepath.Join(diverged.settings.DataDir, "diverged", "log"))
		require.NotZero(t, diverged.GetStateGeneration())
		diverged.stop()
		diverged.start() // The alerts depend on these times, which a restart must not clear.
		manifest := diverged.host.GetDirectory().Manifest()
		require.WithinDuration(t, time.Now(), manifest.DivergedAt, testTimeout)
		require.WithinDuration(t, time.Now(), manifest.RecoveredAt, testTimeout)
		require.Zero(
			t, others[0].host.GetMetrics().DivergenceCount.Load()+others[1].host.GetMetrics().DivergenceCount.Load())
	})
}

func TestDivergedStateIsKeptAfterABackwardClockStep(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		diverged, others := cluster.findLeader()
		require.NoError(t, diverged.host.GetDirectory().Update(func(manifest *storage.Manifest) {
			manifest.RecoveredAt = time.Now().Add(time.Hour)
		}))
		s := diverged.getIncarnation()
		require.NoError(t, s.GetStore().Update(func(*storage.State) {
			s.GetMachine().(*machine).tournament.Apply(1<<30, nil)
		}))
		others[0].commit(cluster.newDeposit())
		require.Eventually(t, func() bool {
			return diverged.host.GetMetrics().RecoveryCount.Load() == 1
		}, testTimeout, pollInterval)
		require.DirExists(t, filepath.Join(diverged.settings.DataDir, "diverged", "log"))
	})
}

// The survivor's records of the old cluster would make every member of the new one look rolled back.
func TestSuspectSurvivorDoesNotAccuseARestoredCluster(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		survivor, restored := cluster.nodes[0], cluster.nodes[1:]
		members := survivor.host.GetState().Members.Members
		require.Eventually(t, func() bool {
			return len(survivor.host.GetDirectory().Manifest().Peers) == 2
		}, testTimeout, pollInterval)
		for _, n := range cluster.nodes {
			n.stop()
		}
		for _, n := range restored {
			n.wipeData("")
			require.NoError(t, Bootstrap(n.settings.DataDir, BootstrapOptions{
				Domain: cluster.domain, ClusterID: protocol.Hash{2}, Name: n.member.Name, Members: members,
			}))
			n.start()
		}
		survivor.restoreData(survivor.copyData())
		survivor.start()
		for _, n := range cluster.nodes {
			n.commit(cluster.newDeposit())
		}
		require.Zero(
			t, restored[0].host.GetMetrics().RecoveryCount.Load()+restored[1].host.GetMetrics().RecoveryCount.Load())
	})
}

func TestFailingDiskMovesLeadership(t *testing.T) {
	for name, conditions := range map[string]faultfs.Conditions{"full": {Full: true}, "stalled": {Stalled: true}} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			failing, others := cluster.findLeader()
			failing.disk.SetConditions(conditions)
			others[0].commit(cluster.newDeposit())
			require.Eventually(t, func() bool { return failing.CheckReady() != nil }, testTimeout, pollInterval)
			leader, _ := cluster.findLeader()
			require.NotSame(t, failing, leader)
			leader.commit(cluster.newDeposit())
			failing.disk.SetConditions(faultfs.Conditions{})
			require.EqualValues(t, 2, failing.readSummary().DepositCount)
			require.Zero(t, failing.host.GetMetrics().RecoveryCount.Load())
		})
	}
}

func TestDataDirectoryIsPinnedToItsNameAndGenesis(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).nodes[0]
		n.stop()
		renamed, moved := n.settings, n.settings
		renamed.Name, moved.Domain = "other", &protocol.Domain{}
		for _, options := range []Options{renamed, moved} {
			_, err := New(options)
			require.Error(t, err)
		}
		n.start()
	})
}
