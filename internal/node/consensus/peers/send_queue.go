package peers

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	sendQueueCapacity = 4096
	reconnectInterval = 20 * time.Millisecond
	// responseTimeoutFactor covers the two round trips that follow the certificate, and bounds a faulty peer's delay.
	responseTimeoutFactor = 4
)

// Sender is one run of a Raft node. Its messages travel only on streams that were opened with its handshake.
type Sender struct {
	Handshake peerapi.HandshakeRequest
	// Done is closed when the run has ended.
	Done <-chan struct{}
	// CheckResponse returns an error if the named peer must get no messages.
	CheckResponse     func(name string, response peerapi.HandshakeResponse) error
	ReportUnreachable func(id uint64)
}

type sendQueue chan outgoing

type outgoing struct {
	sender  *Sender
	message *raftpb.Message
}

func newSendQueue() sendQueue { return make(sendQueue, sendQueueCapacity) }

// SetSender selects the sender for which streams are opened. Nil selects none.
func (s *Set) SetSender(sender *Sender) { s.sender.Store(sender) }

// Send takes ownership of message, and never blocks. Raft tolerates the loss of any message.
func (s *Set) Send(sender *Sender, message *raftpb.Message) {
	receiver := s.Find(message.GetTo())
	if receiver == nil {
		return
	}
	target := receiver.control
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgProp, peerapi.MsgProbe, peerapi.MsgProbeResp:
		target = receiver.bulk
	default:
	}
	select {
	case target <- outgoing{sender, message}:
	default:
	}
}

// ExchangeHandshake passes sender the peer's response, and reports whether the peer has responded or refused. A peer
// that presents its certificate within contactTimeout is reachable, and gets responseTimeoutFactor times as long.
func (p *Peer) ExchangeHandshake(ctx context.Context, sender *Sender, contactTimeout time.Duration) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, responseTimeoutFactor*contactTimeout)
	defer cancel()
	contactTimer := time.AfterFunc(contactTimeout, cancel)
	defer contactTimer.Stop()
	client, err := p.dialAndNotify(func() { contactTimer.Stop() })
	if err != nil {
		return false
	}
	defer client.Close()
	_, err = p.openStream(ctx, sender, client, false)
	_, isRefusal := errors.AsType[*protocol.Error](err)
	return err == nil || isRefusal
}

func (p *Peer) runSendQueue(ctx context.Context, client *peerapi.Client, messages sendQueue) {
	for ctx.Err() == nil {
		if sender := p.set.sender.Load(); sender != nil {
			err := p.streamMessages(ctx, sender, client, messages)
			p.set.options.Logger.Debug("peer stream ended", "peer", p.Name, "error", err)
			sender.ReportUnreachable(p.ID)
		}
		for len(messages) > 0 {
			<-messages
		}
		service.Sleep(ctx, reconnectInterval)
	}
}

func (p *Peer) streamMessages(ctx context.Context, sender *Sender, client *peerapi.Client, messages sendQueue) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-sender.Done:
			cancel(nil)
		case <-ctx.Done():
		}
	}()
	stream, err := p.openStream(ctx, sender, client, messages == p.control)
	if err != nil {
		return err
	}
	go func() { cancel(stream.WaitForEnd()) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case next := <-messages:
			if next.sender != sender {
				continue
			}
			if err := stream.Send(next.message); err != nil {
				return err
			}
		}
	}
}

func (p *Peer) openStream(
	ctx context.Context, sender *Sender, client *peerapi.Client, isControl bool,
) (peerapi.RaftStream, error) {
	request := sender.Handshake
	request.IsControl = isControl
	stream, response, err := client.OpenRaftStream(ctx, request)
	if err != nil {
		return stream, err
	}
	return stream, sender.CheckResponse(p.Name, response)
}
