package jsonrpc

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// FuzzServerDecoding checks that only valid JSON is accepted, and that every reply is valid JSON.
func FuzzServerDecoding(f *testing.F) {
	for _, seed := range []string{
		`{"jsonrpc":"2.0","id":"\"[","method":"arbiter_submit","params":[{"withdraw":{"version":"0x1"}}]}`,
		`[{"jsonrpc":"2.0","id":-1e3,"method":"m","params":null},1,[]]`, `{"id":1e`, `{"id":"\`,
		`[[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]]`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requests, _, err := SplitMessage(data)
		require.True(t, err != nil || json.Valid(data))
		replies := []Reply{{ID: FindID(data, false), Err: err}, {ID: FindID(data, true)}}
		for _, text := range requests {
			request, err := ParseRequest(text)
			if err == nil {
				err = request.DecodeParams(1, new(protocol.Submission), new(protocol.Uint64))
			}
			require.True(t, err == nil || protocol.GetReason(err) == protocol.ReasonMalformed)
			replies = append(replies, Reply{ID: request.ID, Err: err})
		}
		require.True(t, json.Valid(AppendReplies(nil, replies, true)))
	})
}

// FuzzClientDecoding decodes arbitrary messages, and checks that a result survives a round trip.
func FuzzClientDecoding(f *testing.F) {
	for _, seed := range []string{`{"id":1,"error":{"code":1}}`, `{"params":{"result":[`, `null`, `"}"`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		response, err := DecodeResponse(data)
		require.True(t, err != nil || response.Err != nil || len(response.Result) > 0)
		compact, err := json.Marshal(json.RawMessage(data))
		if err != nil {
			return
		}
		reply := Reply{ID: "12", Result: json.RawMessage(compact)}
		messages := map[uint64][]byte{
			12: AppendReplies(nil, []Reply{reply}, false),
			0:  AppendNotification(nil, "m", reply),
		}
		for expectedID, message := range messages {
			response, err = DecodeResponse(message)
			require.NoError(t, err)
			require.Equal(t, Response{ID: expectedID, Result: compact}, response)
		}
	})
}
