package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// memberEditor proposes changes of the membership.
type memberEditor struct {
	incarnation *incarnation
	replica     *Replica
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
	if !member.IsNonVoting {
		approvals, err := e.replica.loadSignerApprovals()
		if err != nil {
			return err
		}
		if err := approvals.checkFutureVoter(applied.members, member.Signer); err != nil {
			return err
		}
	}
	return e.commitChange(ctx, membership.Change{Kind: raftpb.ConfChangeAddLearnerNode, Member: member})
}

// removeMember also revokes the TLS certificate that the member has presented last.
func (e memberEditor) removeMember(ctx context.Context, name string) error {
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
	removal := membership.Change{Kind: raftpb.ConfChangeRemoveNode, Member: Member{Name: name}}
	if certificate := current.resources.peers.GetCertificate(membership.ComputeID(name)); certificate != nil {
		removal.Certificate = pki.GetSerial(certificate)
	}
	return e.commitChange(ctx, removal)
}

// commitChange returns once the change has been applied.
func (e memberEditor) commitChange(ctx context.Context, change membership.Change) error {
	applied := e.incarnation.applier.getState()
	changed, err := applied.members.Preview(change)
	if err != nil {
		return err
	}
	if !slices.Equal(changed.Signers, applied.members.Signers) {
		change.Signers, err = e.prepareVoterChange(ctx, applied, change.Member, changed)
		if err != nil {
			return err
		}
	}
	return e.proposeChange(ctx, change)
}

func (e memberEditor) proposeChange(ctx context.Context, change membership.Change) error {
	return e.incarnation.pending.commit(ctx, raftpb.EntryConfChange, func(id requestID) ([]byte, error) {
		return encodeMemberChange(memberChange{id, change})
	})
}

// prepareVoterChange returns the certificate of the changed signers. It refuses to leave no ready majority.
func (e memberEditor) prepareVoterChange(
	ctx context.Context, applied *appliedState, member Member, changed *membership.Record,
) (*protocol.SignerChange, error) {
	isUnready := func(id uint64) bool { return !e.incarnation.isMemberReady(id) }
	readyIDs := slices.DeleteFunc(slices.Clone(changed.VoterIDs), isUnready)
	if len(readyIDs) < changed.GetMajority() {
		return nil, protocol.Errorf(protocol.ReasonNoQuorum, "the change would leave %d ready voters of %d",
			len(readyIDs), len(changed.VoterIDs))
	}
	if applied.rules.RuleVersion < protocol.RuleVersion2 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout+e.incarnation.resources.disk.getAllowance())
	defer cancel()
	return e.replica.certifySigners(ctx, applied.members, member, changed.Signers)
}
