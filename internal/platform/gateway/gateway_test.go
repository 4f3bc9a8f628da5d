package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const requestFormat = "POST / HTTP/1.1\r\nHost: test\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"

type testAPI struct {
	// permits lets one call of Block or Wait return.
	permits   chan struct{}
	callCount atomic.Int64
}

func (a *testAPI) Repeat(count int) string {
	a.callCount.Add(1)
	return strings.Repeat("x", count)
}

func (a *testAPI) Block(ctx context.Context) {
	a.callCount.Add(1)
	select {
	case <-a.permits:
	case <-ctx.Done():
	}
}

func (a *testAPI) Wait(ctx context.Context) {
	FreeSlot(ctx)
	a.Block(ctx)
}

// Resume blocks in a slot that it has acquired again.
func (a *testAPI) Resume(ctx context.Context) error {
	release, err := AcquireSlot(ctx, "resume")
	if err == nil {
		defer release()
		a.Block(ctx)
	}
	return err
}

// Hold ignores an eviction, like a goroutine that gets no CPU time.
func (a *testAPI) Hold(ctx context.Context, _ string) { a.Wait(context.WithoutCancel(ctx)) }

type fixture struct {
	server  *Server
	api     *testAPI
	address string
}

func startServer(t *testing.T, options Options) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{server: New(options), api: &testAPI{permits: make(chan struct{})}, address: listener.Addr().String()}
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("test", f.api))
	f.server.HandleRPC(handler)
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, f.server.Serve(t.Context(), listener)) })
	t.Cleanup(group.Wait)
	return f
}

func formatCall(method, parameters string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"test_%s","params":[%s]}`, method, parameters)
}

func (f *fixture) postBody(t *testing.T, path, body string) (int, string) {
	response, err := http.Post("http://"+f.address+path, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

// sendWithoutReading opens a connection that sends one request and never reads.
func (f *fixture) sendWithoutReading(t *testing.T, body string) net.Conn {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = fmt.Fprintf(socket, requestFormat, len(body), body)
	require.NoError(t, err)
	return socket
}

func (f *fixture) waitForCalls(t *testing.T, count int64) {
	require.Eventually(t, func() bool { return f.api.callCount.Load() >= count }, time.Minute, time.Millisecond)
}

func (f *fixture) getUsage() (connectionCount, memory int) {
	return f.server.connections.CountEntries(), f.server.connections.GetHeldBytes()
}

func TestBatchFollowsJSONRPC(t *testing.T) {
	f := startServer(t, Options{MaxBatchSize: 3, MaxRequestSize: 1000})
	const notification = `{"jsonrpc":"2.0","method":"test_repeat","params":[1]}`
	const result = `{"jsonrpc":"2.0","id":1,"result":"xx"}`
	call := formatCall("repeat", "2")
	invalid := string(encodeError(invalidRequestCode, "invalid request"))
	for _, test := range [][2]string{
		{call, result},
		{" [" + call + "," + notification + "," + call + "]", "[" + result + "," + result + "]"},
		{"[[" + call + "]," + call + "]", "[" + invalid + "," + result + "]"},
		{"[" + call, string(encodeError(parseErrorCode, "parse error"))},
		{"[]", string(encodeError(invalidRequestCode, "the batch has 0 calls, expected 1 to 3"))},
		{"[1,2,3,4]", string(encodeError(invalidRequestCode, "the batch has 4 calls, expected 1 to 3"))},
	} {
		_, actual := f.postBody(t, "/", test[0])
		require.JSONEq(t, test[1], actual, test[0])
	}
	_, actual := f.postBody(t, "/", "["+notification+"]")
	require.Empty(t, actual)
	status, _ := f.postBody(t, "/", strings.Repeat(" ", 1001))
	require.Equal(t, http.StatusRequestEntityTooLarge, status)
}

// waitForResponseOrEviction reads at most one byte, which shows that the server has counted the response.
func waitForResponseOrEviction(t *testing.T, socket net.Conn, deadline time.Time) {
	assert.NoError(t, socket.SetReadDeadline(deadline))
	_, err := socket.Read(make([]byte, 1))
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestClientsThatDoNotReadAreEvicted(t *testing.T) {
	const clientCount, maxMemory = 16, 3 << 20
	f := startServer(t, Options{MaxMemory: maxMemory})
	call := formatCall("repeat", "1000000")
	// Before writeStallTimeout, only eviction frees memory.
	deadline := time.Now().Add(writeStallTimeout * 2 / 3)
	for range clientCount {
		waitForResponseOrEviction(t, f.sendWithoutReading(t, "["+strings.Repeat(call+",", 999)+call+"]"), deadline)
		require.Eventually(t, func() bool {
			connectionCount, memory := f.getUsage()
			assert.LessOrEqual(t, memory, 2*maxMemory, "only reservations that await their eviction exceed the limit")
			return connectionCount <= 3 && memory <= maxMemory
		}, time.Until(deadline), time.Millisecond)
	}
	require.Less(t, f.api.callCount.Load(), int64(1000), "a batch runs only as fast as its client reads")
	_, actual := f.postBody(t, "/", formatCall("repeat", "2"))
	require.Contains(t, actual, `"xx"`)
}

func TestBurstOfClientsThatDoNotReadIsEvicted(t *testing.T) {
	const clientCount, maxMemory = 16, 3 << 20
	f := startServer(t, Options{MaxMemory: maxMemory})
	call := formatCall("repeat", "1000000")
	deadline := time.Now().Add(writeStallTimeout * 2 / 3)
	var sockets []net.Conn
	for range clientCount {
		sockets = append(sockets, f.sendWithoutReading(t, "["+strings.Repeat(call+",", 999)+call+"]"))
	}
	// An eviction can precede a client's first call, so the count of calls does not show that all were admitted.
	var isAdmitted atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for _, socket := range sockets {
			waitForResponseOrEviction(t, socket, deadline)
		}
		isAdmitted.Store(true)
	})
	require.Eventually(t, func() bool {
		wasAdmitted := isAdmitted.Load()
		connectionCount, memory := f.getUsage()
		assert.LessOrEqual(t, memory, 3*maxMemory, "several reservations can await their evictions at once")
		return wasAdmitted && connectionCount <= 3 && memory <= maxMemory
	}, time.Until(deadline), time.Millisecond)
	require.Greater(t, f.api.callCount.Load(), int64(3), "only responses beyond maxMemory cause an eviction")
}

func TestPriorityRequestIsServedWhilePublicCapacityIsExhausted(t *testing.T) {
	f := startServer(t, Options{PriorityToken: "secret", MaxConnections: 4, Slots: 1})
	for range 20 {
		f.sendWithoutReading(t, formatCall("block", ""))
	}
	f.waitForCalls(t, 1)
	_, actual := f.postBody(t, FormatPriorityURL("", "secret"), formatCall("repeat", "2"))
	require.Contains(t, actual, `"xx"`)
	connectionCount, _ := f.getUsage()
	require.LessOrEqual(t, connectionCount, 4)
}

func TestWorkersShareNoSlotsWithThePublicOrWithPriorityRequests(t *testing.T) {
	f := startServer(t, Options{PriorityToken: "secret", Slots: 1})
	workerPath := FormatPriorityURL("", DeriveWorkerToken("secret", [32]byte{1}))
	f.sendWithoutReading(t, formatCall("block", ""))
	f.waitForCalls(t, 1)
	_, actual := f.postBody(t, workerPath, formatCall("repeat", "2"))
	require.Contains(t, actual, `"xx"`)

	body := formatCall("block", "")
	for range runtime.GOMAXPROCS(0) {
		socket, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer socket.Close()
		_, err = fmt.Fprintf(socket, strings.Replace(requestFormat, "/", workerPath, 1), len(body), body)
		require.NoError(t, err)
	}
	f.waitForCalls(t, int64(2+max(1, runtime.GOMAXPROCS(0)/2)))
	_, actual = f.postBody(t, FormatPriorityURL("", "secret"), formatCall("repeat", "2"))
	require.Contains(t, actual, `"xx"`)
}

func TestRequestWithAnotherTokenIsServedWithoutPriority(t *testing.T) {
	f := startServer(t, Options{PriorityToken: "secret"})
	body := formatCall("block", "")
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer socket.Close()
	format := strings.Replace(requestFormat, "/", FormatPriorityURL("", "former"), 1)
	_, err = fmt.Fprintf(socket, format, len(body), body)
	require.NoError(t, err)
	f.waitForCalls(t, 1)
	connectionCount, _ := f.getUsage()
	require.Equal(t, 1, connectionCount, "only a connection without priority can be evicted")
}

func TestWaitingCallsHoldNoSlot(t *testing.T) {
	f := startServer(t, Options{Slots: 1})
	for range 5 {
		f.sendWithoutReading(t, formatCall("wait", ""))
	}
	f.waitForCalls(t, 5)
}

func TestBatchDoesNotDelayOtherClientsUntilItsEnd(t *testing.T) {
	const batchSize = 1000
	f := startServer(t, Options{Slots: 1})
	call := formatCall("block", "")
	f.sendWithoutReading(t, "["+strings.Repeat(call+",", batchSize-1)+call+"]")
	f.waitForCalls(t, 1)
	go func() {
		for {
			select {
			case f.api.permits <- struct{}{}:
				time.Sleep(50 * time.Millisecond)
			case <-t.Context().Done():
				return
			}
		}
	}()
	f.postBody(t, "/", call)
	require.Less(t, f.api.callCount.Load(), int64(batchSize))
}
