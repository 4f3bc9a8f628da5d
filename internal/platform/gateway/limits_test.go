package gateway

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyPostCarriesCalls(t *testing.T) {
	f := startServer(t, Options{MaxBatchSize: 1})
	batch := "[" + formatCall("repeat", "1") + "," + formatCall("repeat", "1") + "]"
	for _, method := range []string{http.MethodGet, http.MethodPatch, http.MethodOptions} {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+f.address, strings.NewReader(batch))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		require.Equal(t, http.StatusMethodNotAllowed, getStatusCode(t, request), method)
	}
	require.Zero(t, f.api.callCount.Load())
}

func getStatusCode(t *testing.T, request *http.Request) int {
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestRequestWithManyHeaderFieldsIsRefused(t *testing.T) {
	url := "http://" + startServer(t, Options{}).address
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, getStatusCode(t, request))
	for index := range 200 {
		request.Header.Set(fmt.Sprint(index), "")
	}
	require.Equal(t, http.StatusBadRequest, getStatusCode(t, request))
}

// net/http stops watching a connection for its end once it has read a byte of the next request.
func TestEvictionCancelsACallThatPrecedesPipelinedBytes(t *testing.T) {
	f := startServer(t, Options{MaxConnections: 1, Slots: 1})
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer socket.Close()
	call := formatCall("block", "")
	_, err = fmt.Fprintf(socket, requestFormat+"%s", len(call), call, strings.Repeat("x", 8<<10))
	require.NoError(t, err)
	f.waitForCalls(t, 1)
	time.Sleep(100 * time.Millisecond) // A shorter pause can only hide the defect.
	f.sendWithoutReading(t, call)
	f.waitForCalls(t, 2)
}

func TestEvictedRequestsCountUntilTheirHandlersReturn(t *testing.T) {
	const maxMemory, requestSize, requestCount = 1 << 20, 60_000, 40
	f := startServer(t, Options{MaxMemory: maxMemory, MaxRequestSize: 64 << 10})
	releaseCalls := sync.OnceFunc(func() { close(f.api.permits) })
	defer releaseCalls()
	call := formatCall("hold", `"`+strings.Repeat("x", requestSize)+`"`)
	for range requestCount {
		socket, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer socket.Close()
		_, _ = fmt.Fprintf(socket, requestFormat, len(call), call) // An eviction can end the write.
		time.Sleep(10 * time.Millisecond)                          // A shorter pause can only hide the defect.
	}
	require.LessOrEqual(t, int(f.api.callCount.Load())*requestSize*requestCopyCount, 3*maxMemory)
	status, _ := f.postBody(t, "/", formatCall("repeat", "1"))
	require.Equal(t, http.StatusOK, status, "a small request does not wait")

	releaseCalls()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		response, err := http.Post("http://"+f.address, "application/json", strings.NewReader(call))
		require.NoError(c, err)
		require.NoError(c, response.Body.Close())
	}, time.Minute, 10*time.Millisecond)
}

func TestSlotThatIsAcquiredAgainBelongsToThePoolOfItsCall(t *testing.T) {
	f := startServer(t, Options{PriorityToken: "secret", Slots: 1})
	call := formatCall("resume", "")
	f.sendWithoutReading(t, call)
	f.waitForCalls(t, 1)
	f.sendWithoutReading(t, call)
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer socket.Close()
	format := strings.Replace(requestFormat, "/", FormatPriorityURL("", "secret"), 1)
	_, err = fmt.Fprintf(socket, format, len(call), call)
	require.NoError(t, err)
	f.waitForCalls(t, 2)
	time.Sleep(100 * time.Millisecond) // A shorter pause can only hide the defect.
	require.EqualValues(t, 2, f.api.callCount.Load(), "the second public call waits")
}
