package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/protocol"
)

var errNonVoting = protocol.Errorf(protocol.ReasonNoQuorum,
	"a non-voting replica cannot change the cluster: send the request to a voter")

// isNonVoting reports whether the replica with the ID never gets a vote. Its certificate says so even while it is no
// member, or while this replica has no state. The membership covers certificates from before rule version 3.
func (r *resources) isNonVoting(id uint64) bool {
	if _, ok := r.nonVotingIDs.Load(id); ok {
		return true
	}
	member := r.publisher.getState().members.FindMember(id)
	return member != nil && member.IsNonVoting
}

// nonVoterFilter lets a non-voting replica, which faces the public, send nothing but acknowledgements, read requests
// and what a client could submit. It runs on the goroutines of the peers' streams.
type nonVoterFilter struct {
	resources *resources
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
	case kind == raftpb.MsgProp && len(entries) == 1 && hasCommands(entries[0]):
		return f.checkEntry(senderID, entries[0].GetData())
	default:
		return fmt.Errorf("a non-voting replica must not send this %v", kind)
	}
}

func (f *nonVoterFilter) checkEntry(senderID uint64, data []byte) error {
	decoded, err := decodeEntry(data)
	if err != nil {
		return err
	}
	if f.isForeignOrigin(senderID, decoded.id.Origin) {
		return errors.New("the entry has the request ID of another replica")
	}
	domain := f.resources.options.Domain
	f.verifyMutex.Lock()
	defer f.verifyMutex.Unlock()
	for _, command := range decoded.commands {
		identified, err := domain.Identify(command.Submission) // It refuses internal commands.
		if err != nil {
			return err
		}
		if identified.ID != command.ID || identified.ClaimID != command.ClaimID {
			return fmt.Errorf("the hashes of command %s do not match its content", command.ID)
		}
		if err := domain.VerifySignature(identified); err != nil {
			return err
		}
	}
	return nil
}

func (f *nonVoterFilter) isForeignOrigin(senderID, origin uint64) bool {
	shared := f.resources
	hasOrigin := func(id uint64) bool {
		status := shared.peers.GetStatus(id)
		return id != senderID && status != nil && status.Boot.Nonce == origin
	}
	return origin == shared.directory.Manifest().Boot.Nonce ||
		slices.ContainsFunc(shared.publisher.getState().members.IDs, hasOrigin)
}
