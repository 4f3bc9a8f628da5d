package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// memberEditor proposes changes of the membership.
type memberEditor struct {
	incarnation *consensus.Incarnation
	replica     *Replica
}

func (e memberEditor) addMember(ctx context.Context, member Member) error {
	applied := e.incarnation.GetState()
	if member.IsNonVoting && applied.RuleVersion < protocol.RuleVersion2 {
		return newUpgradeError("a non-voting replica", applied.RuleVersion)
	}
	if known := applied.Members.FindMember(membership.ComputeID(member.Name)); known != nil {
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
		if err := approvals.checkFutureVoter(applied.Members, member.Signer); err != nil {
			return err
		}
	}
	return e.commitChange(ctx, membership.Change{Kind: raftpb.ConfChangeAddLearnerNode, Member: member})
}

// removeMember also revokes the TLS certificate that the member has presented last, if this process has seen one.
func (e memberEditor) removeMember(ctx context.Context, name string) (hasRevokedCertificate bool, _ error) {
	current := e.incarnation
	ownName := e.replica.options.Name
	if name == ownName {
		// The leader stops sending to a removed member, which would then never learn the outcome.
		return false, protocol.Errorf(protocol.ReasonNoQuorum,
			"%q cannot remove itself: send the request to another replica", name)
	}
	if id := membership.ComputeID(name); id == current.GetLeaderID() {
		if err := current.TransferLeadership(ctx, current.FindSuccessor(id)); err != nil {
			return false, err
		}
	}
	removal := membership.Change{Kind: raftpb.ConfChangeRemoveNode, Member: Member{Name: name}}
	if certificate := e.replica.host.GetPeers().GetCertificate(membership.ComputeID(name)); certificate != nil {
		removal.Certificate = pki.GetSerial(certificate)
	}
	return removal.Certificate != protocol.Hash{}, e.commitChange(ctx, removal)
}

// commitChange returns once the change has been applied.
func (e memberEditor) commitChange(ctx context.Context, change membership.Change) error {
	applied := e.incarnation.GetState()
	changed, err := applied.Members.Preview(change)
	if err != nil {
		return err
	}
	if !slices.Equal(changed.Signers, applied.Members.Signers) {
		change.Signers, err = e.prepareVoterChange(ctx, applied, change.Member, changed)
		if err != nil {
			return err
		}
	}
	return e.incarnation.CommitMemberChange(ctx, change)
}

// prepareVoterChange returns the certificate of the changed signers. It refuses to leave no ready majority.
func (e memberEditor) prepareVoterChange(
	ctx context.Context, applied *consensus.AppliedState, member Member, changed *membership.Record,
) (*protocol.SignerChange, error) {
	if err := e.incarnation.CheckReadyMajority(changed); err != nil {
		return nil, err
	}
	// A promotion can raise a certificate's majority. The removal of a stolen key must wait for nothing.
	if len(changed.Signers) > len(applied.Members.Signers) {
		if err := e.replica.roots.CheckSigningMajority(ctx, changed); err != nil {
			return nil, err
		}
	}
	if applied.RuleVersion < protocol.RuleVersion2 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, e.incarnation.GetProposalTimeout())
	defer cancel()
	return e.replica.certifySigners(ctx, applied.Members, member, changed.Signers)
}
