package replica

import (
	"encoding/binary"
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/tournament"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// requestID is unique over all incarnations of all replicas.
type requestID struct {
	// Origin is the boot nonce of the incarnation that waits for the result.
	Origin   uint64 `json:"origin"`
	Sequence uint64 `json:"sequence"`
}

func (id *requestID) visitFields(c *codec.Codec) {
	codec.Uint64(c, &id.Origin)
	codec.Uint64(c, &id.Sequence)
}

// entry is the data of a normal log entry. It carries each command's hashes, so only one replica computes them.
type entry struct {
	nowMs    uint64
	id       requestID
	commands []tournament.Command
}

// memberChange is the context of a configuration change entry.
type memberChange struct {
	ID requestID `json:"id"`
	membership.Change
}

const (
	entryHeaderSize   = 3*8 + 4
	commandHeaderSize = 2*len(protocol.Hash{}) + 4
)

func (e *entry) visitFields(c *codec.Codec) {
	codec.Uint64(c, &e.nowMs)
	e.id.visitFields(c)
	codec.Length(c, &e.commands, commandHeaderSize)
	for index := range e.commands {
		command := &e.commands[index]
		c.Fixed(command.ID[:])
		c.Fixed(command.ClaimID[:])
		c.Elements(&command.Encoded, 1)
	}
}

func (e *entry) encode() []byte {
	size := entryHeaderSize
	for index := range e.commands {
		size += commandHeaderSize + len(e.commands[index].Encoded)
	}
	encoder := codec.NewEncoder(make([]byte, 0, size))
	e.visitFields(&encoder)
	return encoder.Encoded()
}

// setEntryTime overwrites nowMs in an encoded entry.
func setEntryTime(data []byte, nowMs uint64) { binary.BigEndian.PutUint64(data, nowMs) }

// decodeEntry returns commands that share memory with data.
func decodeEntry(data []byte) (decoded entry, err error) {
	decoder := codec.NewDecoder(data)
	decoded.visitFields(&decoder)
	offset := entryHeaderSize
	for index := range decoded.commands {
		command := &decoded.commands[index]
		command.Offset = offset + commandHeaderSize
		offset = command.Offset + len(command.Encoded)
		command.Submission, err = protocol.DecodeLogCommand(command.Encoded)
		if err != nil {
			return entry{}, err
		}
	}
	return decoded, decoder.Finish()
}

// hasCommands is false for a configuration change, and for the empty entry with which Raft starts a term.
func hasCommands(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0
}

func encodeMemberChange(change memberChange) ([]byte, error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	id := membership.ComputeID(change.Member.Name)
	return proto.Marshal(&raftpb.ConfChange{Type: &change.Kind, NodeId: &id, Context: encoded})
}

func decodeMemberChange(data []byte) (confChange *raftpb.ConfChange, change memberChange, err error) {
	confChange = new(raftpb.ConfChange)
	if err := proto.Unmarshal(data, confChange); err != nil {
		return nil, change, err
	}
	change.Kind = confChange.GetType()
	err = json.Unmarshal(confChange.GetContext(), &change)
	return confChange, change, err
}
