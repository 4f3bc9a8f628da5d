package consensus

import (
	"encoding/binary"
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/wire/codec"
)

// RequestID is unique over all incarnations of all replicas.
type RequestID struct {
	// Origin is the boot nonce of the incarnation that waits for the result.
	Origin   uint64 `json:"origin"`
	Sequence uint64 `json:"sequence"`
}

func (id *RequestID) visitFields(c *codec.Codec) {
	codec.Uint64(c, &id.Origin)
	codec.Uint64(c, &id.Sequence)
}

// EntryHeader starts the data of a normal log entry. The count of the commands follows it.
type EntryHeader struct {
	// NowMs is the log time at which the leader appended the entry.
	NowMs uint64
	ID    RequestID
}

// EntryHeaderSize is the size of an EntryHeader and the count.
const EntryHeaderSize = 3*8 + 4

// timeCreditID differs from the ID of every proposal, whose Origin is odd.
var timeCreditID = RequestID{Sequence: 1}

// IsTimeCredit reports whether the time since the previous entry is that of a change of leader.
func (h *EntryHeader) IsTimeCredit() bool { return h.ID == timeCreditID }

// VisitFields encodes or decodes the header.
func (h *EntryHeader) VisitFields(c *codec.Codec) {
	codec.Uint64(c, &h.NowMs)
	h.ID.visitFields(c)
}

func decodeHeader(data []byte) (header EntryHeader) {
	header.VisitFields(new(codec.NewDecoder(data)))
	return header
}

func encodeEntry(id RequestID, commands []Command) []byte {
	size := EntryHeaderSize
	for _, command := range commands {
		size += command.GetSize()
	}
	encoder := codec.NewEncoder(make([]byte, 0, size))
	header := EntryHeader{ID: id}
	header.VisitFields(&encoder)
	codec.Length(&encoder, &commands, 1)
	for _, command := range commands {
		command.Encode(&encoder)
	}
	return encoder.Encoded()
}

// MemberChange is the context of a configuration change entry.
type MemberChange struct {
	ID RequestID `json:"id"`
	membership.Change
}

// setEntryTime overwrites nowMs in an encoded entry.
func setEntryTime(data []byte, nowMs uint64) { binary.BigEndian.PutUint64(data, nowMs) }

// HasCommands is false for a configuration change, and for the empty entry with which Raft starts a term.
func HasCommands(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0
}

// EncodeMemberChange returns the data of a configuration change entry.
func EncodeMemberChange(change MemberChange) ([]byte, error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	id := membership.ComputeID(change.Member.Name)
	return proto.Marshal(&raftpb.ConfChange{Type: &change.Kind, NodeId: &id, Context: encoded})
}

// DecodeMemberChange reverses EncodeMemberChange.
func DecodeMemberChange(data []byte) (confChange *raftpb.ConfChange, change MemberChange, err error) {
	confChange = new(raftpb.ConfChange)
	if err := proto.Unmarshal(data, confChange); err != nil {
		return nil, change, err
	}
	change.Kind = confChange.GetType()
	err = json.Unmarshal(confChange.GetContext(), &change)
	return confChange, change, err
}

// ReplayMemberChanges returns a stored membership record after the configuration changes among entries.
func ReplayMemberChanges(record []byte, entries []*raftpb.Entry) (*membership.Record, error) {
	members, err := membership.Decode(record)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if e.GetType() != raftpb.EntryConfChange {
			continue
		}
		_, change, err := DecodeMemberChange(e.GetData())
		if err != nil {
			return nil, err
		}
		if changed, refusal := members.Apply(change.Change); refusal == nil {
			members = changed
		}
	}
	return members, nil
}
