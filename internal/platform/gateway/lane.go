package gateway

import (
	"bytes"
	"context"
	"hash/crc32"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"
)

// methodQueueCount bounds the queues, whatever method names clients invent.
const methodQueueCount = 64

// lane is the capacity of one class of requests. Its semaphores are FIFO, and a connection has one waiter at most.
type lane struct {
	// methodQueues admit to slots only as many calls of one method as there are slots. So a call waits for the earlier
	// calls of its own method, and for a bounded number of calls of each other method.
	methodQueues [methodQueueCount]*semaphore.Weighted
	slots        *semaphore.Weighted
	downloads    *semaphore.Weighted
}

func newLane(slotCount, downloadCount int) *lane {
	l := &lane{slots: semaphore.NewWeighted(int64(slotCount)), downloads: semaphore.NewWeighted(int64(downloadCount))}
	for index := range l.methodQueues {
		l.methodQueues[index] = semaphore.NewWeighted(int64(slotCount))
	}
	return l
}

// acquireSlot waits for a CPU slot. release may be called more than once.
func (l *lane) acquireSlot(ctx context.Context, method string) (release func(), err error) {
	queue := l.methodQueues[crc32.ChecksumIEEE([]byte(method))%methodQueueCount]
	if err := queue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := l.slots.Acquire(ctx, 1); err != nil {
		queue.Release(1)
		return nil, err
	}
	return sync.OnceFunc(func() {
		l.slots.Release(1)
		queue.Release(1)
	}), nil
}

// exchange is a connection's current request. HTTP/1.1 runs one at a time, on the connection's goroutine.
type exchange struct {
	connection *connection
	lane       *lane
}

type (
	exchangeKey struct{}
	releaseKey  struct{}
)

func getExchange(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// ReleaseSlot gives up the CPU slot of the call that ctx belongs to, if any. A handler calls it before it waits for the
// network or for another goroutine, and does little work afterward.
func ReleaseSlot(ctx context.Context) {
	if release, ok := ctx.Value(releaseKey{}).(func()); ok {
		release()
	}
}

// runHandler runs handler in a CPU slot. It aborts the response if the connection closes before a slot is free.
func (e *exchange) runHandler(
	method string, handler http.Handler, request *http.Request, header http.Header,
) *bufferedResponse {
	release, err := e.lane.acquireSlot(request.Context(), method)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer release()
	response := &bufferedResponse{header: header, status: http.StatusOK}
	handler.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), releaseKey{}, release)))
	return response
}

// writeBuffered counts data as the connection's memory until the client has accepted it.
func (e *exchange) writeBuffered(writer http.ResponseWriter, data []byte) {
	e.connection.addMemory(cap(data))
	defer e.connection.addMemory(-cap(data))
	if _, err := writer.Write(data); err != nil {
		panic(http.ErrAbortHandler)
	}
}

type bufferedResponse struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (r *bufferedResponse) Header() http.Header            { return r.header }
func (r *bufferedResponse) WriteHeader(status int)         { r.status = status }
func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }
