package dashboard

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func getResponse(t *testing.T, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	New(Config{}, nil).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return recorder
}

func TestFilesHaveContentTypeAndSecurityPolicy(t *testing.T) {
	contentTypes := map[string]string{
		"/":                "text/html",
		"/assets/main.js":  "javascript",
		"/assets/icon.svg": "image/svg+xml",
	}
	for path, contentType := range contentTypes {
		response := getResponse(t, path)
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
}

func TestUnknownPathsAndDirectoriesAreNotFound(t *testing.T) {
	for _, path := range []string{"/unknown", "/assets/", "/assets/unknown.js", "/assets/%2e%2e"} {
		require.Equal(t, http.StatusNotFound, getResponse(t, path).Code, path)
	}
}

func TestConcurrentLookupsTakeTurns(t *testing.T) {
	var runningCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.LessOrEqual(t, runningCount.Add(1), int64(maxLookups))
		time.Sleep(10 * time.Millisecond)
		runningCount.Add(-1)
		writeJSON(writer, map[string]any{"jsonrpc": "2.0", "id": 1, "result": true})
	}))
	defer node.Close()
	handler := New(Config{BridgeURLs: []string{node.URL}}, nil)
	var group sync.WaitGroup
	for range 8 * maxLookups {
		group.Go(func() { assert.HTTPSuccess(t, handler.ServeHTTP, http.MethodGet, "/lookup/bridge", nil) })
	}
	group.Wait()
}
