package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/tournament"
)

const (
	itemSize     = 4000
	itemCount    = 2000
	lackingCount = itemCount / 2
	lackingSize  = lackingCount * itemSize
)

// installItems gives a stopped node count items. Its log index is count too.
func (n *testNode) installItems(count uint64) {
	directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
	require.NoError(n.cluster, err)
	store, err := directory.OpenStore()
	require.NoError(n.cluster, err)
	snapshot := storage.Snapshot{Position: storage.Position{Index: count, Term: 2}}
	require.NoError(n.cluster, store.View(func(state *storage.State) { snapshot.Cluster = state.Cluster() }))
	snapshot.Pairs = func(yield func(key, value []byte) bool) {
		for number := range count {
			yield(binary.BigEndian.AppendUint64([]byte("item"), number), make([]byte, itemSize))
		}
	}
	require.NoError(n.cluster, errors.Join(
		store.Close(), directory.Install(snapshot, raftlog.HardState{Term: 2}, func(*storage.Manifest) {}),
		directory.Close()))
}

// meteredConn adds its reads to receivedSize, and fails once it has read remainingSize bytes.
type meteredConn struct {
	net.Conn
	receivedSize  *atomic.Int64
	remainingSize int
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.remainingSize <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	count, err := c.Conn.Read(buffer)
	c.receivedSize.Add(int64(count))
	c.remainingSize -= count
	return count, err
}

// prepareLaggingVoter returns a stopped cluster whose last node lacks lackingCount items. Each connection that this
// node opens fails after maxConnectionSize bytes.
func prepareLaggingVoter(t *testing.T, maxConnectionSize int) (c *testCluster, receivedSize *atomic.Int64) {
	c, receivedSize = newStoppedCluster(t, 3), new(atomic.Int64)
	for index, count := range []uint64{itemCount, itemCount, itemCount - lackingCount} {
		c.nodes[index].installItems(count)
	}
	c.nodes[2].settings.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := c.network.Dial(ctx, address)
		return &meteredConn{connection, receivedSize, maxConnectionSize}, err
	}
	return c, receivedSize
}

func (n *testNode) requireAllItems() {
	n.commit()
	count := 0
	require.NoError(n.cluster, n.getIncarnation().GetStore().Read(func(reader tournament.Reader) {
		for range reader.Scan([]byte("item"), nil) {
			count++
		}
	}))
	require.Equal(n.cluster, itemCount, count)
	require.Len(n.cluster, n.listGenerations(), 1)
}

func (n *testNode) listGenerations() []string {
	paths, _ := filepath.Glob(filepath.Join(n.settings.DataDir, "generation-*"))
	return paths
}

func TestVoterReceivesOnlyWhatItLacksAcrossInterruptions(t *testing.T) {
	for name, untrustedReason := range map[string]string{"intact": "", "suspect": errRolledBack.Error()} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster, receivedSize := prepareLaggingVoter(t, lackingSize/2)
			lagging := cluster.nodes[2]
			lagging.updateManifest(func(manifest *storage.Manifest) { manifest.UntrustedReason = untrustedReason })
			cluster.startNodes()
			lagging.requireAllItems()
			// An interruption loses at most the record that it cuts in each stream.
			require.InEpsilon(t, 1.25*lackingSize, receivedSize.Load(), 0.2)
		})
	}
}

func TestVoterCatchesUpFromAVersionWithoutPatches(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, receivedSize := prepareLaggingVoter(t, math.MaxInt)
		for _, n := range cluster.nodes[:2] {
			n.editHandlers = func(handlers *peerapi.Handlers) {
				handlers.SendPatch = func(context.Context, string, peerapi.SnapshotRequest, io.ReadWriteCloser) error {
					return status.Error(codes.Unimplemented, "unknown method")
				}
			}
		}
		cluster.startNodes()
		cluster.nodes[2].requireAllItems()
		require.Greater(t, receivedSize.Load(), int64(itemCount*itemSize))
	})
}

func TestVoterCountsTowardNoMajorityBeforeItHasCaughtUp(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := prepareLaggingVoter(t, math.MaxInt)
		current, lagging := cluster.nodes[0], cluster.nodes[2]
		accepted := make(chan struct{})
		lagging.settings.CheckSnapshot = func(ctx context.Context, _ *storage.Directory, _ storage.Snapshot) error {
			select {
			case <-accepted:
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		current.start()
		lagging.start()
		require.False(t, current.isReadyWithin(2*time.Second))
		require.EqualValues(t, itemCount, current.GetState().Index)
		close(accepted)
		lagging.requireAllItems()
	})
}

func TestDownloadOverlapsTheWaitForAnAbsentPeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		leader, other, lagging := prepareSlowSnapshot(t, peerQueryRetryDuration, new(atomic.Int64))
		other.stop()
		start := time.Now()
		lagging.start()
		leader.commit()
		require.Less(t, time.Since(start), peerQueryRetryDuration*3/2)
	})
}

func TestRollbackReportedDuringTheDownloadPreventsItsCommit(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var snapshotCount atomic.Int64
		leader, other, lagging := prepareSlowSnapshot(t, 0, &snapshotCount)
		other.stop()
		other.updateManifest(func(manifest *storage.Manifest) {
			manifest.Peers[lagging.member.Name] = storage.Progress{Boot: storage.Boot{Count: 100}}
		})
		lagging.start()
		require.Eventually(t, func() bool { return snapshotCount.Load() == 1 }, testTimeout, pollInterval)
		other.start()
		require.Equal(t, leader.readCount(), lagging.readCount())
		require.EqualValues(t, 1, lagging.GetMetrics().RecoveryCount.Load())
		require.EqualValues(t, 3, lagging.GetDirectory().Manifest().Boot.Count,
			"it has not started from the first snapshot")
	})
}

func TestReadyMemberDeletesAnInterruptedDownload(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newStoppedCluster(t, 1).nodes[0]
		directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
		require.NoError(t, err)
		staging, err := directory.StageSnapshot(storage.Snapshot{Pairs: func(func(_, _ []byte) bool) {}})
		require.NoError(t, err)
		require.NoError(t, errors.Join(staging.Close(), directory.Close()))
		require.Len(t, n.listGenerations(), 2)
		n.start()
		require.Eventually(t, func() bool { return len(n.listGenerations()) == 1 }, testTimeout, pollInterval)
	})
}

// The fork is longer, but has an earlier term than the voter that answers during the download.
func TestDownloadFromAnUnelectedForkIsNotCommitted(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		forked, lagging, current := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		forked.installFork(1000, 2, 100)
		lagging.installFork(2, 2, 0)
		current.installFork(5, 3, 1)
		var snapshotCount atomic.Int64
		lagging.settings.CheckSnapshot = func(context.Context, *storage.Directory, storage.Snapshot) error {
			snapshotCount.Add(1)
			return nil
		}
		forked.start()
		lagging.start()
		require.Eventually(t, func() bool { return snapshotCount.Load() == 1 }, testTimeout, pollInterval)
		current.start()
		lagging.requireOutage(errOutdatedSource.Error())
		require.EqualValues(t, 2, lagging.GetState().Index)
	})
}

// The fork's term is later than that of the others' last compacted entry, which only an answer to a ping shows.
func TestDisputedForkIsKeptWhenASnapshotReplacesIt(t *testing.T) {
	for name, runningCount := range map[string]int{"before an election": 1, "from a leader": 2} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newStoppedCluster(t, 3)
			forked, majority := cluster.nodes[0], cluster.nodes[1:]
			forked.installFork(5, 3, 100)
			// The first answers are to pings that precede the incarnation.
			forked.settings.Peers = map[string]string{}
			forked.settings.OpenMachine = func(state *storage.State, members *membership.Record) (Machine, error) {
				time.Sleep(time.Second + time.Millisecond)
				return openCounter(state, members)
			}
			for _, n := range majority {
				forked.settings.Peers[n.member.Name] = n.member.Address
				n.installFork(10, 2, 1)
				n.start()
			}
			majority[0].commit()
			count := majority[0].readCount()
			for _, n := range majority[runningCount:] {
				n.stop()
			}
			forked.start()
			require.Equal(t, count, forked.readCount())
			require.EqualValues(t, 1, forked.GetMetrics().DivergenceCount.Load())
			kept, _ := filepath.Glob(filepath.Join(forked.settings.DataDir, "diverged*"))
			require.Len(t, kept, 1)
		})
	}
}

// The lagging voter's membership is from before a voter's name passed to a non-voting replica.
func TestDownloadBeforeAnElectionIsNeverFromANonVotingReplica(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		lagging, voter, nonVoter := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		files, err := cluster.authority.IssueNonVoting(t.TempDir(), nonVoter.member.Name)
		require.NoError(t, err)
		nonVoter.identity, err = files.Load(pki.RoleReplica)
		require.NoError(t, err)
		nonVoter.installFork(1000, 9, 100)
		nonVoter.settings.CanCampaign = func() bool { return false }
		lagging.installFork(5, 2, 1)
		voter.installFork(5, 2, 1)
		nonVoter.start()
		lagging.start()
		require.Eventually(t, func() bool { return lagging.GetPeers().GetStatus(nonVoter.GetID()) != nil },
			testTimeout, pollInterval)
		voter.start()
		require.EqualValues(t, 1, lagging.readCount())
		require.Less(t, lagging.GetState().Index, uint64(1000))
	})
}

func TestLogIsKeptForAVoterThatIsDown(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		retention := storage.Retention{
			Interval: 50 * time.Millisecond, PassCount: 2, EntryCount: 2, AbsentVoterFraction: math.MaxUint32,
		}
		for _, n := range cluster.nodes {
			n.settings.Retention = retention
		}
		cluster.startNodes()
		leader, followers := cluster.findLeader()
		absent := followers[0]
		leader.commitUntilCompacted(leader, leader.GetState().Index+1)
		absent.readCount()
		absent.stop()
		absentIndex, generations := leader.GetState().Index, absent.listGenerations()
		for range 20 {
			leader.commit()
			time.Sleep(retention.Interval)
		}
		absent.start()
		require.Equal(t, leader.readCount(), absent.readCount())
		require.Equal(t, generations, absent.listGenerations(), "the voter has installed a snapshot")
		leader.commitUntilCompacted(leader, absentIndex+10)
	})
}
