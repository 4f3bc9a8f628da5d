package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
)

// router connects an incarnation's goroutines with each other and with the peers. No method blocks.
type router struct {
	id     uint64
	peers  *peers.Set
	sender *peers.Sender
	// inbox holds work for the Raft loop, appends for the log writer and commits for the applier.
	inbox   *queue[func(*loop)]
	appends *queue[*raftpb.Message]
	commits *queue[*raftpb.Message]
}

func newRouter(
	id uint64, peerSet *peers.Set, done <-chan struct{}, checkResponse func(string, peerapi.HandshakeResponse) error,
) *router {
	r := &router{
		id: id, peers: peerSet,
		inbox: newQueue[func(*loop)](), appends: newQueue[*raftpb.Message](), commits: newQueue[*raftpb.Message](),
	}
	r.sender = &peers.Sender{Done: done, CheckResponse: checkResponse, ReportUnreachable: func(id uint64) {
		r.inbox.push(func(l *loop) { l.node.raw.ReportUnreachable(id) })
	}}
	return r
}

// sendMessages takes ownership of messages, which can be addressed to this replica, its log writer or its applier.
func (r *router) sendMessages(messages ...*raftpb.Message) {
	for _, message := range messages {
		switch {
		case message.GetType() == raftpb.MsgStorageAppend:
			r.appends.push(message)
		case message.GetType() == raftpb.MsgStorageApply:
			r.commits.push(message)
		case message.GetTo() == r.id:
			r.receiveMessage(message)
		default:
			r.peers.Send(r.sender, message)
		}
	}
}

func (r *router) receiveMessage(message *raftpb.Message) {
	r.inbox.push(func(l *loop) { l.step(message) })
}

// receiveAfterSync is receiveMessage once the writes that Raft has requested so far are durable.
func (r *router) receiveAfterSync(message *raftpb.Message) {
	r.inbox.push(func(*loop) { r.appends.push(&raftpb.Message{Responses: []*raftpb.Message{message}}) })
}
