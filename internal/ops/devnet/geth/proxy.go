package geth

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
)

// Handler maps the body of a JSON-RPC request to that of its response, or to nil if the node is unavailable.
type Handler func(request []byte) []byte

// Interceptor answers a request in place of a node, to which it can forward any request.
type Interceptor func(request []byte, forward Handler) []byte

// StartProxy serves a faulty view of the node at targetURL on a loopback port.
func StartProxy(targetURL string, intercept Interceptor) *httptest.Server {
	forward := func(request []byte) []byte {
		response, err := http.Post(targetURL, "application/json", bytes.NewReader(request))
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return body
	}
	return httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		response := intercept(body, forward)
		if response == nil {
			writer.WriteHeader(http.StatusBadGateway)
		}
		_, _ = writer.Write(response)
	}))
}

// IsBroadcast reports whether a request sends a transaction.
func IsBroadcast(request []byte) bool {
	return bytes.Contains(request, []byte(`"eth_sendRawTransaction"`))
}

// NewErrorResponse returns the response of a node that refuses a request.
func NewErrorResponse(code int, message string) []byte {
	return fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": 1, "error": {"code": %d, "message": %q}}`, code, message)
}
