package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
)

const (
	// observerDelay is the one-way delay to an observer. Nearby voters elect a leader long before its handshake ends.
	observerDelay = 250 * time.Millisecond
	// longElectionTimeout keeps an observer at observerDelay reachable.
	longElectionTimeout = 10 * time.Second
	// unusedAddress refuses every connection, because no socket has port 0.
	unusedAddress = "127.0.0.1:0"
)

func (n *testNode) commitMemberChange(kind raftpb.ConfChangeType, member membership.Member) {
	n.retryWhenReady(func(ctx context.Context, current *Incarnation) error {
		return current.CommitMemberChange(ctx, membership.Change{Kind: kind, Member: member})
	})
}

func (n *testNode) waitForIncarnation() *Incarnation {
	require.Eventually(n.cluster, func() bool { return n.getIncarnation() != nil }, testTimeout, pollInterval)
	return n.getIncarnation()
}

// rollBack stops the cluster and reverts the boot count of rolledBack, which only observer then remembers. It restarts
// observer, which can dial nobody, and candidate, which can win only the vote of rolledBack.
func (c *testCluster) rollBack(rolledBack, observer, candidate *testNode) {
	require.Eventually(c, func() bool {
		return observer.dependencies.progress.clone()[rolledBack.member.Name].Boot.Count > 0
	}, testTimeout, pollInterval)
	for _, n := range c.nodes {
		n.stop()
	}
	rolledBack.updateManifest(func(manifest *storage.Manifest) { manifest.Boot.Count-- })
	candidate.updateManifest(func(manifest *storage.Manifest) { manifest.Peers = nil })
	rolledBack.settings.ElectionTimeout = longElectionTimeout
	observer.settings.Peers = map[string]string{
		rolledBack.member.Name: unusedAddress, candidate.member.Name: unusedAddress,
	}
	observer.start()
	candidate.start()
	candidate.waitForIncarnation()
}

// requireRollbackWithoutElection fails if candidate enters a new term before n has learned of its rollback.
func (n *testNode) requireRollbackWithoutElection(candidate *testNode) {
	require.Eventually(n.cluster, func() bool { return n.GetDirectory().Verify() != nil }, testTimeout, pollInterval)
	require.ErrorContains(n.cluster, n.GetDirectory().Verify(), errRolledBack.Error())
	current := candidate.getIncarnation()
	require.Equal(n.cluster, current.router.sender.Handshake.Start.Term, current.GetTerm())
}

func TestVoterThatStartsBeforeItsNetworkWaitsForItsPeers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		rolledBack, observer, candidate := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		cluster.rollBack(rolledBack, observer, candidate)
		toObserver, toCandidate := observer.newProxy(), candidate.newProxy()
		toObserver.SetDelay(observerDelay)
		toObserver.SetBlocked(true)
		toCandidate.SetBlocked(true)
		rolledBack.settings.Peers = map[string]string{
			observer.member.Name: toObserver.Address(), candidate.member.Name: toCandidate.Address(),
		}
		rolledBack.start()
		require.Eventually(t, rolledBack.waitForIncarnation().HasReplayedLog, testTimeout, pollInterval)
		time.Sleep(2 * peerQueryRetryDuration)
		toObserver.SetBlocked(false)
		toCandidate.SetBlocked(false)
		rolledBack.requireRollbackWithoutElection(candidate)
	})
}

func TestVoterOutsideTheStoredMembershipIsQueried(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 2)
		rolledBack, candidate, observer := cluster.nodes[0], cluster.nodes[1], cluster.addNode()
		rolledBack.settings.Retention.Interval = time.Hour // The state is never flushed.
		rolledBack.start()
		candidate.start()
		toObserver := observer.newProxy()
		added := membership.Member{Name: observer.member.Name, Address: toObserver.Address()}
		rolledBack.commitMemberChange(raftpb.ConfChangeAddLearnerNode, added)
		observer.start()
		observer.readCount()
		rolledBack.commitMemberChange(raftpb.ConfChangeAddNode, added)
		candidate.readCount()
		cluster.rollBack(rolledBack, observer, candidate)
		toObserver.SetDelay(observerDelay)
		rolledBack.start()
		rolledBack.requireRollbackWithoutElection(candidate)
	})
}

// startAsLostMember starts n with the records of a member that was added in the lost part of the log of rolledBack.
func (n *testNode) startAsLostMember(rolledBack *testNode) {
	shown := rolledBack.GetDirectory().Manifest()
	progress := storage.Progress{Boot: shown.Boot}
	mac := rolledBack.dependencies.computeProgressMAC(shown.ClusterID, progress)
	n.updateManifest(func(manifest *storage.Manifest) {
		manifest.Name, manifest.ClusterID, manifest.UntrustedReason = n.member.Name, shown.ClusterID, "damaged"
		manifest.Peers = map[string]storage.Progress{shown.Name: progress}
		manifest.Evidence = map[string]storage.Evidence{shown.Name: {Progress: progress, MAC: mac}}
	})
	n.start()
}

// receivePing delivers a ping in which caller is ahead of n.
func (n *testNode) receivePing(caller *testNode, address string) {
	status := n.service.getStatus()
	status.Index, status.Address = status.Index+1000, address
	_, err := n.service.answerPing(caller.member.Name, status)
	require.NoError(n.cluster, err)
}

func TestConfiguredPeerOutsideTheLogIsQueried(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		rolledBack, candidate, observer := cluster.nodes[0], cluster.nodes[1], cluster.addNode()
		observer.startAsLostMember(rolledBack)
		cluster.rollBack(rolledBack, observer, candidate)
		toObserver := observer.newProxy()
		toObserver.SetDelay(observerDelay)
		rolledBack.settings.Peers = map[string]string{observer.member.Name: toObserver.Address()}
		rolledBack.start()
		rolledBack.requireRollbackWithoutElection(candidate)
	})
}

func TestMemberThatHasCalledOnlyAnotherVoterIsQueried(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		rolledBack, candidate, observer := cluster.nodes[0], cluster.nodes[1], cluster.addNode()
		observer.startAsLostMember(rolledBack)
		cluster.rollBack(rolledBack, observer, candidate)
		toObserver := observer.newProxy()
		toObserver.SetDelay(observerDelay)
		candidate.receivePing(observer, toObserver.Address())
		rolledBack.start()
		rolledBack.requireRollbackWithoutElection(candidate)
	})
}

// The non-voting replica calls while the request to a voter is pending, and then never answers.
func TestRestartedVoterWaitsForANonVoterThatCallsLate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		restarted, slow, nonVoter := cluster.nodes[0], cluster.nodes[2], cluster.addNonVoter()
		slow.stop()
		restarted.stop()
		restarted.settings.ElectionTimeout = longElectionTimeout
		restarted.start()
		current := restarted.waitForIncarnation()
		require.Eventually(t, current.hasMajorityContact, testTimeout, pollInterval)
		time.Sleep(10 * contactPollInterval)
		require.NoError(t, restarted.CheckCertificate(nonVoter.getCertificate()))
		calledAt := time.Now()
		restarted.receivePing(nonVoter, nonVoter.member.Address)
		slow.start()
		require.Eventually(t, current.hasQueriedPeers.Load, testTimeout, pollInterval)
		require.GreaterOrEqual(t, time.Since(calledAt), minContactTimeout)
	})
}

func TestRestartedSoleVoterWaitsForCallers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		voter := newTestCluster(t, 1).nodes[0]
		voter.stop()
		start := time.Now()
		voter.start()
		require.Eventually(t, voter.waitForIncarnation().hasQueriedPeers.Load, testTimeout, pollInterval)
		require.GreaterOrEqual(t, time.Since(start), peerQueryRetryDuration)
		voter.commit()
	})
}

// restoreInitialDirectory stops the sole voter n, and returns a running member that has seen its last boot.
func (n *testNode) restoreInitialDirectory() (observer *testNode) {
	observer = n.cluster.addNode()
	observer.startAsLostMember(n)
	clusterID := n.GetState().Members.ClusterID
	n.stop()
	n.settings.DataDir, n.settings.ElectionTimeout = n.cluster.TempDir(), longElectionTimeout
	n.cluster.initializeNodes(clusterID, n)
	return observer
}

func TestInitialDirectoryOfASoleVoterWaitsForCallers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		voter := newTestCluster(t, 1).nodes[0]
		voter.restoreInitialDirectory().stop()
		start := time.Now()
		voter.start()
		require.Eventually(t, voter.waitForIncarnation().hasQueriedPeers.Load, testTimeout, pollInterval)
		require.GreaterOrEqual(t, time.Since(start), peerQueryRetryDuration)
	})
}

func TestInitialDirectoryOfASoleVoterAsksItsConfiguredPeers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		voter := newTestCluster(t, 1).nodes[0]
		observer := voter.restoreInitialDirectory()
		voter.settings.Peers = map[string]string{observer.member.Name: observer.member.Address}
		voter.start()
		voter.requireOutage(errRolledBack.Error())
	})
}

func TestOnePeerThatIsAheadIsNoMajorityOfFiveVoters(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 5)
		restarted, ahead := cluster.nodes[0], cluster.nodes[1]
		restarted.stop()
		ahead.commit()
		for _, n := range cluster.nodes[2:] {
			n.stop()
		}
		require.Eventually(t, func() bool { return !ahead.service.getStatus().IsReady }, testTimeout, pollInterval)
		restarted.start()
		current := restarted.waitForIncarnation()
		require.Eventually(t, func() bool { return restarted.GetPeers().GetStatus(ahead.GetID()) != nil },
			testTimeout, pollInterval)
		require.Never(t, current.hasQueriedPeers.Load, 2*minContactTimeout, pollInterval)
		cluster.nodes[2].start()
		restarted.commit()
	})
}

// restartBeside starts n and peer, and requires that contact with peer is no majority for n.
func (n *testNode) restartBeside(peer *testNode) {
	peer.start()
	n.start()
	current := n.waitForIncarnation()
	require.Eventually(n.cluster, func() bool {
		return current.HasReplayedLog() && n.GetPeers().GetStatus(peer.GetID()) != nil
	}, testTimeout, pollInterval)
	require.Never(n.cluster, current.hasMajorityContact, minContactTimeout, pollInterval)
}

func TestSuspectPeerCountsTowardNoMajorityContact(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		restarted, suspect, intact := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		for _, n := range cluster.nodes {
			n.stop()
		}
		suspect.updateManifest(func(manifest *storage.Manifest) { manifest.UntrustedReason = "damaged" })
		restarted.restartBeside(suspect)
		intact.start()
		restarted.commit()
	})
}

func TestUnsignedLearnerCountsTowardNoMajorityContact(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		restarted, voter, learner := cluster.nodes[0], cluster.nodes[1], cluster.addNode()
		restarted.commitMemberChange(raftpb.ConfChangeAddLearnerNode, learner.member)
		learner.start()
		learner.readCount()
		learner.stop()
		// The second entry stores a commit index beyond the learner's log.
		restarted.commit()
		restarted.commit()
		restarted.stop()
		voter.stop()
		restarted.restartBeside(learner)
		voter.start()
		restarted.commit()
	})
}

func TestRestartedVoterResumesBesideADeadHost(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		restarted, dead := cluster.nodes[0], cluster.nodes[2]
		dead.stop()
		restarted.stop()
		restarted.start()
		restarted.commit()
	})
}

// The lagging voter knows five voters, of which it reaches one. That one needs its vote.
func TestRestartedVoterJoinsAMajorityThatHasShrunk(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 5)
		leader, others := cluster.findLeader()
		lagging := others[0]
		lagging.stop()
		for _, removed := range others[1:3] {
			leader.commitMemberChange(raftpb.ConfChangeRemoveNode, removed.member)
		}
		for _, n := range others[1:] {
			n.stop()
		}
		lagging.start()
		lagging.commit()
	})
}
