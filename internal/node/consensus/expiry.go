package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A forwarded proposal that the network delays could take effect after its client was told outcome_unknown, and after
// the retry was rejected. So the leader drops a proposal that arrives after its deadline, and the sender abandons none
// before that.
//
// Raft ignores RejectHint in requests. A leader's appends and heartbeats carry its uptime there, and a proposal its
// deadline on that clock. Earlier versions send 0, which means no deadline.

// lifetimePerByte extends a proposal's lifetime for its own bytes and those that are queued before it, at 2 MB/s.
const lifetimePerByte = 500 * time.Nanosecond

// leaderUptime is a follower's lower bound of the leader's uptime. The Raft loop owns it.
type leaderUptime struct {
	// offset is the uptime of the leader of term minus this host's, less the transit time of one message.
	term   uint64
	offset time.Duration
}

func carriesUptime(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
}

// observeMessage prefers heartbeats, which never wait behind entries.
func (u *leaderUptime) observeMessage(message *raftpb.Message, now time.Duration) {
	term := message.GetTerm()
	isNewer := term > u.term || (term == u.term && message.GetType() == raftpb.MsgHeartbeat)
	if carriesUptime(message) && message.GetRejectHint() != 0 && isNewer {
		*u = leaderUptime{term: term, offset: time.Duration(message.GetRejectHint()) - now}
	}
}

// setDeadline makes a proposal expire no later than at this host's uptime expiresAt.
func (u *leaderUptime) setDeadline(message *raftpb.Message, expiresAt time.Duration) {
	if message.GetTerm() == u.term {
		message.RejectHint = new(uint64(expiresAt + u.offset))
	}
}

// hasExpired must run on the leader for which the proposal was sent.
func hasExpired(message *raftpb.Message, now time.Duration) bool {
	deadline := time.Duration(message.GetRejectHint())
	return deadline != 0 && now >= deadline
}
