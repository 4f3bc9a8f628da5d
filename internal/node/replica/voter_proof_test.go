package replica

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func TestLaggingVoterFollowsALeaderThatItRemembersAsNonVoting(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		first, lagging, promoted := cluster.nodes[0], cluster.nodes[2], cluster.addMember(true)
		first.commit(cluster.newDeposit()) // This entry makes the commit of the addition durable.
		lagging.readSummary()
		lagging.stop()
		promoted.stop()
		admin := cluster.newAdmin(pki.RoleOperator)
		admin.Addresses = []string{first.member.Address}
		cluster.requireRemoval(func() error {
			_, err := admin.Remove(t.Context(), promoted.member.Name)
			return err
		})
		promoted.member.IsNonVoting = false
		promoted.issueCertificate()
		cluster.joinNode(promoted)
		cluster.waitUntil(func() error {
			return first.getIncarnation().TransferLeadership(t.Context(), promoted.member.Name)
		})
		lagging.start()
		lagging.commit(cluster.newDeposit())
		require.Len(t, lagging.GetSigners(), 4)
	})
}

func TestOnlyANewVoterHasAVoterProof(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		first, nonVoter := cluster.nodes[0], cluster.addNode()
		outdated := first.host.GetState().Members
		added := cluster.addMember(false)
		require.Eventually(t, func() bool { return len(added.GetSigners()) == 2 }, testTimeout, pollInterval)
		current := added.host.GetState().Members
		genuine := added.createVoterProof(current)
		require.NotZero(t, first.verifyVoterProof(outdated, added.member.Name, genuine))
		require.Zero(t, first.verifyVoterProof(current, added.member.Name, genuine), "the change has been applied")
		require.Zero(t, first.verifyVoterProof(outdated, nonVoter.member.Name, genuine),
			"the proof is for another name")

		uncertified := protocol.SignerChange{Version: 1, Signers: []protocol.Address{nonVoter.member.Signer}}
		signature := nonVoter.signDigest(hashVoterName(current, nonVoter.member.Name))
		for _, changes := range [][]protocol.SignerChange{current.GetSignerChanges(), {uncertified}} {
			forged, err := json.Marshal(voterProof{changes, signature})
			require.NoError(t, err)
			require.Zero(t, first.verifyVoterProof(outdated, nonVoter.member.Name, forged))
		}
	})
}
