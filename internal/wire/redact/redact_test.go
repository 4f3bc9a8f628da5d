package redact

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLKeepsOnlyTheOrigin(t *testing.T) {
	for address, expected := range map[string]string{
		"http://node:8545":             "http://node:8545",
		"wss://node/":                  "wss://node",
		"https://node/v2/key":          "https://node/[redacted]",
		"https://node?key=1":           "https://node/[redacted]",
		"https://user:key@node":        "https://node/[redacted]",
		"node/v2/key":                  "[redacted]",
		"https://node/v2/invalid%zkey": "[redacted]",
	} {
		require.Equal(t, expected, URL(address))
	}
}

func TestErrorHidesEveryPositionOfAKey(t *testing.T) {
	const key = "s3cr3t"
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	host := server.Listener.Addr().String()
	for _, format := range []string{
		"http://%s/v2/%s", "HTTP://%s/a b/%s", "http://%s?key=%s", "http://%[2]s:x@%[1]s", "http://x:%[2]s@%[1]s/%[2]s",
	} {
		address := fmt.Sprintf(format, host, key)
		_, err := http.Get(address) //nolint:bodyclose // There is no response.
		err = Error(fmt.Errorf("%w; the server refuses key %s", err, key), address)
		require.NotContains(t, err.Error(), key)
		require.ErrorContains(t, err, host)
		require.ErrorIs(t, err, io.EOF)
	}
	require.NoError(t, Error(nil, server.URL))
}

func TestAddressesLeavesNoHost(t *testing.T) {
	for text, expected := range map[string]string{
		"node-2: dial tcp 10.0.0.2:7401: i/o timeout":     "node-2: dial tcp *: i/o timeout",
		"read tcp [fd00::1]:4000->[fe80::2%eth0]:7401: x": "read tcp *->*: x",
		`Post "https://kms.corp/v1/key": EOF`:             `Post "*": EOF`,
		"dial tcp: lookup db.corp on 10.0.0.53:53: x":     "dial tcp: * on *: x",
		"op-node.corp:9545 has failed":                    "* has failed",
		"x509: certificate is valid for a, b, not c.corp": "x509: certificate is *",
		"epoch 7: 1 of 3 voters signed at 12:30:45":       "epoch 7: 1 of 3 voters signed at 12:30:45",
	} {
		require.Equal(t, strings.ReplaceAll(expected, "*", placeholder), Addresses(text))
	}
}
