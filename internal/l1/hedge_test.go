package l1_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
)

func TestUnansweredRequestIsRepeatedAndASlowAnswerIsAccepted(t *testing.T) {
	for name, answeredNumber := range map[string]int32{"lost request": 2, "slow answer": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int32
			repeated := make(chan struct{})
			client, err := l1.NewClient(l1test.StartProxy(t, "", func([]byte, l1test.Handler) []byte {
				number := requestCount.Add(1)
				if number == 2 {
					close(repeated)
				}
				select {
				case <-repeated:
				case <-t.Context().Done():
				}
				if number != answeredNumber {
					<-t.Context().Done()
				}
				return []byte(`{"jsonrpc": "2.0", "id": 1, "result": "0x7"}`)
			}))
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), l1.RoundTimeout)
			defer cancel()
			startTime := time.Now()
			number, err := client.BlockNumber(ctx)
			require.NoError(t, err)
			require.EqualValues(t, 7, number)
			require.Greater(t, time.Since(startTime), time.Second)
		})
	}
}

func TestRefusalOfARepeatedRequestDoesNotReplaceASlowAnswer(t *testing.T) {
	t.Parallel()
	for expectedError, refuseRequest := range map[string]func(http.ResponseWriter){
		"503": func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"rate limit": func(writer http.ResponseWriter) {
			fmt.Fprint(writer, `{"jsonrpc": "2.0", "id": 1, "error": {"code": -32005, "message": "rate limit"}}`)
		},
		"EOF": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"connection reset": func(writer http.ResponseWriter) {
			connection, _, _ := http.NewResponseController(writer).Hijack()
			if socket, isTCP := connection.(*net.TCPConn); isTCP {
				_ = socket.SetLinger(0)
				_ = socket.Close()
			}
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			t.Parallel()
			requireSlowAnswerBeforeRefusal(t, refuseRequest, expectedError)
		})
	}
}

func requireSlowAnswerBeforeRefusal(t *testing.T, refuseRequest func(http.ResponseWriter), expectedError string) {
	t.Helper()
	const answerDelay = 2 * time.Second // It exceeds the duration of the retries after a rate limit.
	var requestCount atomic.Int32
	refused := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if number := requestCount.Add(1); number > 1 {
			if number == 2 {
				time.AfterFunc(answerDelay, func() { close(refused) })
			}
			refuseRequest(writer)
			return
		}
		select {
		case <-refused:
		case <-t.Context().Done():
		}
		fmt.Fprint(writer, `{"jsonrpc": "2.0", "id": 1, "result": "0x7"}`)
	}))
	t.Cleanup(server.Close)
	client, err := l1.NewClient(server.URL)
	require.NoError(t, err)
	number, err := client.BlockNumber(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7, number)
	_, err = client.BlockNumber(t.Context())
	require.ErrorContains(t, err, expectedError)
}

func TestRefusedConnectionEndsAnUnansweredRequest(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		_ = server.Listener.Close()
		<-t.Context().Done()
	})
	server.Start()
	t.Cleanup(server.Close)
	client, err := l1.NewClient(server.URL)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), l1.RoundTimeout)
	defer cancel()
	_, err = client.BlockNumber(ctx)
	require.ErrorContains(t, err, "connection refused")
}
