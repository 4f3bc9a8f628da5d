package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const transferPollInterval = 5 * time.Millisecond

func (r *Replica) registerAdmin(server *transport.Server) {
	listMethod.HandleCall(server, func(context.Context, struct{}) (Membership, error) { return r.getMembership(), nil })
	addMethod.HandleCall(server, newAdminHandler(r, (*session).addMember))
	removeMethod.HandleCall(server, newAdminHandler(r, (*session).removeMember))
	transferMethod.HandleCall(server, newAdminHandler(r, (*session).transferLeadership))
	backupMethod.HandleStream(server, r.sendSnapshot)
}

// newAdminHandler runs an operation on up-to-date state, and answers with the resulting membership.
func newAdminHandler[T any](r *Replica, operate func(*session, context.Context, T) error) func(context.Context, T) (Membership, error) {
	return func(ctx context.Context, request T) (Membership, error) {
		s, err := r.getReadySession()
		if err != nil {
			return Membership{}, err
		}
		if err := s.barriers.wait(ctx, scopeState); err != nil {
			return Membership{}, err
		}
		err = operate(s, ctx, request)
		return r.getMembership(), err
	}
}

func (r *Replica) getMembership() Membership {
	membership := Membership{Status: r.GetStatus(), Addresses: map[string]string{}}
	for _, member := range r.published.Load().cluster.Members {
		membership.Addresses[member.Name] = member.Address
	}
	return membership
}

func (s *session) commitMemberChange(ctx context.Context, kind raftpb.ConfChangeType, member Member) error {
	changed, err := s.applied.Load().cluster.applyChange(kind, member)
	if err != nil {
		return err
	}
	readyIDs := slices.DeleteFunc(slices.Clone(changed.voterIDs), func(id uint64) bool { return !s.isReady(id) })
	if len(readyIDs) < protocol.Majority(len(changed.voterIDs)) {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the change would leave %d ready voters of %d", len(readyIDs), len(changed.voterIDs))
	}
	return s.proposals.commit(ctx, raftpb.EntryConfChange, func(id requestID) ([]byte, error) {
		return encodeMemberChange(kind, memberChange{ID: id, Member: member})
	})
}

func (s *session) isReady(id uint64) bool { return id == s.id || s.peers.isReady(id) }

func (s *session) addMember(ctx context.Context, member Member) error {
	known := s.applied.Load().cluster.find(getMemberID(member.Name))
	if known != nil && known.Address == member.Address && known.Signer == member.Signer {
		return nil
	}
	return s.commitMemberChange(ctx, raftpb.ConfChangeAddLearnerNode, member)
}

func (s *session) removeMember(ctx context.Context, name string) error {
	id := getMemberID(name)
	if id == s.id {
		// The leader stops sending to a removed member, which would then never learn the outcome.
		return protocol.Errorf(protocol.ReasonNoQuorum, "%q cannot remove itself: send the request to another replica", name)
	}
	if id == s.leaderID.Load() {
		if err := s.transferLeadership(ctx, s.options.Name); err != nil {
			return err
		}
	}
	return s.commitMemberChange(ctx, raftpb.ConfChangeRemoveNode, Member{Name: name})
}

func (s *session) transferLeadership(ctx context.Context, name string) error {
	id := getMemberID(name)
	if !slices.Contains(s.applied.Load().cluster.voterIDs, id) {
		return protocol.Errorf(protocol.ReasonMalformed, "the cluster has no voter %q", name)
	}
	if !s.isReady(id) {
		return protocol.Errorf(protocol.ReasonRecovering, "voter %q is not ready", name)
	}
	s.inbox.push(func(l *loop) { l.node.TransferLeader(id) })
	if !s.waitForLeader(ctx, func(leaderID uint64) bool { return leaderID == id }) {
		return protocol.Errorf(protocol.ReasonOutcomeUnknown, "%q has not become the leader", name)
	}
	return nil
}

// waitForLeader reports whether an acceptable leader commits its first entry within two election timeouts.
func (s *session) waitForLeader(ctx context.Context, isAcceptable func(leaderID uint64) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*s.options.ElectionTimeout)
	defer cancel()
	for !isAcceptable(s.leaderID.Load()) || s.applied.Load().Term != s.term.Load() {
		if !service.Sleep(ctx, transferPollInterval) {
			return false
		}
	}
	return true
}

func (r *Replica) handOverLeadership(ctx context.Context) {
	s := r.session.Load()
	if s == nil || s.leaderID.Load() != s.id || !slices.ContainsFunc(s.applied.Load().cluster.voterIDs, r.peers.isReady) {
		return
	}
	s.inbox.push((*loop).transferToBestVoter)
	if !s.waitForLeader(ctx, func(leaderID uint64) bool { return leaderID != s.id && leaderID != raft.None }) {
		r.options.Logger.Warn("no replica took over the leadership before the shutdown")
	}
}
