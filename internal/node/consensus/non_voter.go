package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// isNonVoting reports whether the replica with the ID never gets a vote. Its certificate says so even while it is no
// member, or while this replica has no state. The membership covers certificates from before rule version 3.
func (d *dependencies) isNonVoting(id uint64) bool {
	if _, ok := d.nonVotingIDs.Load(id); ok {
		return true
	}
	members := d.publisher.getState().Members
	member := members.FindMember(id)
	// In an unsigned group the member may have been promoted by an entry that it has yet to send to this one.
	return member != nil && member.IsNonVoting && !members.IsUnsigned
}

// nonVoterFilter lets a non-voting replica, which faces the public, send nothing but acknowledgements, read requests
// and what a client could submit. It runs on the goroutines of the peers' streams.
type nonVoterFilter struct {
	dependencies *dependencies
	// verifyMutex limits the verification for all non-voting replicas to one core.
	verifyMutex sync.Mutex
}

// checkMessage requires that senderID is the authenticated caller. term is this replica's.
func (f *nonVoterFilter) checkMessage(senderID, term uint64, message *raftpb.Message) error {
	if message.GetFrom() != senderID || message.GetTerm() > term {
		return fmt.Errorf("message from %x in term %d, expected %x and at most term %d",
			message.GetFrom(), message.GetTerm(), senderID, term)
	}
	entries := message.GetEntries()
	switch kind := message.GetType(); {
	case kind == raftpb.MsgAppResp, kind == raftpb.MsgHeartbeatResp, kind == raftpb.MsgReadIndex && len(entries) == 1:
		return nil
	case kind == raftpb.MsgProp && len(entries) == 1 && HasCommands(entries[0]):
		return f.checkEntry(senderID, entries[0].GetData())
	default:
		return fmt.Errorf("a non-voting replica must not send this %v", kind)
	}
}

func (f *nonVoterFilter) checkEntry(senderID uint64, data []byte) error {
	if f.isForeignOrigin(senderID, decodeHeader(data).ID.Origin) {
		return errors.New("the entry has the request ID of another replica")
	}
	f.verifyMutex.Lock()
	defer f.verifyMutex.Unlock()
	return f.dependencies.options.CheckNonVoterEntry(data)
}

func (f *nonVoterFilter) isForeignOrigin(senderID, origin uint64) bool {
	d := f.dependencies
	hasOrigin := func(id uint64) bool {
		status := d.peers.GetStatus(id)
		return id != senderID && status != nil && status.Boot.Nonce == origin
	}
	return origin == d.directory.Manifest().Boot.Nonce ||
		slices.ContainsFunc(d.publisher.getState().Members.IDs, hasOrigin)
}
