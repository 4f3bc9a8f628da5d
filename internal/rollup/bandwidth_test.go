package rollup

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"arbiter/internal/platform/clocktest"
)

func TestDownloadsToOtherHostsShareTheBandwidthLimit(t *testing.T) {
	body := make([]byte, 1_000_000)
	serveBody := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(body) }
	for caller, expectedSeconds := range map[string]float64{"192.0.2.2": 4, "192.0.2.1": 0, "127.0.0.1": 0} {
		clocktest.RunTest(t, func(t *testing.T) {
			handler := newBandwidthLimit(8).wrap(http.HandlerFunc(serveBody))
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)})
			start := time.Now()
			var downloads sync.WaitGroup
			for range 4 {
				downloads.Go(func() {
					request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", http.NoBody)
					request.RemoteAddr = caller + ":1"
					response := httptest.NewRecorder()
					handler.ServeHTTP(response, request)
					assert.Equal(t, len(body), response.Body.Len())
				})
			}
			downloads.Wait()
			assert.InDelta(t, expectedSeconds, time.Since(start).Seconds(), 0.2, caller)
		})
	}
}
