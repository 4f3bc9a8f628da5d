package replica

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/replica/peerapi"
	"arbiter/internal/platform/pki"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// The L1 contracts accept a certified signer set whether or not the cluster ever commits it.
func TestVotersSignOnlySignerSetsThatOneMemberChangeYields(t *testing.T) {
	cluster := newTestCluster(t, 3)
	caller := cluster.addMember(true)
	voters := caller.GetSigners()
	requestCertificate := func(signers ...protocol.Address) error {
		payload, err := json.Marshal(protocol.SignerChange{Version: 1, Signers: signers})
		require.NoError(t, err)
		_, err = caller.CollectSignatures(t.Context(), signersTopic, payload)
		return err
	}
	cluster.waitUntil(func() error { return requestCertificate(voters[1:]...) })

	outsider := protocol.GenerateSigner().Address()
	for name, signers := range map[string][]protocol.Address{
		"only an outsider":           {outsider},
		"an added outsider":          append(slices.Clone(voters), outsider),
		"an added non-voting member": append(slices.Clone(voters), caller.member.Signer),
		"a replaced voter":           {voters[0], voters[1], outsider},
		"two removed voters":         voters[:1],
	} {
		require.ErrorContains(t, requestCertificate(signers...), "no change of one member", name)
	}
}

func TestLeaderRefusesProposalsOfANonMemberAndForgedSenders(t *testing.T) {
	cluster := newTestCluster(t, 1)
	leader := cluster.nodes[0]
	identity := cluster.issueIdentity("removed", pki.RoleReplica)
	client, err := peerapi.Dial(leader.member.Address, identity.NewClientConfig(pki.RoleReplica, ""))
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream, _, err := client.OpenRaftStream(ctx, leader.getIncarnation().router.sender.Handshake)
	require.NoError(t, err)
	for _, senderID := range []uint64{membership.ComputeID("removed"), leader.resources.id} {
		command, err := leader.newCommand(cluster.newDeposit())
		require.NoError(t, err)
		data := (&entry{commands: []tournament.Command{command}}).encode()
		require.NoError(t, stream.Send(&raftpb.Message{
			Type: raftpb.MsgProp.Enum(), From: &senderID, To: &leader.resources.id,
			Term: new(uint64(leader.GetStatus().Term)), Entries: []*raftpb.Entry{{Data: data}},
		}))
	}
	require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(stream.WaitForEnd()))
	leader.commit(cluster.newDeposit())
	require.EqualValues(t, 1, leader.readSummary().DepositCount)
}
