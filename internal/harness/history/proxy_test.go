package history

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestProxyRecordsEachCallOfABatch(t *testing.T) {
	const responses = `[{"id":2,"error":{"message":"no leader","data":{"reason":"no_quorum"}}},` +
		`{"id":"a","result":null}]`
	replica := httptest.NewServer(
		http.HandlerFunc(
			func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, responses) },
		),
	)
	defer replica.Close()
	recorder, response := NewRecorder(), httptest.NewRecorder()
	requests := strings.NewReader(
		`[{"id":"a","method":"answered"},{"id":2,"method":"refused"},{"id":3,"method":"unanswered"}]`,
	)
	recorder.NewProxy(
		"replica",
		replica.Listener.Addr().String(),
	).ServeHTTP(
		response,
		httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", requests),
	)

	require.JSONEq(t, responses, response.Body.String())
	var outcomes []string
	for _, record := range recorder.BuildHistory(Header{}).Records {
		outcomes = append(outcomes, record.Call.Method+":"+string(record.Call.Result)+string(record.Call.Reason))
	}
	require.Equal(t, []string{"refused:no_quorum", "answered:null", "unanswered:"}, outcomes)
}

func TestDecoderRecordsBinarySubmissions(t *testing.T) {
	sent, decoded := &protocol.Submission{Withdraw: &protocol.Withdraw{Version: 3}}, new(protocol.Submission)
	request, err := sent.AppendBinary([]byte{0, 0, 0, 0, 0, 0, 1, 0})
	require.NoError(t, err)
	d := newDecoder(NewRecorder(), "replica", "client")
	d.decodeRequest(websocket.BinaryMessage, request)
	d.decodeResponse(websocket.TextMessage, []byte(`{"id":256,"result":{}}`))

	records := d.recorder.BuildHistory(Header{}).Records
	require.Len(t, records, 1)
	require.NoError(t, records[0].Call.decodeParams(decoded))
	require.Equal(t, sent, decoded)
}

func TestDecoderRecordsEachStreamedItem(t *testing.T) {
	d := newDecoder(NewRecorder(), "replica", "client")
	d.decodeRequest(websocket.TextMessage, []byte(`[
		{"id":1,"method":"arbiter_subscribe","params":["roots","0x4"]},
		{"id":2,"method":"arbiter_subscribe","params":["events","0x7",{"heartbeatMs":"0x10"}]}]`))
	d.decodeResponse(websocket.TextMessage, []byte(`[{"id":1,"result":"a"},{"id":2,"result":"b"},
		{"params":{"subscription":"a","result":{"epoch":"0x5"}}},
		{"params":{"subscription":"b","result":{"items":[]}}},
		{"params":{"subscription":"b","result":{"items":[{"number":"0x7"}]}}},
		{"params":{"subscription":"b","error":{}}}]`))

	records := d.recorder.BuildHistory(Header{}).Records
	require.Len(t, records, 4)
	root, event := records[2].Delivery, records[3].Delivery
	require.Equal(
		t,
		[]protocol.Uint64{4, 5, 7, 7},
		[]protocol.Uint64{*root.Cursor, root.Root.Epoch, *event.Cursor, event.Event.Number},
	)
	require.NotEqual(t, root.Session, event.Session)
}

func TestDecoderReportsANotificationWithoutResultOrError(t *testing.T) {
	d := newDecoder(NewRecorder(), "replica", "client")
	d.decodeRequest(websocket.TextMessage, []byte(`{"id":1,"method":"arbiter_subscribe","params":["roots"]}`))
	d.decodeResponse(websocket.TextMessage, []byte(`[{"id":1,"result":"a"},{"params":{"subscription":"a"}}]`))

	records := d.recorder.BuildHistory(Header{}).Records
	require.Len(t, records, 2)
	require.NotEmpty(t, records[1].Failure)
}

func FuzzDecoder(f *testing.F) {
	f.Add(
		[]byte(`{"id":1,"method":"arbiter_subscribe","params":[]}`),
		[]byte(`[{"id":1,"result":1},{"params":{"subscription":1,"result":2}}]`),
	)
	f.Fuzz(func(t *testing.T, request, response []byte) {
		d := newDecoder(NewRecorder(), "replica", "client")
		d.decodeRequest(websocket.BinaryMessage, request)
		d.decodeRequest(websocket.TextMessage, request)
		d.decodeResponse(websocket.TextMessage, response)
		d.recordUnanswered()
		require.NoError(t, d.recorder.BuildHistory(Header{}).Write(io.Discard))
	})
}
