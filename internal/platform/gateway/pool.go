package gateway

import (
	"bytes"
	"context"
	"hash/crc32"
	"math/bits"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/fairqueue"
)

const (
	// methodQueueCount bounds the queues, whatever method names clients invent.
	methodQueueCount = 64
	maxFlowCount     = 8192
)

// pool is the capacity of one class of requests. A slot is a worker of its scheduler. The methods get equal slot time,
// which each divides between its flows.
type pool struct {
	scheduler    *fairqueue.Scheduler
	methodQueues [methodQueueCount]*fairqueue.Queue
	downloads    *semaphore.Weighted
	// requestMemory is nil for no limit. An eviction frees a request's memory in the table at once, and here only when
	// its goroutine has finished, which takes long on a busy machine. It exceeds the table's limit, so a request waits
	// only for evicted ones.
	requestMemory *semaphore.Weighted

	mutex sync.Mutex
	flows lru.BasicLRU[flowKey, *fairqueue.Flow]
}

// flowKey groups calls whatever their connections, so that opening more of them gains nothing. The size of a call is
// part of it, so that a small call overtakes large ones even behind a proxy, where all have one source.
type flowKey struct {
	queue         *fairqueue.Queue
	source        netip.Prefix
	sizeBitLength int
}

func newPool(slotCount, downloadCount int) *pool {
	l := &pool{
		scheduler: fairqueue.NewScheduler(slotCount), downloads: semaphore.NewWeighted(int64(downloadCount)),
		flows: lru.NewBasicLRU[flowKey, *fairqueue.Flow](maxFlowCount),
	}
	for index := range l.methodQueues {
		l.methodQueues[index] = l.scheduler.NewQueue(fairqueue.QueueOptions{Weight: 1})
	}
	return l
}

func (l *pool) getFlow(key flowKey) *fairqueue.Flow {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flow, exists := l.flows.Get(key)
	if !exists {
		flow = key.queue.NewFlow(new(fairqueue.Usage))
		l.flows.Add(key, flow)
	}
	return flow
}

// estimateCall returns what a call of byteCount bytes is charged until its duration is known.
func estimateCall(byteCount int) time.Duration {
	return 50*time.Microsecond + time.Duration(byteCount)*100*time.Nanosecond
}

// acquireSlot waits for a CPU slot for a call of byteCount bytes. release may be called more than once.
func (e *exchange) acquireSlot(ctx context.Context, method string, byteCount int) (release func(), err error) {
	flow := e.pool.getFlow(flowKey{
		queue:  e.pool.methodQueues[crc32.ChecksumIEEE([]byte(method))%methodQueueCount],
		source: connlimit.GetSource(e.connection.RemoteAddr()), sizeBitLength: bits.Len(uint(byteCount)),
	})
	backlog := flow.NewBacklog(func(run func()) { run() })
	granted := make(chan struct{})
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	estimate := estimateCall(byteCount)
	backlog.AddJob(fairqueue.Job{Cost: estimate, Run: func() {
		grantedAt := time.Now()
		close(granted)
		<-released
		backlog.Charge(time.Since(grantedAt)-estimate, 0)
	}})
	select {
	case <-granted:
		return release, nil
	case <-ctx.Done():
		backlog.Close()
		release()
		return nil, ctx.Err()
	}
}

// exchange is a connection's current request. HTTP/1.1 runs one at a time, on the connection's goroutine.
type exchange struct {
	connection *connection
	pool       *pool
}

type (
	exchangeKey struct{}
	freeSlotKey struct{}
)

func getExchange(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// FreeSlot gives up the CPU slot of the call that ctx belongs to, if any. A handler calls it before it waits for the
// network or for another goroutine, and does little work afterward.
func FreeSlot(ctx context.Context) {
	if release, ok := ctx.Value(freeSlotKey{}).(func()); ok {
		release()
	}
}

// AcquireSlot waits for a CPU slot of the call's own pool, for work that follows FreeSlot. A ctx that belongs to no
// call needs none.
func AcquireSlot(ctx context.Context, method string) (release func(), err error) {
	current, isCall := ctx.Value(exchangeKey{}).(*exchange)
	if !isCall {
		return func() {}, nil
	}
	FreeSlot(ctx)
	return current.acquireSlot(ctx, method, 0)
}

// runHandler runs handler in a CPU slot. It aborts the response if the connection closes before a slot is free.
func (e *exchange) runHandler(
	method string, byteCount int, handler http.Handler, request *http.Request, header http.Header,
) *bufferedResponse {
	release, err := e.acquireSlot(request.Context(), method, byteCount)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer release()
	response := &bufferedResponse{header: header, status: http.StatusOK}
	handler.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), freeSlotKey{}, release)))
	return response
}

// writeBuffered counts data as the connection's memory until the client has accepted it.
func (e *exchange) writeBuffered(writer http.ResponseWriter, data []byte) {
	e.connection.entry.AddHeldBytes(cap(data))
	defer e.connection.entry.AddHeldBytes(-cap(data))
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
