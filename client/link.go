package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
)

// subscriptionID is the ID of a link's subscribe request, and equals that of a decoded notification.
const subscriptionID = 0

// errStalled means that the response is overdue. It can still arrive, so the caller may wait again.
var errStalled = errors.New("timeout")

// link multiplexes calls over one connection. It stalls while the replica is silent, and closes when the replica
// reports that it is not ready, or is silent and nobody waits for it any more.
type link struct {
	conn          *wsconn.Conn
	endpointIndex int
	idleTimeout   time.Duration
	lifetime      context.Context
	cancel        context.CancelCauseFunc
	// notifications is unbuffered, so a slow consumer causes TCP backpressure.
	notifications chan jsonrpc.Response
	lastID        atomic.Uint64
	isStalled     atomic.Bool
	// attemptCount is the number of attempts that wait for a response on this link.
	attemptCount atomic.Int32

	mutex sync.Mutex
	// pending is nil once the link has closed.
	pending map[uint64]pendingCall
	liveness
}

type pendingCall struct {
	// response receives errStalled at most once, and then the response.
	response chan jsonrpc.Response
	sentAt   time.Time
	// canHedge means that the caller has another endpoint to try, so the call stalls before its link does.
	canHedge  bool
	isStalled bool
}

// encodeFunc returns the message of a request with the given ID.
type encodeFunc func(id uint64) (wsconn.Message, error)

func startLink(ctx context.Context, conn *wsconn.Conn, endpointIndex int, idleTimeout, roundTrip time.Duration) *link {
	l := &link{
		conn: conn, endpointIndex: endpointIndex, idleTimeout: idleTimeout,
		notifications: make(chan jsonrpc.Response), pending: map[uint64]pendingCall{},
		liveness: newLiveness(roundTrip),
	}
	l.lifetime, l.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(l.lifetime, l.failPendingCalls)
	go func() { l.cancel(l.deliverResponses()) }()
	return l
}

func (l *link) isClosed() bool { return l.lifetime.Err() != nil }
func (l *link) isUsable() bool { return !l.isClosed() && !l.isStalled.Load() }

// sendRequest queues one request. If that fails, the error is the response of the call.
func (l *link) sendRequest(canHedge bool, encode encodeFunc) pendingCall {
	id := l.lastID.Add(1)
	call := pendingCall{response: make(chan jsonrpc.Response, 2), sentAt: time.Now(), canHedge: canHedge}
	message, err := encode(id)
	if err == nil && !l.registerCall(id, call) {
		err = newUnreachableError(l.conn.RemoteAddr().String(), context.Cause(l.lifetime))
	}
	if err != nil {
		call.response <- jsonrpc.Response{Err: err}
	} else {
		l.conn.Send(message)
	}
	return call
}

// waitForResult returns the encoded result of a call. It returns errStalled if hedge fires first, and may be called
// again after that error.
func (l *link) waitForResult(ctx context.Context, call pendingCall, hedge <-chan time.Time) ([]byte, error) {
	select {
	case response := <-call.response:
		return response.Result, response.Err
	case <-hedge:
		return nil, newConnectionError(l.conn, errStalled)
	case <-ctx.Done():
		// The call stays registered, so that calls with short deadlines still detect a silent replica.
		return nil, newConnectionError(l.conn, ctx.Err())
	}
}

func (l *link) registerCall(id uint64, call pendingCall) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending == nil {
		return false
	}
	l.pending[id] = call
	l.startChecks()
	return true
}

func (l *link) deliverResponses() error {
	for {
		response, err := readResponse(l.conn)
		switch {
		case err != nil:
			return err
		case response.ID == readinessProbeID && response.Err != nil:
			return response.Err
		case response.ID == subscriptionID && l.lastID.Load() > 0:
			return errors.Join(errors.New("the replica sent a response without an ID"), response.Err)
		case response.ID == subscriptionID:
			select {
			case l.notifications <- response:
			case <-l.lifetime.Done():
			}
		default:
			if response.ID == delayProbeID {
				l.recordProbeDelay()
			}
			l.deliverResponse(response)
		}
	}
}

func (l *link) deliverResponse(response jsonrpc.Response) {
	l.mutex.Lock()
	call, isPending := l.pending[response.ID]
	delete(l.pending, response.ID)
	l.isStalled.Store(false)
	l.mutex.Unlock()
	if isPending {
		call.response <- response
	}
}

func (l *link) failPendingCalls() {
	l.mutex.Lock()
	pending := l.pending
	l.pending = nil
	l.mutex.Unlock()
	err := newConnectionError(l.conn, context.Cause(l.lifetime))
	for _, call := range pending {
		call.response <- jsonrpc.Response{Err: err}
	}
	_ = l.conn.Close()
}
