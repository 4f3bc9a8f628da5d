package l1_test

import (
	"context"
	"fmt"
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
	var requestCount atomic.Int32
	refused := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if number := requestCount.Add(1); number > 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			if number == 2 {
				time.AfterFunc(500*time.Millisecond, func() { close(refused) })
			}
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
	require.ErrorContains(t, err, "503")
}
