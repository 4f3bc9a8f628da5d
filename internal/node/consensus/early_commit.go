package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
)

// earlyCommitRoundTrip is the distance from which the saved round trip outweighs the fsync that reads can wait for.
const earlyCommitRoundTrip = 5 * time.Millisecond

// earlyCommit lets distant followers commit without the leader's confirmation, which saves them a round trip.
//
// A voter announces its last durable entry of the current term to the followers, in a MsgAppResp. A follower then
// applies the leader's own rule: such an entry is committed once a majority has it on disk. It commits nothing that the
// leader has not announced, and the leader makes every read wait for all that it has announced. Reads therefore stay
// linearizable although the leader's commit index can be behind a follower's. See journal/distant-replicas.md.
type earlyCommit struct {
	node *raftNode
	// isDistant makes a leader announce its entries.
	isDistant bool
	// confChangeIndex bounds the indexes of the configuration changes in the log.
	confChangeIndex uint64

	// term is the term to which durableIndexes belongs.
	term uint64
	// durableIndexes holds the last announcement of each voter, this replica included.
	durableIndexes map[uint64]uint64
	// minReadIndexes holds the leader's last announcement as of the arrival of each unanswered read request.
	minReadIndexes map[readKey]uint64
}

// readKey identifies a read request. It includes the sender, because a non-voting replica can copy another's request.
type readKey struct {
	senderID uint64
	request  string
}

func newEarlyCommit(node *raftNode, lastIndex uint64) *earlyCommit {
	return &earlyCommit{
		node: node, confChangeIndex: lastIndex, durableIndexes: map[uint64]uint64{},
		minReadIndexes: map[readKey]uint64{},
	}
}

func (c *earlyCommit) advanceTerm(term uint64) {
	if term > c.term {
		c.term = term
		clear(c.durableIndexes)
	}
}

// observeMessage must see each message before Raft does.
func (c *earlyCommit) observeMessage(message *raftpb.Message) {
	node := c.node
	switch from := message.GetFrom(); message.GetType() {
	case raftpb.MsgAppResp:
		c.advanceTerm(message.GetTerm())
		if message.GetTerm() == c.term && !message.GetReject() && from != node.id {
			c.durableIndexes[from] = max(c.durableIndexes[from], message.GetIndex())
		}
	case raftpb.MsgReadIndex:
		if announced := c.durableIndexes[node.id]; node.isLeader() && announced > node.status.GetCommit() {
			// This replica's own requests have no sender.
			key := readKey{cmp.Or(from, node.id), string(message.GetEntries()[0].GetData())}
			c.minReadIndexes[key] = announced
		}
	}
}

// observeEntries must see each entry before the log writer does.
func (c *earlyCommit) observeEntries(entries []*raftpb.Entry) {
	for _, appended := range entries {
		if appended.GetType() == raftpb.EntryConfChange {
			c.confChangeIndex = max(c.confChangeIndex, appended.GetIndex())
		}
	}
}

// raiseReadIndex returns the index for which a read must wait, given Raft's answer.
func (c *earlyCommit) raiseReadIndex(senderID uint64, request []byte, index uint64) uint64 {
	key := readKey{senderID, string(request)}
	minIndex := c.minReadIndexes[key]
	delete(c.minReadIndexes, key)
	return max(index, minIndex)
}

// discardReadRequests must be called only after Raft's answers have been dispatched, since a leader can answer and
// step down in one iteration.
func (c *earlyCommit) discardReadRequests() {
	if !c.node.isLeader() {
		clear(c.minReadIndexes)
	}
}

// advanceCommit announces this replica's progress, and commits what a majority has announced.
func (c *earlyCommit) advanceCommit() {
	node := c.node
	term := node.status.GetTerm()
	leaderID := node.status.Lead
	c.advanceTerm(term)
	isEnabled := c.durableIndexes[leaderID] != 0
	if node.isLeader() {
		isEnabled = c.isDistant
	}
	if !isEnabled || term != c.term {
		return
	}
	applied := node.getApplied()
	lastIndex, _ := node.log.LastIndex()
	if !applied.Members.IsVoter(node.id) || !node.hasDurableEntry(lastIndex, term) {
		return
	}
	if lastIndex > c.durableIndexes[node.id] {
		c.durableIndexes[node.id] = lastIndex
		c.announceIndex(applied.Members, lastIndex)
	}
	// The majority is certain only while every configuration change in the log has been applied.
	if node.isLeader() || applied.Index < c.confChangeIndex {
		return
	}
	index := min(c.getMajorityIndex(applied.Members), c.durableIndexes[leaderID], lastIndex)
	if index > node.status.GetCommit() && node.hasDurableEntry(index, term) {
		_ = node.raw.Step(&raftpb.Message{ // It fails only for responses.
			Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, To: &node.id, Term: &term, Commit: &index,
		})
	}
}

func (c *earlyCommit) announceIndex(members *membership.Record, index uint64) {
	node := c.node
	if !node.isLeader() && members.GetMajority() <= 2 {
		return // Each follower is a majority together with the leader.
	}
	for _, id := range members.VoterIDs {
		if id != node.id && id != node.status.Lead {
			node.router.sendMessages(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: &node.id, To: &id, Term: new(c.term), Index: &index,
			})
		}
	}
}

func (c *earlyCommit) getMajorityIndex(members *membership.Record) uint64 {
	indexes := make([]uint64, len(members.VoterIDs))
	for position, id := range members.VoterIDs {
		indexes[position] = c.durableIndexes[id]
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-members.GetMajority()]
}
