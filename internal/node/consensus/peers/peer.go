package peers

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pingInterval = 100 * time.Millisecond
	// unreadyPingInterval applies while either end is not ready. A replica needs an answer to become ready, and log
	// time can be stopped until the leader sees that change.
	unreadyPingInterval = 10 * time.Millisecond
	// maxUninterruptedPing covers the two round trips of 80 ms from a connection's certificate to its first answer.
	maxUninterruptedPing = 200 * time.Millisecond
	// maxResponsiveAge covers a pingInterval and two round trips of 80 ms.
	maxResponsiveAge = 300 * time.Millisecond
)

// Peer is the sending side of the link to another replica.
type Peer struct {
	ID   uint64
	Name string

	set     *Set
	address string
	stop    context.CancelFunc
	// Each sendQueue has its own TCP connection, so that votes and heartbeats never wait behind entries.
	control sendQueue
	bulk    sendQueue

	controlClient atomic.Pointer[peerapi.Client]
	// certificate is the one that the peer presented last.
	certificate atomic.Pointer[x509.Certificate]
	// reachableSince is when the control connection last had a certificate, or an answer after an interruption.
	reachableSince atomic.Pointer[time.Time]

	// Only the goroutine that pings writes the fields below.
	status    atomic.Pointer[peerapi.Status]
	roundTrip atomic.Int64
	// lastNeededIndex is the last NeededIndex other than 0. Unlike status, it outlasts a failure.
	lastNeededIndex atomic.Uint64
	// pingDuration is that of the last answered ping.
	pingDuration atomic.Int64
	padding      paddingSchedule
	// isSenderUnready means that this replica took part in Raft at the last ping, but was not ready.
	isSenderUnready bool
	// loggedFailure is the class of the failure that was logged since the last answer, or nil.
	loggedFailure *protocol.Reason
}

// Dial returns a new connection, which the caller closes.
func (p *Peer) Dial() (*peerapi.Client, error) { return p.dialAndNotify(func() {}) }

// dialAndNotify is Dial, and calls onCertificate whenever the peer presents a valid certificate chain.
func (p *Peer) dialAndNotify(onCertificate func()) (*peerapi.Client, error) {
	config := p.set.options.ClientTLS(p.Name)
	verifyChain := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyChain(state); err != nil {
			return err
		}
		onCertificate()
		p.certificate.Store(state.PeerCertificates[0])
		return p.checkCertificate()
	}
	config.DynamicRecordSizingDisabled = true // Small initial records would keep a padded ping from filling a packet.
	return peerapi.Dial(p.set.options.Dialer, p.address, config)
}

// GetCertificate returns the certificate that a peer has presented last, or nil.
func (s *Set) GetCertificate(id uint64) *x509.Certificate {
	if known := s.Find(id); known != nil {
		return known.certificate.Load()
	}
	return nil
}

func (p *Peer) checkCertificate() error { return p.set.options.CheckCertificate(p.certificate.Load()) }

func (p *Peer) run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := p.connect(ctx); err != nil {
			p.set.options.Logger.Error("cannot dial a peer", "peer", p.Name, "address", p.address, "error", err)
			return
		}
		if onReconnect := p.set.options.OnReconnect; onReconnect != nil && ctx.Err() == nil {
			onReconnect(p.Name)
		}
	}
}

// connect uses one pair of connections until a ping times out. New ones do not inherit TCP's retransmission backoff.
func (p *Peer) connect(ctx context.Context) error {
	control, err := p.dialAndNotify(func() { p.reachableSince.Store(new(time.Now())) })
	if err != nil {
		return err
	}
	defer control.Close()
	bulk, err := p.Dial()
	if err != nil {
		return err
	}
	defer bulk.Close()
	p.controlClient.Store(control)
	p.padding = paddingSchedule{} // A black hole must block the new connection at its first ping.
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { p.runSendQueue(ctx, control, p.control) })
	group.Go(func() { p.runSendQueue(ctx, bulk, p.bulk) })
	for ctx.Err() == nil && p.ping(ctx, control) {
		p.waitForNextPing(ctx, control)
	}
	cancel()
	group.Wait()
	return nil
}

// waitForNextPing ends early when a broken connection is established again.
func (p *Peer) waitForNextPing(ctx context.Context, client *peerapi.Client) {
	if client.IsEstablished() {
		service.Sleep(ctx, p.getPingInterval())
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pingInterval)
	defer cancel()
	client.WaitUntilEstablished(ctx)
}

func (p *Peer) getPingInterval() time.Duration {
	if status := p.status.Load(); status != nil && (!status.IsReady || p.isSenderUnready) {
		return unreadyPingInterval
	}
	return pingInterval
}

// getPingTimeout lets a ping on a slow link wait for a full congestion window. A new connection would only be slower.
func (p *Peer) getPingTimeout() time.Duration {
	timeout := p.set.options.PingTimeout
	return timeout + 2*min(time.Duration(p.pingDuration.Load()), timeout)
}

// ping reports whether the connections are worth keeping. One that is still being established always is.
func (p *Peer) ping(ctx context.Context, client *peerapi.Client) bool {
	options := &p.set.options
	callContext, cancel := context.WithTimeout(ctx, p.getPingTimeout())
	defer cancel()
	wasEstablished := client.IsEstablished()
	start := time.Now()
	own := options.GetStatus()
	p.isSenderUnready = own.Index != 0 && !own.IsReady
	own.PaddingSize = p.padding.takeSize(start)
	answer, err := client.Ping(callContext, own)
	elapsed := time.Since(start)
	answer.PingedPosition = own.Position
	isUsable := callContext.Err() == nil || !wasEstablished
	if err == nil {
		err = p.checkCertificate()
		isUsable = err == nil
	} else if !wasEstablished {
		p.padding = paddingSchedule{} // The connection's first ping may be the next one.
	}
	err = options.CheckAnswer(p, &answer, err)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		p.recordFailure(err)
	default:
		p.recordAnswer(&answer, elapsed)
	}
	return isUsable
}

// recordFailure logs the first failure, and each refusal with a new reason.
func (p *Peer) recordFailure(err error) {
	p.status.Store(nil)
	reason := protocol.GetReason(err)
	if p.loggedFailure == nil || (reason != "" && reason != *p.loggedFailure) {
		p.loggedFailure = &reason
		p.set.options.Logger.Warn("peer is unreachable", "peer", p.Name, "address", p.address, "error", err)
	}
}

func (p *Peer) recordAnswer(answer *peerapi.Status, elapsed time.Duration) {
	p.loggedFailure = nil
	answer.ReceivedAt = time.Now()
	p.pingDuration.Store(int64(elapsed))
	if min(elapsed, time.Since(*p.reachableSince.Load())) > maxUninterruptedPing {
		p.reachableSince.Store(new(answer.ReceivedAt))
	}
	if answer.NeededIndex != 0 {
		p.lastNeededIndex.Store(answer.NeededIndex)
	}
	if p.status.Swap(answer) == nil {
		p.set.options.Logger.Info("peer is reachable", "peer", p.Name)
	}
	// The estimate falls at once and rises slowly, so that it follows the distance and not the load.
	if previous := time.Duration(p.roundTrip.Load()); previous != 0 {
		elapsed = min(elapsed, previous+previous/16)
	}
	p.roundTrip.Store(int64(elapsed))
}
