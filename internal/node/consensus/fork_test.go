package consensus

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// installFork gives a stopped node a state with count commands, and no earlier state hash.
func (n *testNode) installFork(index, term uint64, count byte) {
	directory, err := storage.OpenDirectory(vfs.Default, n.settings.DataDir)
	require.NoError(n.cluster, err)
	defer directory.Close()
	snapshot := storage.Snapshot{
		Position: storage.Position{Index: index, Term: term, StateHash: protocol.Hash{count}},
		Pairs:    func(yield func(_, _ []byte) bool) { yield(countKey, []byte{count}) },
	}
	store, err := directory.OpenStore()
	require.NoError(n.cluster, err)
	err = store.View(func(state *storage.State) { snapshot.Cluster = state.Cluster() })
	require.NoError(n.cluster, errors.Join(err, store.Close()))
	require.NoError(n.cluster, directory.Install(snapshot, raftlog.HardState{Term: term}, func(*storage.Manifest) {}))
}

func (n *testNode) isServing() bool {
	_, err := n.GetServingIncarnation()
	return err == nil
}

func TestLongerForkIsReplacedFromTheMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3)
		forked := cluster.nodes[0]
		forked.installFork(1000, 2, 100)
		for _, n := range cluster.nodes[1:] {
			n.installFork(5, 3, 1)
		}
		cluster.startNodes()
		require.EqualValues(t, 1, forked.readCount())
		require.EqualValues(t, 1, forked.GetMetrics().DivergenceCount.Load())
	})
}

// The leader's entries have the last term of the longer fork, or a later one.
func TestForkedFollowerCountsTowardNoCommit(t *testing.T) {
	for name, forkTerm := range map[string]uint64{"equal term": 4, "later term": 2} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newStoppedCluster(t, 3)
			forked, leader, follower := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
			forked.installFork(1000, forkTerm, 100)
			for _, n := range []*testNode{forked, follower} {
				n.settings.CanCampaign = func() bool { return false }
			}
			for _, n := range []*testNode{leader, follower} {
				n.installFork(5, 3, 1)
				n.settings.ElectionTimeout = 4 * testElectionTimeout
				n.start()
			}
			leader.readCount()
			follower.stop()
			forked.start()
			leader.submit(ignoreResult)
			require.Eventually(t, func() bool { return forked.getIncarnation() != nil }, testTimeout, pollInterval)
			require.Never(t, func() bool {
				return leader.getCount() > 1 || forked.isServing()
			}, 2*testElectionTimeout, pollInterval)
		})
	}
}

func TestDisputedStateIsNeitherServedNorExportedAfterARestart(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 2)
		for index, n := range cluster.nodes {
			n.installFork(5, 2, byte(index))
			n.start()
		}
		n := cluster.nodes[0]
		var err error
		require.Eventually(t, func() bool {
			_, err = n.GetServingIncarnation()
			return err == nil || errors.Is(err, ErrHashMismatch)
		}, testTimeout, pollInterval)
		require.Equal(t, ErrHashMismatch, err)
		cluster.nodes[1].stop()
		n.stop()
		n.start()
		require.Eventually(t, func() bool { return n.getIncarnation() != nil }, testTimeout, pollInterval)
		err = n.getIncarnation().ExportSnapshot(t.Context(), peerapi.SnapshotRequest{}, io.Discard)
		require.Equal(t, ErrHashMismatch, err)
	})
}

func TestMatchAtAnEarlierIndexDecidesNothing(t *testing.T) {
	const selfID, peerID = 1, 2
	voterIDs := []uint64{selfID, peerID, 3}
	hashes := newHashHistory(map[uint64]uint64{peerID: 10})
	for _, index := range []uint64{9, 10} {
		require.NoError(t, hashes.recordComparison(peerID, comparison{isEqual: true, index: index}, selfID, voterIDs))
		require.Equal(t, index < 10, hashes.hasHashMismatch.Load())
		require.Equal(t, index == 10, hashes.isConfirmed(10, selfID, voterIDs))
	}
}

func TestStateIsConfirmedOnlyByAMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		leader, followers := newTestCluster(t, 3).findLeader()
		followers[0].stop()
		leader.commit()
		current := leader.getIncarnation()
		require.NoError(t, current.WaitForConfirmation(t.Context(), current.GetState().Index))

		followers[1].stop()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		unappliedIndex := current.GetState().Index + 1000
		require.ErrorContains(t, current.WaitForConfirmation(ctx, unappliedIndex), "only 1 voters")
	})
}
