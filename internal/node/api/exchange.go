package api

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/wire/jsonrpc"
)

const (
	// callOverheadBytes is the memory that a call holds besides its message and its result.
	callOverheadBytes = 512
	minBufferBytes    = 128
)

var errMessageTooLarge = jsonrpc.NewMalformedError(jsonrpc.CodeInvalidRequest, "message is larger than %d bytes", MaxMessageBytes)

// exchange is one incoming message, which is a request or a batch, and the response to it.
type exchange struct {
	server  *server
	session *admission.Session
	// socket is nil for HTTP.
	socket *socket
	// deliver runs once all replies are set, and must not block. The transport then calls releaseMemory.
	deliver func(*exchange)

	// messageBytes is the expected size of the message until it has been read, and then its size.
	messageBytes  int
	receivedAt    time.Time
	isBatch       bool
	replies       []jsonrpc.Reply
	pendingCount  atomic.Int32
	reservedBytes atomic.Int64
	resultBytes   atomic.Int64
	// subscriptions holds the loops to start after the response. socket.mutex guards additions.
	subscriptions []func()
}

func (e *exchange) reserveMemory(byteCount int) {
	e.reservedBytes.Add(int64(byteCount))
	e.session.ReserveMemory(byteCount)
}

func (e *exchange) releaseMemory() { e.session.ReleaseMemory(int(e.reservedBytes.Swap(0))) }

func (e *exchange) appendResponse(buffer []byte) []byte {
	return jsonrpc.AppendReplies(buffer, e.replies, e.isBatch)
}

// receiveMessage reads a message once the session has capacity, and starts its calls or refuses it.
// It returns an error, and delivers nothing, if the message cannot be read.
func (e *exchange) receiveMessage(reader io.Reader, isBinary bool) error {
	refusal := e.session.WaitForCapacity()
	data, err := e.readMessage(reader)
	e.messageBytes, e.receivedAt = len(data), time.Now()
	if errors.Is(err, errMessageTooLarge) {
		refusal = err
	} else if err != nil {
		return err
	}
	scanCost := admission.CostRequest + admission.Cost(len(data))*admission.CostRawByte
	switch {
	case refusal != nil:
		id := jsonrpc.FindID(data, isBinary)
		e.releaseMemory()
		e.refuseMessage(id, refusal)
		return e.server.discards.waitForBudget(e.session.Context(), scanCost/3)
	case isBinary:
		e.allocateReplies(1)
		e.server.submitBinary(e.newCall(0, jsonrpc.FindID(data, true)), jsonrpc.GetBinarySubmission(data))
	default:
		e.session.Schedule(scanCost, func() { e.splitMessage(data) })
	}
	return nil
}

// readMessage reserves memory as the bytes arrive, so that a declared length alone holds none.
func (e *exchange) readMessage(reader io.Reader) (data []byte, err error) {
	for err == nil && len(data) <= MaxMessageBytes {
		if len(data) == cap(data) {
			data = slices.Grow(data, min(max(2*len(data), e.messageBytes+1, minBufferBytes), MaxMessageBytes+1-len(data)))
			e.reserveMemory(cap(data) - len(data))
		}
		var readCount int
		readCount, err = reader.Read(data[len(data):cap(data)])
		data = data[:len(data)+readCount]
	}
	if len(data) > MaxMessageBytes {
		return data, errMessageTooLarge
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}

func (e *exchange) allocateReplies(count int) {
	e.reserveMemory(count * callOverheadBytes)
	e.replies = make([]jsonrpc.Reply, count)
	e.pendingCount.Store(int32(count))
}

func (e *exchange) newCall(index int, id string) *call {
	return &call{exchange: e, index: index, Request: jsonrpc.Request{ID: id}}
}

func (e *exchange) refuseMessage(id string, err error) {
	e.allocateReplies(1)
	e.newCall(0, id).reject(err)
}

func (e *exchange) splitMessage(data []byte) {
	requests, isBatch, err := jsonrpc.SplitMessage(data)
	if err != nil {
		e.refuseMessage(jsonrpc.NullID, err)
		return
	}
	e.isBatch = isBatch
	e.allocateReplies(len(requests))
	e.dispatchRequests(requests, 0)
}

// dispatchRequests starts the requests in order, each in its own job, so that a batch gains nothing over single calls.
func (e *exchange) dispatchRequests(requests []string, index int) {
	request, err := jsonrpc.ParseRequest(requests[index])
	c := &call{exchange: e, index: index, Request: request}
	if err != nil {
		c.reject(err)
	} else {
		e.server.dispatchCall(c, len(requests[index]))
	}
	if index+1 < len(requests) {
		e.session.Schedule(admission.CostRequest, func() { e.dispatchRequests(requests, index+1) })
	}
}
