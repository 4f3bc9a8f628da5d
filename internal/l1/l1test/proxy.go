package l1test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Handler maps the body of a JSON-RPC request to that of its response, or to nil if the node is unavailable.
type Handler func(request []byte) []byte

// StartProxy returns the URL of a proxy to the node at targetURL. intercept answers each request.
func StartProxy(t *testing.T, targetURL string, intercept func(request []byte, forward Handler) []byte) string {
	forward := func(request []byte) []byte {
		response, err := http.Post(targetURL, "application/json", bytes.NewReader(request))
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return body
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response := intercept(body, forward)
		if response == nil {
			writer.WriteHeader(http.StatusBadGateway)
		}
		_, _ = writer.Write(response)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
