package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
)

const (
	laneCapacity      = 4096
	reconnectInterval = 20 * time.Millisecond
)

// raftMethod carries Raft messages from the caller, after the server has accepted its greeting.
var raftMethod = transport.Method[greeting, verdict]{Name: "/arbiter.Peer/Raft", Role: pki.RoleReplica}

// peer is the sending side of the link to another replica.
type peer struct {
	replica       *Replica
	id            uint64
	name, address string
	stop          context.CancelFunc
	// Each lane has its own TCP connection, so that votes and heartbeats never wait behind entries.
	control, bulk lane

	controlConnection atomic.Pointer[grpc.ClientConn]
	report            atomic.Pointer[report]
	roundTrip         atomic.Int64
	// isFailureLogged belongs to the goroutine that pings.
	isFailureLogged bool
}

type lane chan outgoing

type outgoing struct {
	sender  *session
	message *raftpb.Message
}

func newLane() lane { return make(lane, laneCapacity) }

func (p *peer) dial() (*grpc.ClientConn, error) {
	return transport.Dial(p.address, p.replica.options.ClientTLS(p.name))
}

func (p *peer) run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := p.connect(ctx); err != nil {
			p.replica.options.Logger.Error("cannot dial a peer", "peer", p.name, "address", p.address, "error", err)
			return
		}
	}
}

// connect uses one pair of connections until a ping times out. New ones do not inherit TCP's retransmission backoff.
func (p *peer) connect(ctx context.Context) error {
	control, err := p.dial()
	if err != nil {
		return err
	}
	defer control.Close()
	bulk, err := p.dial()
	if err != nil {
		return err
	}
	defer bulk.Close()
	p.controlConnection.Store(control)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { p.runLane(ctx, control, p.control) })
	group.Go(func() { p.runLane(ctx, bulk, p.bulk) })
	p.pingUntilTimeout(ctx, control)
	cancel()
	group.Wait()
	return nil
}

func (p *peer) runLane(ctx context.Context, connection *grpc.ClientConn, messages lane) {
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, reconnectInterval) {
		if s := p.replica.session.Load(); s != nil {
			err := p.streamMessages(ctx, s, connection, messages)
			p.replica.options.Logger.Debug("peer stream ended", "peer", p.name, "error", err)
			s.inbox.push(func(l *loop) { l.node.ReportUnreachable(p.id) })
		}
		for len(messages) > 0 {
			<-messages
		}
	}
}

func (p *peer) streamMessages(ctx context.Context, s *session, connection *grpc.ClientConn, messages lane) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.ctx, func() { cancel(nil) })()
	stream, err := p.openStream(ctx, s, connection, messages == p.control)
	if err != nil {
		return err
	}
	go func() { cancel(stream.RecvMsg(new(verdict))) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case next := <-messages:
			if next.sender != s {
				continue
			}
			if err := stream.SendMsg(next.message); err != nil {
				return err
			}
		}
	}
}

// openStream ends the session if the peer has seen this replica further ahead than it was at its start.
func (p *peer) openStream(ctx context.Context, s *session, connection *grpc.ClientConn, isControl bool) (transport.Stream, error) {
	hello := s.greeting
	hello.IsControl = isControl
	stream, err := raftMethod.Open(ctx, connection, hello)
	if err != nil {
		return nil, err
	}
	var answer verdict
	if err = stream.RecvMsg(&answer); err == nil && answer.Rollback != "" {
		err = fmt.Errorf("%w: %s %s", errRolledBack, p.name, answer.Rollback)
		s.end(err)
	}
	return stream, err
}

// receiveMessages is the receiving side of one lane.
func (r *Replica) receiveMessages(hello greeting, stream transport.Stream) error {
	s, err := r.getSession()
	if err != nil {
		return err
	}
	if err := s.checkClusterID(hello.ClusterID); err != nil {
		return err
	}
	name := getCallerName(stream.Context())
	answer, id := r.progress.admit(name, hello.Start), getMemberID(name)
	if err := stream.SendMsg(answer); err != nil || answer.Rollback != "" {
		return err
	}
	if hello.IsControl {
		defer s.inbox.push(func(l *loop) { l.handleDisconnect(id) })
	}
	for {
		message := new(raftpb.Message)
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		if s.ctx.Err() != nil || !r.progress.observe(name, hello.Start.Boot, message) {
			return errSessionEnded
		}
		if message.GetType() == raftpb.MsgVoteResp {
			// The peers' votes alone can be a majority, and a leader must have its own term on disk.
			s.receiveAfterSync(message)
		} else {
			s.receive(message)
		}
	}
}

func getCallerName(ctx context.Context) string { return pki.GetName(transport.GetCaller(ctx)) }
