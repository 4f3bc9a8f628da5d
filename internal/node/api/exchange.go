package api

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

const (
	// callOverheadBytes is the memory that a call holds besides its message and a large result.
	callOverheadBytes = 768
	minBufferBytes    = 128
	// maxUnchargedDecodeBytes is the JSON whose parsing the job of its call covers.
	maxUnchargedDecodeBytes = 512
)

var errMessageTooLarge = jsonrpc.NewMalformedError(jsonrpc.CodeInvalidRequest,
	"message is larger than %d bytes", MaxMessageBytes)

// exchange is one incoming message, which is a request or a batch, and the response to it. The goroutine that reads
// the connection parses it and starts its calls, and waits whenever admission tells it to.
type exchange struct {
	server  *server
	session *admission.Session
	// socket is nil for HTTP.
	socket *socket
	// deliver runs once all replies are set, and must not block. The transport then calls freeMemory.
	deliver func(*exchange)

	// messageBytes is the expected size of the message until it has been read, and then its size.
	messageBytes int
	// declaredBytes is an HTTP request's Content-Length, if that is positive.
	declaredBytes int
	receivedAt    time.Time
	isBatch       bool
	replies       []jsonrpc.Reply
	pendingCount  atomic.Int32
	reservedBytes atomic.Int64
	resultBytes   atomic.Int64
	// subscriptions start after the response. socket.mutex guards additions.
	subscriptions []*subscription
}

func (e *exchange) reserveMemory(byteCount int) {
	e.reservedBytes.Add(int64(byteCount))
	e.session.ReserveMemory(byteCount)
}

func (e *exchange) freeMemory() { e.session.FreeMemory(int(e.reservedBytes.Swap(0))) }

// appendResponse may be called once. It drops the results, so that a blocked write holds only one copy of them.
func (e *exchange) appendResponse(buffer []byte) []byte {
	buffer = slices.Grow(buffer, int(e.resultBytes.Load())+callOverheadBytes)
	buffer = jsonrpc.AppendReplies(buffer, e.replies, e.isBatch)
	for index := range e.replies {
		e.replies[index].Result = nil
	}
	return buffer
}

func (e *exchange) allocateReplies(count int) {
	e.reserveMemory(count * callOverheadBytes)
	e.replies = make([]jsonrpc.Reply, count)
	e.pendingCount.Store(int32(count))
}

func (e *exchange) setReply(index int, reply jsonrpc.Reply) {
	e.replies[index] = reply
	if e.pendingCount.Add(-1) == 0 {
		e.deliver(e)
	}
}

func (e *exchange) newCall(index int, request jsonrpc.Request) *call {
	return &call{
		Request: request, server: e.server, session: e.session, exchange: e, index: index, work: admission.KindStatus,
	}
}

func (e *exchange) newOnlyCall(id string) *call {
	e.allocateReplies(1)
	return e.newCall(0, jsonrpc.Request{ID: id})
}

// receiveMessage reads a message once the session has capacity, and starts its calls.
// It returns an error, and delivers nothing, if the message cannot be read or the session closes.
func (e *exchange) receiveMessage(reader io.Reader, isBinary bool) error {
	if err := e.session.WaitForMessageCapacity(); err != nil {
		return err
	}
	data, err := e.readMessage(reader)
	e.messageBytes = len(data)
	e.receivedAt = time.Now()
	e.session.RecordRequest(len(data))
	switch {
	case errors.Is(err, errMessageTooLarge):
		e.freeMemory()
		e.newOnlyCall(jsonrpc.FindID(data, isBinary)).reject(err)
	case err != nil:
		return err
	case isBinary:
		submitBinary(e.newOnlyCall(jsonrpc.FindID(data, true)), jsonrpc.GetBinarySubmission(data))
	default:
		return e.startCalls(data)
	}
	return nil
}

// readMessage reserves memory as the bytes arrive, so that a declared length alone holds none.
func (e *exchange) readMessage(reader io.Reader) (data []byte, err error) {
	for err == nil && len(data) <= MaxMessageBytes {
		if len(data) == cap(data) {
			growth := max(2*len(data), e.messageBytes+1, minBufferBytes)
			if e.declaredBytes > 0 {
				growth = min(growth, e.declaredBytes+1-len(data))
			}
			data = slices.Grow(data, min(growth, MaxMessageBytes+1-len(data)))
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

// chargeParsing returns once the session may spend byteCost on each of byteCount bytes.
func (e *exchange) chargeParsing(byteCount int, byteCost time.Duration) error {
	if byteCount <= maxUnchargedDecodeBytes {
		return nil
	}
	return e.session.WaitUntilScheduled(admission.KindDecode, cost.Multiply(byteCount, byteCost), 0)
}

// startCalls starts the requests of a text message in order. A batch gains nothing over single calls.
func (e *exchange) startCalls(data []byte) error {
	if err := e.chargeParsing(len(data), cost.RawByte); err != nil {
		return err
	}
	requests, isBatch, err := jsonrpc.SplitMessage(data)
	if err != nil {
		e.newOnlyCall(jsonrpc.NullID).reject(err)
		return nil
	}
	e.isBatch = isBatch
	e.allocateReplies(len(requests))
	for index, text := range requests {
		if err := e.session.WaitForCallCapacity(); err != nil {
			return err
		}
		if err := e.chargeParsing(len(text), cost.JSONByte); err != nil {
			return err
		}
		request, err := jsonrpc.ParseRequest(text)
		c := e.newCall(index, request)
		if err == nil {
			err = c.start(len(text))
		}
		if err != nil {
			c.reject(err)
		}
	}
	return nil
}

// start returns an error for an invalid request, and otherwise schedules the call.
func (c *call) start(byteCount int) error {
	// The largest valid request is an indented validity proof, except for a release's data.
	maxByteCount := 128<<10 + c.server.domain.SegmentCount()<<10
	if c.Method == "arbiter_submit" && byteCount > maxByteCount {
		maxByteCount += getReleaseDataBytes(c.Params)
	}
	method := c.server.methods[c.Method]
	switch {
	case method == nil:
		return jsonrpc.NewMalformedError(jsonrpc.CodeMethodNotFound, "method %.64q does not exist", c.Method)
	case method.NeedsWebSocket && c.exchange.socket == nil:
		return jsonrpc.NewMalformedError(jsonrpc.CodeMethodNotFound, "%s needs a WebSocket connection", c.Method)
	case byteCount > maxByteCount:
		return protocol.Errorf(protocol.ReasonMalformed, "request has %d bytes, limit %d", byteCount, maxByteCount)
	}
	c.work = method.Work
	c.duration = method.duration
	return method.start(c)
}

// getReleaseDataBytes returns the size of a release's hex-encoded data, up to the largest valid size.
func getReleaseDataBytes(params []string) int {
	if len(params) == 0 {
		return 0
	}
	return min(len(gjson.Get(params[0], "release.proof.withdrawal.data").Raw), 2*protocol.MaxWithdrawalDataSize)
}
