package l1test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/tidwall/gjson"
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

// GetMethod returns the method of a JSON-RPC request.
func GetMethod(request []byte) string { return gjson.GetBytes(request, "method").String() }

// NewErrorResponse returns the response of a node that refuses a request.
func NewErrorResponse(code int, message string) []byte {
	return fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": 1, "error": {"code": %d, "message": %q}}`, code, message)
}

// ReplaceQuantity sets each numeric field with the name in a response.
func ReplaceQuantity(response []byte, name string, value uint64) []byte {
	pattern := regexp.MustCompile(`"` + name + `":"0x\w+"`)
	return pattern.ReplaceAll(response, fmt.Appendf(nil, `%q:"%#x"`, name, value))
}
