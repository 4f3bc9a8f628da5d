package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const transferPollInterval = 5 * time.Millisecond

// isMemberReady must be called on a replica that is ready itself.
func (n *Incarnation) isMemberReady(id uint64) bool {
	return id == n.dependencies.id || n.dependencies.peers.IsReady(id)
}

// CheckReadyMajority refuses a change after which the ready voters would be no majority.
func (n *Incarnation) CheckReadyMajority(changed *membership.Record) error {
	isUnready := func(id uint64) bool { return !n.isMemberReady(id) }
	readyIDs := slices.DeleteFunc(slices.Clone(changed.VoterIDs), isUnready)
	if len(readyIDs) < changed.GetMajority() {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the change would leave %d ready voters of %d",
			len(readyIDs), len(changed.VoterIDs))
	}
	return nil
}

// FindSuccessor returns the name of a ready voter other than the leader, preferably this replica's.
func (n *Incarnation) FindSuccessor(leaderID uint64) string {
	members := n.applier.getState().Members
	for _, id := range append([]uint64{n.dependencies.id}, members.VoterIDs...) {
		if id != leaderID && members.IsVoter(id) && n.isMemberReady(id) {
			return members.FindMember(id).Name
		}
	}
	return n.dependencies.options.Name
}

// TransferLeadership returns once the named voter leads.
func (n *Incarnation) TransferLeadership(ctx context.Context, name string) error {
	id := membership.ComputeID(name)
	if !n.applier.getState().Members.IsVoter(id) {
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
func (n *Incarnation) waitForLeader(ctx context.Context, isAcceptable func(leaderID uint64) bool) bool {
	timeout := 2*n.dependencies.options.ElectionTimeout + n.dependencies.disk.getSyncTimeoutMargin()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !isAcceptable(n.view.leaderID.Load()) || n.applier.getState().Term != n.view.term.Load() {
		if !service.Sleep(ctx, transferPollInterval) {
			return false
		}
	}
	return true
}

// handOverLeadership spares the cluster an election before a shutdown.
func (n *Incarnation) handOverLeadership(ctx context.Context) {
	d := n.dependencies
	if !n.IsLeader() || !slices.ContainsFunc(n.applier.getState().Members.VoterIDs, d.peers.IsReady) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*d.options.ElectionTimeout)
	defer cancel()
	n.router.inbox.push(func(l *loop) { l.slowLeader.transferToBestVoter() })
	if !n.waitForLeader(ctx, func(leaderID uint64) bool { return leaderID != d.id && leaderID != raft.None }) {
		d.options.Logger.Warn("no replica took over the leadership before the shutdown")
	}
}
