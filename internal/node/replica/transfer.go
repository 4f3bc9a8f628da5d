package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const transferPollInterval = 5 * time.Millisecond

// isMemberReady must be called on a replica that is ready itself.
func (n *incarnation) isMemberReady(id uint64) bool {
	return id == n.resources.id || n.resources.peers.IsReady(id)
}

// findSuccessor returns the name of a ready voter other than the leader, preferably this replica's.
func (n *incarnation) findSuccessor(leaderID uint64) string {
	members := n.applier.getState().members
	for _, id := range append([]uint64{n.resources.id}, members.VoterIDs...) {
		if id != leaderID && members.IsVoter(id) && n.isMemberReady(id) {
			return members.FindMember(id).Name
		}
	}
	return n.resources.options.Name
}

func (n *incarnation) transferLeadership(ctx context.Context, name string) error {
	id := membership.ComputeID(name)
	if !n.applier.getState().members.IsVoter(id) {
		return protocol.Errorf(protocol.ReasonMalformed, "the cluster has no voter %q", name)
	}
	if !n.isMemberReady(id) {
		return protocol.Errorf(protocol.ReasonRecovering, "voter %q is not ready", name)
	}
	n.router.inbox.push(func(l *loop) { l.node.raw.TransferLeader(id) })
	if !n.waitForLeader(ctx, func(leaderID uint64) bool { return leaderID == id }) {
		return protocol.Errorf(protocol.ReasonOutcomeUnknown, "%q has not become the leader", name)
	}
	return nil
}

// waitForLeader reports whether an acceptable leader commits its first entry within two election timeouts.
func (n *incarnation) waitForLeader(ctx context.Context, isAcceptable func(leaderID uint64) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*n.resources.options.ElectionTimeout+n.resources.disk.getAllowance())
	defer cancel()
	for !isAcceptable(n.view.leaderID.Load()) || n.applier.getState().Term != n.view.term.Load() {
		if !service.Sleep(ctx, transferPollInterval) {
			return false
		}
	}
	return true
}

// handOverLeadership spares the cluster an election before a shutdown.
func (n *incarnation) handOverLeadership(ctx context.Context) {
	shared := n.resources
	if !n.isLeader() || !slices.ContainsFunc(n.applier.getState().members.VoterIDs, shared.peers.IsReady) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*shared.options.ElectionTimeout)
	defer cancel()
	n.router.inbox.push(func(l *loop) { l.leadership.transferToBestVoter() })
	if !n.waitForLeader(ctx, func(leaderID uint64) bool { return leaderID != shared.id && leaderID != raft.None }) {
		shared.options.Logger.Warn("no replica took over the leadership before the shutdown")
	}
}
