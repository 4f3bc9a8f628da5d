package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/replica/membership"
	"arbiter/protocol"
)

// signersTopic names the statement whose payload is a protocol.SignerChange in JSON.
const signersTopic = "signers"

// ErrUnconfirmed refuses a change after which clients that pin the signers may accept no more roots.
var ErrUnconfirmed = protocol.Errorf(protocol.ReasonMalformed,
	"after this change, a majority of the voters is no longer a majority of the pinned signers, so bridges and "+
		"clients would refuse new roots; update their signers and pass that file as --network, "+
		"or pass --confirm-signer-change")

// memberEditor proposes changes of the membership.
type memberEditor struct {
	incarnation *incarnation
	statements  *certify.Statements
}

func (e memberEditor) addMember(ctx context.Context, member Member) error {
	applied := e.incarnation.applier.getState()
	if member.IsNonVoting && applied.rules.RuleVersion < protocol.RuleVersion2 {
		return newUpgradeError("a non-voting replica", applied.rules.RuleVersion)
	}
	if known := applied.members.FindMember(membership.ComputeID(member.Name)); known != nil {
		member.IsLearner = known.IsLearner
		if *known == member {
			return nil
		}
	}
	return e.commitChange(ctx, membership.Change{Kind: raftpb.ConfChangeAddLearnerNode, Member: member})
}

// removeMember is removeConfirmed unless the remaining voters could not certify a root for the usual pins.
func (e memberEditor) removeMember(ctx context.Context, name string) error {
	members := e.incarnation.applier.getState().members
	changed, err := members.Preview(newRemoval(name))
	if err != nil {
		return err
	}
	if members.IsVoter(membership.ComputeID(name)) && !members.KeepsUsualPins(changed.Signers) {
		return ErrUnconfirmed
	}
	return e.removeConfirmed(ctx, name)
}

func (e memberEditor) removeConfirmed(ctx context.Context, name string) error {
	current := e.incarnation
	ownName := current.resources.options.Name
	if name == ownName {
		// The leader stops sending to a removed member, which would then never learn the outcome.
		return protocol.Errorf(protocol.ReasonNoQuorum, "%q cannot remove itself: send the request to another replica", name)
	}
	if id := membership.ComputeID(name); id == current.view.leaderID.Load() {
		if err := current.transferLeadership(ctx, current.findSuccessor(id)); err != nil {
			return err
		}
	}
	return e.commitChange(ctx, newRemoval(name))
}

func newRemoval(name string) membership.Change {
	return membership.Change{Kind: raftpb.ConfChangeRemoveNode, Member: Member{Name: name}}
}

// commitChange returns once the change has been applied. It refuses one that would leave no ready majority.
func (e memberEditor) commitChange(ctx context.Context, change membership.Change) error {
	current := e.incarnation
	applied := current.applier.getState()
	changed, err := applied.members.Preview(change)
	if err != nil {
		return err
	}
	isUnready := func(id uint64) bool { return !current.isMemberReady(id) }
	readyIDs := slices.DeleteFunc(slices.Clone(changed.VoterIDs), isUnready)
	if len(readyIDs) < changed.GetMajority() {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the change would leave %d ready voters of %d",
			len(readyIDs), len(changed.VoterIDs))
	}
	if applied.rules.RuleVersion >= protocol.RuleVersion2 && !slices.Equal(changed.Signers, applied.members.Signers) {
		change.Signers, err = e.certifySigners(ctx, applied.members, changed.Signers)
		if err != nil {
			return err
		}
	}
	return current.pending.commit(ctx, raftpb.EntryConfChange, func(id requestID) ([]byte, error) {
		return encodeMemberChange(memberChange{id, change})
	})
}

// certifySigners collects the outgoing voters' signatures. They are published only if the change takes effect.
func (e memberEditor) certifySigners(
	ctx context.Context, outgoing *membership.Record, signers []protocol.Address,
) (*protocol.SignerChange, error) {
	signed := &protocol.SignerChange{Version: outgoing.GetNextSignerVersion(), Signers: signers}
	payload, err := json.Marshal(signed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout+e.incarnation.resources.disk.getAllowance())
	defer cancel()
	signed.Signatures, err = e.statements.Collect(ctx, outgoing, signersTopic, payload)
	return signed, err
}

// checkSignerChange accepts only a possible successor of the current set. L1 follows a certificate even if the cluster
// never commits its change, so the caller must not be able to choose the signers.
func (r *Replica) checkSignerChange(ctx context.Context, payload []byte) (protocol.Hash, error) {
	var change protocol.SignerChange
	if err := json.Unmarshal(payload, &change); err != nil {
		return protocol.Hash{}, err
	}
	if err := r.WaitForReadIndex(ctx); err != nil {
		return protocol.Hash{}, err
	}
	members := r.resources.publisher.getState().members
	if expected := members.GetNextSignerVersion(); change.Version != expected {
		return protocol.Hash{}, fmt.Errorf("signer version is %d, expected %d", change.Version, expected)
	}
	if !members.CanChangeSignersTo(change.Signers) {
		return protocol.Hash{}, fmt.Errorf("no change of one member yields the signers %v", change.Signers)
	}
	return r.Domain().HashSigners(change.Version, change.Signers), nil
}
