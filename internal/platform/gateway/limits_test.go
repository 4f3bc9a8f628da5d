package gateway

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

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
