package replica

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// signWithdrawnApproval gives both voters a state that omits the last action, and returns the answer of the one with a
// new disk. With hasInformedPeer, the other keeps its governancePin.
func signWithdrawnApproval(t *testing.T, hasInformedPeer bool) error {
	cluster := newGovernedCluster(t, 2)
	peer, voter := cluster.nodes[0], cluster.nodes[1]
	signers := []protocol.Address{voter.member.Signer}
	approval := cluster.signApproval(cluster.governor, signers)
	action := &protocol.Governance{Number: 3}
	action.SignerSets = []protocol.SignerSet{{Version: 2, Signers: peer.GetSigners()}}
	action.Signatures = append(action.Signatures, cluster.governor.SignDigest(cluster.domain.HashGovernance(action)))
	peer.commit(approval)
	peer.commit(protocol.Submission{Governance: action})
	require.ErrorContains(t, peer.signSigners(1, signers), "governors have not approved")

	command, err := peer.newCommand(approval)
	require.NoError(t, err)
	options := BootstrapOptions{
		Domain: cluster.domain, ClusterID: protocol.Hash{1}, Members: []Member{peer.member, voter.member},
	}
	state := tournament.NewMemoryStore()
	appointment := protocol.Internal{FirstGovernors: new(newSoleGovernor(cluster.governor))}
	commands := []tournament.Command{tournament.NewInternalCommand(cluster.domain, appointment), command}
	require.NoError(t, tournament.Open(cluster.domain, state).Apply(0, commands)[1].Err)
	pinPath := filepath.Join(peer.settings.DataDir, seenGovernanceName)
	for _, n := range cluster.nodes {
		n.stop()
		n.settings.DataDir += "-forged"
		options.Name, options.State = n.member.Name, state
		require.NoError(t, Bootstrap(n.settings.DataDir, options))
	}
	if hasInformedPeer {
		require.NoError(t, os.Rename(pinPath, filepath.Join(peer.settings.DataDir, seenGovernanceName)))
	}
	cluster.startNodes()
	if hasInformedPeer {
		require.ErrorContains(t, peer.signSigners(1, signers), errGovernanceOmitted.Error())
	}
	return voter.signSigners(1, signers)
}

func TestVoterWithANewDiskRefusesAWithdrawnApproval(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		require.ErrorContains(t, signWithdrawnApproval(t, true), "the state lacks governance action 3")
	})
}
