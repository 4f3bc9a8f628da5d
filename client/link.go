package client

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
)

const (
	// checksPerTimeout is the number of liveness checks, or of stream heartbeats, per failover timeout.
	checksPerTimeout = 3
	probeID          = math.MaxInt64
)

// link multiplexes calls over one connection, and closes it when the replica is silent or reports that it is not ready.
type link struct {
	conn            *wsconn.Conn
	failoverTimeout time.Duration
	lifetime        context.Context
	cancel          context.CancelCauseFunc
	lastID          atomic.Uint64

	mutex sync.Mutex
	// pending is nil once the link has closed.
	pending map[uint64]pendingCall
	// silentCheckCount counts checks instead of elapsed time, so that a paused client does not blame the replica.
	silentCheckCount int
	isCheckScheduled bool
}

type pendingCall struct {
	response chan jsonrpc.Response
	sentAt   time.Time
}

// encodeFunc returns the message of a request with the given ID.
type encodeFunc func(id uint64) (wsconn.Message, error)

func startLink(ctx context.Context, conn *wsconn.Conn, failoverTimeout time.Duration) *link {
	l := &link{conn: conn, failoverTimeout: failoverTimeout, pending: map[uint64]pendingCall{}}
	l.lifetime, l.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(l.lifetime, l.failPendingCalls)
	go func() { l.cancel(l.deliverResponses()) }()
	return l
}

// sendRequest queues one request. If that fails, the error is the response of the call.
func (l *link) sendRequest(encode encodeFunc) pendingCall {
	id, call := l.lastID.Add(1), pendingCall{response: make(chan jsonrpc.Response, 1), sentAt: time.Now()}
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

// waitForResult returns the encoded result of a call.
func (l *link) waitForResult(ctx context.Context, call pendingCall) ([]byte, error) {
	select {
	case response := <-call.response:
		return response.Result, response.Err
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
	if !l.isCheckScheduled {
		l.scheduleCheck()
	}
	return true
}

func (l *link) scheduleCheck() {
	l.isCheckScheduled = true
	time.AfterFunc(l.failoverTimeout/checksPerTimeout, l.checkLiveness)
}

func (l *link) checkLiveness() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isCheckScheduled = false; len(l.pending) == 0 {
		return
	}
	now, longestWait := time.Now(), time.Duration(0)
	for _, call := range l.pending {
		longestWait = max(longestWait, now.Sub(call.sentAt))
	}
	l.silentCheckCount++
	if l.silentCheckCount >= checksPerTimeout || longestWait > callTimeout {
		l.cancel(fmt.Errorf("timeout after %s", longestWait.Round(time.Millisecond)))
		return
	}
	if probe, err := jsonrpc.EncodeRequest(probeID, "arbiter_ping"); err == nil {
		l.conn.Send(wsconn.Message{Data: probe})
	}
	l.scheduleCheck()
}

func (l *link) deliverResponses() error {
	_ = l.conn.SetReadDeadline(time.Time{}) // The read reports a closed connection.
	for {
		response, err := readResponse(l.conn)
		if err != nil {
			return err
		}
		if response.ID == probeID && response.Err != nil {
			return response.Err
		}
		l.mutex.Lock()
		call, isPending := l.pending[response.ID]
		delete(l.pending, response.ID)
		l.silentCheckCount = 0
		l.mutex.Unlock()
		if isPending {
			call.response <- response
		}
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
