package consensus

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// isReadyWithin reports whether n accepts writes before timeout.
func (n *testNode) isReadyWithin(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(n.cluster.Context(), timeout)
	defer cancel()
	return service.WaitUntil(ctx, pollInterval, func() error {
		_, err := n.GetReadyIncarnation()
		return err
	}) == nil
}

// The voter that knows of the revocation is unreachable. Known issue records-4.
func TestEmptyMemberDoesNotRecoverFromARevokedPeerWithoutAReporter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 1)
		voter, revoked, empty := cluster.nodes[0], cluster.addNode(), cluster.addNode()
		cluster.initializeNodes(protocol.Hash{2}, revoked)
		serials := []protocol.Hash{revoked.getSerial()}
		voter.settings.GetRevokedCertificates = func() []protocol.Hash { return serials }
		for _, n := range []*testNode{voter, revoked} {
			n.settings.Peers = map[string]string{empty.member.Name: unusedAddress}
			n.start()
			n.commitMemberChange(raftpb.ConfChangeAddLearnerNode, empty.member)
		}
		empty.settings.Peers = map[string]string{
			voter.member.Name: unusedAddress, revoked.member.Name: revoked.member.Address,
		}
		empty.start()
		state, replaced := empty.WatchState()
		if state.Index == 0 {
			select {
			case <-replaced:
			case <-time.After(testTimeout):
			}
		}
		knownissue.ExpectFailure(t, empty.GetState().Members.IsVoter(revoked.GetID()),
			"an empty member copies the state of a revoked peer")
	})
}

// Each stream can buffer a window and a message. Known issue KJ10.
func TestStreamsOfANonVotingCertificateAreLimited(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const streamCount = 1000
		cluster := newTestCluster(t, 1)
		voter, nonVoter := cluster.nodes[0], cluster.addNonVoter()
		client, err := voter.dial(nonVoter.settings.ClientTLS(voter.member.Name))
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		request, openCount := peerapi.HandshakeRequest{ClusterID: voter.GetState().Members.ClusterID}, 0
		for range streamCount {
			if _, response, err := client.OpenRaftStream(ctx, request); err == nil && response.Rollback == "" {
				openCount++
			}
		}
		require.NotZero(t, openCount)
		knownissue.ExpectFailure(t, openCount == streamCount,
			"a voter keeps 1,000 streams of one non-voting certificate")
	})
}

// Known issue KJ36.
func TestClusterResumesAfterItsDirectoriesWereCopiedAtOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		for _, n := range cluster.nodes {
			n.stop()
			copyPath := t.TempDir()
			require.NoError(t, os.CopyFS(copyPath, os.DirFS(n.settings.DataDir)))
			n.settings.DataDir = copyPath
		}
		for _, n := range cluster.nodes {
			n.settings.Peers = map[string]string{}
			for _, peer := range cluster.nodes {
				n.settings.Peers[peer.member.Name] = peer.member.Address
			}
			n.start()
		}
		isReady := func(n *testNode) bool { return n.isReadyWithin(2 * minContactTimeout) }
		knownissue.ExpectFailure(t, !slices.ContainsFunc(cluster.nodes, isReady),
			"complete copies of all voters stay suspect")
	})
}

// The restart clears the majority's hash histories. Known issue snapshot-replaces-fork.
func TestForkBehindTheCompactedLogsIsReported(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const forkIndex = 5
		cluster := newStoppedCluster(t, 3)
		forked, majority := cluster.nodes[0], cluster.nodes[1:]
		forked.installFork(forkIndex, 2, 100)
		for _, n := range majority {
			n.installFork(forkIndex, 3, 1)
			n.settings.Retention = storage.Retention{Interval: 50 * time.Millisecond, PassCount: 2, EntryCount: 2}
			n.start()
		}
		for _, n := range majority {
			n.commitUntilCompacted(n, forkIndex+1)
			n.stop()
			n.start()
		}
		majority[1].readCount()
		forked.start()
		forked.readCount()
		knownissue.ExpectFailure(t, forked.GetMetrics().DivergenceCount.Load() == 0,
			"a snapshot replaces a fork without a report")
	})
}

// Known issue majority-contact.
func TestLearnerThatIsAheadIsNoMajorityContact(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		restarted, voters, learner := cluster.nodes[0], cluster.nodes[1:3], cluster.addNode()
		restarted.commitMemberChange(raftpb.ConfChangeAddLearnerNode, learner.member)
		restarted.commit()
		learner.start()
		restarted.stop()
		voters[0].commit()
		learner.readCount()
		for _, n := range voters {
			n.stop()
		}
		require.Eventually(t, func() bool { return !learner.service.getStatus().IsReady }, testTimeout, pollInterval)
		restarted.start()
		current := restarted.waitForIncarnation()
		require.Eventually(t, func() bool {
			return current.HasReplayedLog() && restarted.GetPeers().GetStatus(learner.GetID()) != nil
		}, testTimeout, pollInterval)
		knownissue.ExpectFailure(t, current.hasMajorityContact(),
			"a restarted voter that reaches only a learner stops waiting for its witnesses")
	})
}
