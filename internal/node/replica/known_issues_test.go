package replica

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// Known issue KJ22.
func TestVoterRefusesAWithdrawnApprovalWithoutAnInformedPeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		knownissue.ExpectFailure(t, signWithdrawnApproval(t, false) == nil,
			"a voter signs a set with a withdrawn approval")
	})
}

// A new data directory has no pinned history. Known issue KD51.
func TestVoterWithoutAPinKeepsItsFirstGovernorsAfterAnEditOfItsConfiguration(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newGovernedCluster(t, 2)
		voter, approved := cluster.nodes[0], []protocol.Address{cluster.nodes[1].member.Signer}
		voter.commit(cluster.signApproval(cluster.governor, approved))
		require.NoError(t, voter.signSigners(1, approved))
		voter.stop()
		require.NoError(t, os.Remove(voter.governance.getFile().Path))
		voter.settings.FirstGovernors = newSoleGovernor(protocol.GenerateSigner())
		voter.start()
		knownissue.ExpectFailure(t, voter.signSigners(1, approved) != nil, "a voter refuses an approved set of signers")
	})
}
