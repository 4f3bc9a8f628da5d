package api_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
)

func TestRequestWithManyHeaderFieldsIsRefused(t *testing.T) {
	url := nodetest.ServeAPI(t, api.Options{Replica: nodetest.StartChain(t).Replica})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/healthz", nil)
	require.NoError(t, err)
	for index := range 200 {
		request.Header.Set(fmt.Sprint(index), "")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

type redirectedConn struct {
	net.Conn
	output io.Writer
}

func (c *redirectedConn) Write(data []byte) (int, error) { return c.output.Write(data) }

// A replica cannot tell a key update from any other record before it has done the work.
func TestEachTLSRecordIsCharged(t *testing.T) {
	const recordCount = 4000
	registry := prometheus.NewRegistry()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	url := nodetest.ServeAPI(t, api.Options{
		Replica: nodetest.StartChain(t).Replica, TLS: certificateSource.TLS, Registerer: registry,
	})
	address := strings.TrimPrefix(url, "https://")
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	trust := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	trust.ServerName = "127.0.0.1"
	transport := &redirectedConn{Conn: socket, output: socket}
	encrypted := tls.Client(transport, trust)
	require.NoError(t, encrypted.HandshakeContext(t.Context()))

	var records bytes.Buffer
	transport.output = &records
	const format = "GET /healthz HTTP/1.1\r\nHost: test\r\nX-Padding: %s\r\n\r\n"
	for _, character := range fmt.Appendf(nil, format, strings.Repeat("x", recordCount)) {
		_, err = encrypted.Write([]byte{character})
		require.NoError(t, err)
	}
	_, err = records.WriteTo(socket)
	require.NoError(t, err)
	statusLine, err := bufio.NewReader(encrypted).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, statusLine, "200")
	require.Greater(t, getWorkSeconds(t, registry, "default"), cost.Multiply(recordCount, cost.SocketCall).Seconds())

	status, _, body := sendHTTP(t, http.MethodGet, "http://"+address, "")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, body, "HTTPS")
}
