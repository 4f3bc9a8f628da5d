package dashboard_test

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/service"
	"arbiter/internal/wire/jsonrpc"
)

// faultProxy answers the overridden JSON-RPC methods and paths itself, and forwards all other requests.
type faultProxy struct {
	*httptest.Server
	// isSilent delays every request until it is cleared, as a paused process does.
	isSilent atomic.Bool
	// latencyMs delays every request.
	latencyMs atomic.Int64
	// results maps a method to its result or error, and a path to its JSON value.
	results sync.Map
}

// startFaultProxy returns a proxy of targetURL, or a server of only the overridden methods if that is empty.
func startFaultProxy(t testing.TB, targetURL string) *faultProxy {
	target, err := url.Parse(targetURL)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	p := &faultProxy{}
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		for p.isSilent.Load() && t.Context().Err() == nil {
			service.Sleep(t.Context(), 10*time.Millisecond)
		}
		service.Sleep(t.Context(), time.Duration(p.latencyMs.Load())*time.Millisecond)
		for _, key := range []string{request.URL.RequestURI(), request.URL.Path} {
			if value, isOverridden := p.results.Load(key); isOverridden {
				_ = json.NewEncoder(writer).Encode(value)
				return
			}
		}
		var call struct {
			ID     json.RawMessage
			Method string
		}
		_ = json.Unmarshal(body, &call) // A request for a file has no method.
		result, isOverridden := p.results.Load(call.Method)
		if !isOverridden {
			forwarder.ServeHTTP(writer, request)
			return
		}
		response := map[string]any{"jsonrpc": "2.0", "id": call.ID}
		if err, isError := result.(error); isError {
			response["error"] = jsonrpc.ConvertError(err)
		} else {
			response["result"] = result
		}
		_ = json.NewEncoder(writer).Encode(response)
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *faultProxy) overrideResult(methodOrPath string, result any) {
	p.results.Store(methodOrPath, result)
}
