package api_test

import (
	"context"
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

func TestMain(m *testing.M) { goleak.VerifyTestMain(delayedLeakCheck{m}) }

func sendHTTP(t *testing.T, method, url, body string) (status int, header http.Header, responseBody string) {
	t.Helper()
	status, header, responseBody, err := exchangeHTTP(t.Context(), http.DefaultClient, method, url, body)
	require.NoError(t, err)
	return status, header, responseBody
}

func exchangeHTTP(ctx context.Context, c *http.Client, method, url, body string) (int, http.Header, string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, "", err
	}
	response, err := c.Do(request)
	if err != nil {
		return 0, nil, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(data), err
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

func (s rawSocket) sendText(message string) {
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(message)))
}

func (s rawSocket) exchangeText(message string) gjson.Result {
	s.sendText(message)
	return s.readJSON()
}

// httpCloseDelay is how long a goroutine of net/http sleeps after it has closed a connection with unread input.
const httpCloseDelay = 500 * time.Millisecond

// delayedLeakCheck starts the leak check after httpCloseDelay, which is longer than goleak's own retries.
type delayedLeakCheck struct{ *testing.M }

func (l delayedLeakCheck) Run() int {
	exitCode := l.M.Run()
	time.Sleep(httpCloseDelay)
	return exitCode
}
