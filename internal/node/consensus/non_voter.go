package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

const (
	// maxNonVoterEntrySize exceeds a full batch plus the largest submission. It is far below the limits of a log record
	// and of a gRPC message, beyond which an entry could be neither read back nor replicated.
	maxNonVoterEntrySize = 8 << 20
	// heartbeatContextSize is the size of the read counter in Raft's heartbeats.
	heartbeatContextSize = 8
)

// isNonVoting reports whether the replica with the ID never gets a vote. Its certificate says so even while it is no
// member, or while this replica has no state. The membership covers certificates from before rule version 3.
func (d *dependencies) isNonVoting(id uint64) bool {
	if _, ok := d.nonVotingIDs.Load(id); ok {
		return true
	}
	members := d.publisher.getState().Members
	version, isProven := d.provenSignerVersions.Load(id)
	if isProven && version.(protocol.Uint64) >= members.GetNextSignerVersion() {
		return false
	}
	member := members.FindMember(id)
	// In an unsigned group the member may have been promoted by an entry that it has yet to send to this one.
	return member != nil && member.IsNonVoting && !members.IsUnsigned
}

// acceptVoterProof lets a peer whose name has passed to a voter send the entries that say so. The proof counts only
// until this member has applied them.
func (d *dependencies) acceptVoterProof(peer *peers.Peer, members *membership.Record, proof []byte) {
	if len(proof) == 0 || d.options.VerifyVoterProof == nil || !d.isNonVoting(peer.ID) {
		return
	}
	if version := d.options.VerifyVoterProof(members, peer.Name, proof); version != 0 {
		d.provenSignerVersions.Store(peer.ID, version)
		d.nonVotingIDs.Delete(peer.ID)
	}
}

// nonVoterFilter lets a non-voting replica, which faces the public, send nothing but acknowledgements, read requests
// and what a client could submit. It runs on the goroutines of the peers' streams.
type nonVoterFilter struct {
	dependencies *dependencies
	// verifyMutex limits the verification for all non-voting replicas to one core.
	verifyMutex sync.Mutex
	// flows maps the ID of each sender to its *nonVoterFlow.
	flows sync.Map
}

func (f *nonVoterFilter) getFlow(senderID uint64) *nonVoterFlow {
	flow, exists := f.flows.Load(senderID)
	if !exists {
		flow, _ = f.flows.LoadOrStore(senderID, newNonVoterFlow())
	}
	return flow.(*nonVoterFlow)
}

// admitMessage checks a message of the authenticated senderID, and waits until that sender's flow control admits it.
func (f *nonVoterFilter) admitMessage(
	ctx context.Context, senderID uint64, view *leaderView, message *raftpb.Message,
) error {
	if err := f.checkMessage(senderID, view.term.Load(), message); err != nil {
		return err
	}
	flow := f.getFlow(senderID)
	switch message.GetType() {
	case raftpb.MsgReadIndex:
		return flow.reads.Wait(ctx)
	case raftpb.MsgProp:
		data := message.GetEntries()[0].GetData()
		cosignatureCount, err := f.verifyEntry(data)
		if err != nil {
			return err
		}
		if err := flow.waitForCosignatures(ctx, cosignatureCount); err != nil {
			return err
		}
		return flow.waitForWindow(ctx, len(data), f.dependencies.publisher, &view.lastIndex)
	case raftpb.MsgAppResp:
		return flow.acks.Wait(ctx)
	default:
		return nil
	}
}

// checkMessage requires that senderID is the authenticated caller. term is this replica's.
func (f *nonVoterFilter) checkMessage(senderID, term uint64, message *raftpb.Message) error {
	if message.GetFrom() != senderID || message.GetTerm() > term {
		return fmt.Errorf("message from %x in term %d, expected %x and at most term %d",
			message.GetFrom(), message.GetTerm(), senderID, term)
	}
	entries := message.GetEntries()
	contextSize := len(message.GetContext())
	// Raft panics on a short heartbeat context, and when it forwards a read request that has a term.
	switch kind := message.GetType(); {
	case kind == raftpb.MsgAppResp:
		return nil
	case kind == raftpb.MsgHeartbeatResp && (contextSize == 0 || contextSize == heartbeatContextSize):
		return nil
	case kind == raftpb.MsgReadIndex && len(entries) == 1 && message.GetTerm() == 0:
		return f.checkReadRequest(entries[0].GetData())
	case kind == raftpb.MsgProp && len(entries) == 1 && HasCommands(entries[0]):
		return f.checkEntry(entries[0].GetData())
	default:
		return fmt.Errorf("a non-voting replica must not send this %v", kind)
	}
}

func (f *nonVoterFilter) checkReadRequest(data []byte) error {
	var id RequestID
	decoder := codec.NewDecoder(data)
	id.visitFields(&decoder)
	if f.isForeignOrigin(id.Origin) {
		return errors.New("the read has the request ID of a voter")
	}
	return decoder.Finish()
}

func (f *nonVoterFilter) checkEntry(data []byte) error {
	if len(data) > maxNonVoterEntrySize {
		return fmt.Errorf("the entry has %d bytes, limit %d", len(data), maxNonVoterEntrySize)
	}
	if header := decodeHeader(data); header.IsTimeCredit() || f.isForeignOrigin(header.ID.Origin) {
		return errors.New("the entry has the request ID of a voter")
	}
	return nil
}

func (f *nonVoterFilter) verifyEntry(data []byte) (cosignatureCount int, err error) {
	f.verifyMutex.Lock()
	defer f.verifyMutex.Unlock()
	return f.dependencies.options.CheckNonVoterEntry(data)
}

func (f *nonVoterFilter) isForeignOrigin(origin uint64) bool {
	d := f.dependencies
	hasOrigin := func(id uint64) bool {
		status := d.peers.GetStatus(id)
		// A non-voting replica could report another's nonce as its own, and so have all of that one's requests refused.
		return status != nil && status.Boot.Nonce == origin && !d.isNonVoting(id)
	}
	return origin == d.directory.Manifest().Boot.Nonce ||
		slices.ContainsFunc(d.publisher.getState().Members.IDs, hasOrigin)
}
