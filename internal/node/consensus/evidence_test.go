package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
)

func (c *testCluster) addNonVoter() *testNode {
	n := c.addNode()
	files, err := c.authority.IssueNonVoting(c.TempDir(), n.member.Name)
	require.NoError(c, err)
	n.identity, err = files.Load(pki.RoleReplica)
	require.NoError(c, err)
	return n
}

// newVoterWithNonVoter returns two stopped members. The non-voting one has seen the voter's last boot.
func newVoterWithNonVoter(t *testing.T) (voter, nonVoter *testNode) {
	cluster := newTestCluster(t, 1)
	voter, nonVoter = cluster.nodes[0], cluster.addNonVoter()
	voter.commitMemberChange(raftpb.ConfChangeAddLearnerNode, nonVoter.member)
	nonVoter.start()
	nonVoter.readCount()
	require.Eventually(t, func() bool {
		return nonVoter.GetDirectory().Manifest().Evidence[voter.member.Name].Index > 0
	}, testTimeout, pollInterval)
	nonVoter.stop()
	voter.stop()
	return voter, nonVoter
}

func TestNonVoterProvesARollback(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		voter, nonVoter := newVoterWithNonVoter(t)
		voter.updateManifest(func(manifest *storage.Manifest) { manifest.Boot.Count-- })
		nonVoter.start()
		voter.start()
		require.Eventually(t, func() bool { return voter.GetDirectory().Verify() != nil }, testTimeout, pollInterval)
		require.ErrorContains(t, voter.GetDirectory().Verify(), errRolledBack.Error())
	})
}

// With one voter, each commit needs the leader's copy. The check precedes the non-voting member's next ping.
func TestNonVoterThatHasCommittedAnEntryHasEvidenceOfIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		voter, nonVoter := cluster.nodes[0], cluster.addNonVoter()
		voter.commitMemberChange(raftpb.ConfChangeAddLearnerNode, nonVoter.member)
		nonVoter.start()
		nonVoter.readCount()
		records, name := nonVoter.dependencies.progress, voter.member.Name
		for range 10 {
			voter.commit()
			committed := voter.GetState()
			nonVoter.readCount()
			evidence := records.cloneEvidence()[name]
			require.GreaterOrEqual(t, evidence.Index, committed.Index)
			expectedMAC := voter.dependencies.computeProgressMAC(committed.Members.ClusterID, evidence.Progress)
			require.Equal(t, expectedMAC, evidence.MAC)

			evidence.Index = committed.Index - 1 // This stands for a delayed answer to a ping.
			records.setEvidence(name, evidence)
			require.GreaterOrEqual(t, records.cloneEvidence()[name].Index, committed.Index)
		}
	})
}

func TestNonVoterCannotForgeEvidenceOfARollback(t *testing.T) {
	for name, bootCountIncrease := range map[string]uint64{"genuine evidence": 0, "altered evidence": 5} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			voter, nonVoter := newVoterWithNonVoter(t)
			nonVoter.updateManifest(func(manifest *storage.Manifest) {
				evidence := manifest.Evidence[voter.member.Name]
				evidence.Boot.Count += bootCountIncrease
				manifest.Evidence[voter.member.Name] = evidence
				manifest.Peers[voter.member.Name] = storage.Progress{Boot: storage.Boot{Count: 100}}
			})
			nonVoter.start()
			voter.start()
			current := voter.waitForIncarnation()
			require.Eventually(t, func() bool {
				_, isIgnored := current.rollbackReporters.Load(nonVoter.member.Name)
				return isIgnored
			}, testTimeout, pollInterval)
			voter.commit()
		})
	}
}
