package l1test

import (
	"fmt"
	"regexp"
	"testing"

	"arbiter/internal/ops/devnet/geth"
)

// Handler is the real node behind a proxy.
type Handler = geth.Handler

// StartProxy returns the URL of a proxy to the node at targetURL. intercept answers each request.
func StartProxy(t *testing.T, targetURL string, intercept geth.Interceptor) string {
	server := geth.StartProxy(targetURL, intercept)
	t.Cleanup(server.Close)
	return server.URL
}

// ReplaceQuantity sets each numeric field with the name in a response.
func ReplaceQuantity(response []byte, name string, value uint64) []byte {
	pattern := regexp.MustCompile(`"` + name + `":"0x\w+"`)
	return pattern.ReplaceAll(response, fmt.Appendf(nil, `%q:"%#x"`, name, value))
}
