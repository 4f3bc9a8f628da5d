package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"go.uber.org/goleak"

	"arbiter/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func sendHTTP(t *testing.T, method, url, body string) (status int, header http.Header, responseBody string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(data)
}

func postMessage(t *testing.T, url, message string) gjson.Result {
	t.Helper()
	_, _, body := sendHTTP(t, http.MethodPost, url, message)
	require.True(t, json.Valid([]byte(body)), body)
	return gjson.Parse(body)
}

func formatRequest(method string, params ...any) string {
	encoded, err := json.Marshal(params)
	if err != nil {
		panic(err)
	}
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":7,"method":%q,"params":%s}`, method, encoded)
}

func getReason(response gjson.Result) protocol.Reason {
	return protocol.Reason(response.Get("error.data.reason").Str)
}

type rawSocket struct {
	*websocket.Conn
	t testing.TB
}

func toSocketURL(url string) string { return "ws" + strings.TrimPrefix(url, "http") }

func dialSocket(t testing.TB, url string) rawSocket {
	conn, response, err := new(websocket.Dialer).DialContext(t.Context(), toSocketURL(url), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = conn.Close() })
	return rawSocket{conn, t}
}

func (s rawSocket) readJSON() gjson.Result {
	_, data, err := s.ReadMessage()
	require.NoError(s.t, err)
	require.True(s.t, json.Valid(data), string(data))
	return gjson.ParseBytes(data)
}

func (s rawSocket) exchangeText(message string) gjson.Result {
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(message)))
	return s.readJSON()
}
