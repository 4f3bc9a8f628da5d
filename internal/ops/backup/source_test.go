package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestReplayRefusesAFutureRuleVersion(t *testing.T) {
	domain := protocoltest.NewDeployment(t, protocoltest.WithLatestRules).Domain
	upgrade := tournament.NewInternalCommand(domain, protocol.Internal{RuleVersion: protocol.LatestRuleVersion + 1})
	entries := []decodedEntry{encodeEntry(1, upgrade)}
	s := &source{domain: domain, state: newScratchStore(t)}
	err := storage.Catch(func() { s.replayLog(slices.Values(entries), newClusterRecord(t), false) })
	require.ErrorContains(t, err, "this program supports at most")
}

func TestReplayRevokesTheCertificateOfARemovedMember(t *testing.T) {
	domain := protocoltest.NewDeployment(t, protocoltest.WithLatestRules).Domain
	serial := protocol.Hash{31: 1}
	data, err := consensus.EncodeMemberChange(consensus.MemberChange{Change: membership.Change{
		Kind: raftpb.ConfChangeRemoveNode, Member: nonVoter, Certificate: serial,
	}})
	require.NoError(t, err)
	removal := decodedEntry{Entry: &raftpb.Entry{Type: new(raftpb.EntryConfChange), Data: data}}
	for name, entries := range map[string][]decodedEntry{
		"committed": {removal, encodeEntry(3 * maxUncommittedMs)},
		"in tail":   {encodeEntry(3 * maxUncommittedMs), removal},
	} {
		s := &source{domain: domain, state: newScratchStore(t)}
		require.NoError(t, storage.Catch(func() { s.replayLog(slices.Values(entries), newClusterRecord(t), false) }))
		require.Len(t, s.members, 1, name)
		require.Equal(t, []protocol.Hash{serial}, tournament.Open(domain, s.state).GetRules().RevokedCertificates, name)
	}
}

var nonVoter = membership.Member{
	Name: "b", Address: "b:1", Signer: protocol.Address{2}, IsLearner: true, IsNonVoting: true,
}

func newClusterRecord(t *testing.T) []byte {
	members, err := membership.New(protocol.Hash{1},
		[]membership.Member{{Name: "a", Address: "a:1", Signer: protocol.Address{1}}, nonVoter})
	require.NoError(t, err)
	return encodeMembers(members)
}

func encodeEntry(nowMs uint64, commands ...tournament.Command) decodedEntry {
	encoder := codec.NewEncoder(nil)
	(&consensus.EntryHeader{NowMs: nowMs}).VisitFields(&encoder)
	codec.Length(&encoder, &commands, 1)
	for _, command := range commands {
		encoder.Fixed(command.ID[:])
		encoder.Fixed(command.ClaimID[:])
		encoder.Elements(&command.Encoded, 1)
	}
	return decodedEntry{&raftpb.Entry{Data: encoder.Encoded()}, nowMs, commands}
}

func newScratchStore(t *testing.T) *scratchStore {
	state, err := createScratchStore(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(state.remove)
	return state
}
