package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/semaphore"
)

const (
	parseErrorCode     = -32700
	invalidRequestCode = -32600
	// batchQueueName is the method queue in which batches are validated.
	batchQueueName = "batch"
	// requestCopyCount covers a request's body, the call taken from it, and the handler's buffer, which
	// grows by doubling.
	requestCopyCount = 4
	// smallRequestBytes is the part of a request's memory that never waits for pool.requestMemory.
	smallRequestBytes = 32 << 10
)

// HandleRPC serves JSON-RPC at "/". handler, such as go-ethereum's rpc.Server, gets each call of a batch as a request
// of its own, and each result is sent before the next call runs. A method that waits must call FreeSlot first.
func (s *Server) HandleRPC(handler http.Handler) {
	s.Handle("/{$}", handler)
	s.mux.HandleFunc("POST /{$}", func(writer http.ResponseWriter, request *http.Request) {
		current := getExchange(request.Context())
		reader := &accountingReader{
			source:     http.MaxBytesReader(writer, request.Body, int64(s.options.MaxRequestSize)),
			connection: current.connection, memory: current.pool.requestMemory,
		}
		defer reader.freeMemory()
		body, err := io.ReadAll(reader)
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			message := fmt.Sprintf("the request body exceeds %d bytes", s.options.MaxRequestSize)
			http.Error(writer, message, http.StatusRequestEntityTooLarge)
			return
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		call := &rpcRequest{exchange: current, handler: handler, writer: writer, request: request}
		if bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) {
			call.serveBatch(body, s.options.MaxBatchSize)
		} else {
			call.sendResponse(call.runCall(string(body)))
		}
	})
}

// accountingReader counts the bytes that it has read as the connection's memory.
type accountingReader struct {
	source     io.Reader
	connection *connection
	memory     *semaphore.Weighted
	// size is what the connection holds, and acquiredSize what it has of memory.
	size, acquiredSize int
}

func (r *accountingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.size += count * requestCopyCount
	r.connection.entry.AddHeldBytes(count * requestCopyCount)
	if missing := r.size - smallRequestBytes - r.acquiredSize; missing > 0 && r.memory != nil {
		if err := r.memory.Acquire(r.connection.lifetime, int64(missing)); err != nil {
			return count, err
		}
		r.acquiredSize += missing
	}
	return count, err
}

func (r *accountingReader) freeMemory() {
	r.connection.entry.AddHeldBytes(-r.size)
	if r.acquiredSize > 0 {
		r.memory.Release(int64(r.acquiredSize))
	}
}

type rpcRequest struct {
	exchange *exchange
	handler  http.Handler
	writer   http.ResponseWriter
	request  *http.Request
}

func (r *rpcRequest) runCall(call string) *bufferedResponse {
	request := *r.request
	request.Body = io.NopCloser(strings.NewReader(call))
	request.ContentLength = int64(len(call))
	return r.exchange.runHandler(gjson.Get(call, "method").Str, len(call), r.handler, &request, r.writer.Header())
}

func (r *rpcRequest) sendResponse(response *bufferedResponse) {
	r.writer.WriteHeader(response.status)
	r.exchange.writeBuffered(r.writer, response.body.Bytes())
}

func (r *rpcRequest) serveBatch(body []byte, maxSize int) {
	r.writer.Header().Set("Content-Type", "application/json")
	release, err := r.exchange.acquireSlot(r.request.Context(), batchQueueName, len(body))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	batch, errorResponse := parseBatch(body, maxSize)
	release()
	if errorResponse != nil {
		r.exchange.writeBuffered(r.writer, errorResponse)
		return
	}
	separator := "["
	for _, call := range batch.ForEach {
		text := call.Raw
		if !call.IsObject() {
			text = "{}" // The handler must not see a nested batch. It answers an empty object as an invalid request.
		}
		response := r.runCall(text)
		if response.status != http.StatusOK && separator == "[" {
			r.sendResponse(response) // The handler refuses the request's headers, which all calls share.
			return
		}
		if response.body.Len() > 0 { // A notification has no result.
			r.writer.Header().Del("Content-Length")
			r.writer.Header().Del("Transfer-Encoding")
			r.exchange.writeBuffered(r.writer, []byte(separator))
			r.exchange.writeBuffered(r.writer, response.body.Bytes())
			separator = ","
		}
	}
	if separator != "[" {
		r.exchange.writeBuffered(r.writer, []byte("]"))
	}
}

func parseBatch(body []byte, maxSize int) (batch gjson.Result, errorResponse []byte) {
	if !json.Valid(body) {
		return batch, encodeError(parseErrorCode, "parse error")
	}
	batch = gjson.ParseBytes(body)
	if size := int(batch.Get("#").Int()); size == 0 || size > maxSize {
		return batch, encodeError(
			invalidRequestCode,
			fmt.Sprintf("the batch has %d calls, expected 1 to %d", size, maxSize),
		)
	}
	return batch, nil
}

func encodeError(code int, message string) []byte {
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":null,"error":{"code":%d,"message":%q}}`, code, message)
}
