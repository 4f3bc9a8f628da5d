package peerapi

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/platform/transport"
)

// The types below extend those of Raft. Their messages have no Term, so an earlier version ignores them.
const (
	// MsgProbe and MsgProbeResp have the time of the probe in Index, on its sender's clock. A probe has Reject if
	// its sender knows a leader.
	MsgProbe raftpb.MessageType = 100 + iota
	MsgProbeResp
	// MsgComplaint says that its sender finds the leader of LogTerm slow, and MsgDismissal that a majority does. Index
	// is that leader's latency in nanoseconds. Reject is set if the leader has not done better than a slow predecessor.
	MsgComplaint
	MsgDismissal
	// MsgClockReading goes to a candidate whose log equals the sender's. Index is the log time in the last entry that
	// has one, Commit the time since that entry's arrival and LogTerm the cap of the clock then, all in nanoseconds.
	MsgClockReading
)

// RaftStream is either end of a stream of Raft messages, after its handshake.
type RaftStream struct {
	stream transport.Stream
}

// GetContext returns a context that ends with the stream.
func (s RaftStream) GetContext() context.Context { return s.stream.Context() }

// Send takes ownership of message. It does not modify the entries, which other messages share.
func (s RaftStream) Send(message *raftpb.Message) error {
	frame := &peerpb.RaftFrame{}
	for _, entry := range message.GetEntries() {
		frame.Entries = append(frame.Entries, &peerpb.Entry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.GetData(),
		})
	}
	message.Entries = nil
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	frame.Message = encoded
	return s.stream.SendMsg(frame)
}

// Receive returns the next message, on the server's end.
func (s RaftStream) Receive() (*raftpb.Message, error) {
	message := new(raftpb.Message)
	var frame peerpb.RaftFrame
	if err := s.stream.RecvMsg(&frame); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(frame.GetMessage(), message); err != nil {
		return nil, err
	}
	for _, entry := range frame.GetEntries() {
		message.Entries = append(message.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: raftpb.EntryType(entry.GetType()).Enum(),
			Data: entry.GetData(),
		})
	}
	return message, nil
}

// WaitForEnd returns why the server ended the stream, on the client's end.
func (s RaftStream) WaitForEnd() error { return s.stream.RecvMsg(new(peerpb.HandshakeResponse)) }
