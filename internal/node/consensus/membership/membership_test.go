package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/protocol"
)

func newMember(letter rune) Member {
	return Member{Name: string(letter), Address: string(letter) + ":1", Signer: protocol.Address{byte(letter)}}
}

func newRecord(t *testing.T, letters string) *Record {
	var members []Member
	for _, letter := range letters {
		members = append(members, newMember(letter))
	}
	record, err := New(protocol.Hash{}, members)
	require.NoError(t, err)
	return record
}

// The encoding enters the state hash, which replicas of arbiter 1 compute too.
func TestEncodingUnderRuleVersion1IsUnchanged(t *testing.T) {
	changed, err := newRecord(t, "ab").Apply(Change{Kind: raftpb.ConfChangeRemoveNode, Member: newMember('b')})
	require.NoError(t, err)
	encoded, err := changed.Encode()
	require.NoError(t, err)
	const format = `{"id":"0x%064d","members":[{"name":"a","address":"a:1","signer":"0x61%038d","learner":false}]}`
	require.Equal(t, fmt.Sprintf(format, 0, 0), string(encoded)) //nolint:testifylint // The exact bytes matter.
}

func TestChangeOfVotersNeedsTheCertificateOfExactlyThatChange(t *testing.T) {
	record := newRecord(t, "abc")
	newRemoval := func(letter rune, version protocol.Uint64, remaining string) Change {
		signed := &protocol.SignerChange{Version: version, Signers: newRecord(t, remaining).Signers}
		return Change{Kind: raftpb.ConfChangeRemoveNode, Member: newMember(letter), Signers: signed}
	}
	record, err := record.Apply(newRemoval('c', 1, "ab"))
	require.NoError(t, err)
	unsigned := Change{Kind: raftpb.ConfChangeRemoveNode, Member: newMember('b')}
	for _, stale := range []Change{newRemoval('b', 1, "a"), newRemoval('b', 2, "ac"), unsigned} {
		_, err = record.Apply(stale)
		require.ErrorIs(t, err, errStaleSigners)
	}

	same := newRecord(t, "ba").InheritSigners(record.GetSignerChanges(), 100)
	require.Equal(t, record.GetSignerChanges(), same.GetSignerChanges())
	require.EqualValues(t, 100, same.GetNextSignerVersion())
	replaced := newRecord(t, "ad").InheritSigners(record.GetSignerChanges(), 100)
	require.Equal(t, protocol.SignerChange{Version: 100, Signers: replaced.Signers}, replaced.GetSignerChanges()[2])
}

func TestSatisfiesPins(t *testing.T) {
	pinned := newRecord(t, "abc").Signers
	for voters, expected := range map[string]bool{
		"abc": true, "abcd": true, "ab": true, "a": false, "bcd": false, "abcde": false,
	} {
		require.Equal(t, expected, SatisfiesPins(newRecord(t, voters).Signers, pinned), voters)
	}
}
