package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func TestNonVotingReplicaCanSendOnlyWhatAClientCould(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		leader, nonVoter := cluster.nodes[0], cluster.addMember(true)
		handshake := nonVoter.getHandshake()
		require.ErrorIs(t, nonVoter.SubmitInternal(t.Context(), protocol.Internal{RuleVersion: 2}), errNonVoting)
		nonVoter.stop()
		newProposal := func(kind raftpb.EntryType, data []byte) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Type: &kind, Data: data}}}
		}
		proposeDeposit := func(alter func(*entry)) *raftpb.Message {
			command, err := leader.newCommand(cluster.newDeposit())
			require.NoError(t, err)
			proposed := &entry{commands: []tournament.Command{command}}
			alter(proposed)
			return newProposal(raftpb.EntryNormal, proposed.encode())
		}
		outsider := Member{Name: "outsider", Address: "127.0.0.1:0", Signer: protocol.Address{1}}
		addition, err := consensus.EncodeMemberChange(consensus.MemberChange{
			Change: membership.Change{Kind: raftpb.ConfChangeAddLearnerNode, Member: outsider},
		})
		require.NoError(t, err)
		revocation := tournament.NewInternalCommand(cluster.domain,
			protocol.Internal{RevokeCertificate: protocol.Hash{1}})
		client, err := leader.dial(nonVoter.settings.ClientTLS(leader.member.Name))
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		for name, message := range map[string]*raftpb.Message{
			"membership change": newProposal(raftpb.EntryConfChange, addition),
			"undecodable entry": newProposal(raftpb.EntryNormal, []byte{1}),
			"internal command":  proposeDeposit(func(e *entry) { e.commands[0] = revocation }),
			"wrong ID":          proposeDeposit(func(e *entry) { e.commands[0].ID[0]++ }),
			"wrong signature":   proposeDeposit(func(e *entry) { e.commands[0].Encoded[1+len(protocol.Address{})]++ }),
			"foreign request": proposeDeposit(func(e *entry) {
				e.ID.Origin = leader.host.GetDirectory().Manifest().Boot.Nonce
			}),
			"append":   {Type: raftpb.MsgApp.Enum()},
			"transfer": {Type: raftpb.MsgTransferLeader.Enum()},
		} {
			stream, _, err := client.OpenRaftStream(ctx, handshake)
			require.NoError(t, err)
			message.From, message.To = new(nonVoter.host.GetID()), new(leader.host.GetID())
			message.Term = new(uint64(leader.GetStatus().Term))
			require.NoError(t, stream.Send(message))
			require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(stream.WaitForEnd()), name)
		}
		require.EqualValues(t, 1, leader.commit(cluster.newDeposit()).Sequence)
		require.Len(t, leader.GetStatus().Members, 2)
	})
}
