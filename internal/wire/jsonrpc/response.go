package jsonrpc

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidwall/gjson"
)

// Reply is a response as a server writes it.
type Reply struct {
	// ID is JSON, or "" if the request was a notification, which gets no response.
	ID string
	// Result is copied if it is a json.RawMessage, and otherwise encoded.
	Result any
	Err    error
}

// AppendReplies appends the response to one message. It appends nothing if all requests were notifications.
func AppendReplies(buffer []byte, replies []Reply, isBatch bool) []byte {
	start := len(buffer)
	separator := byte('[')
	for _, reply := range replies {
		if reply.ID == "" {
			continue
		}
		if isBatch {
			buffer = append(buffer, separator)
			separator = ','
		}
		buffer = append(append(buffer, `{"jsonrpc":"2.0","id":`...), reply.ID...)
		buffer = appendOutcome(buffer, reply.Result, reply.Err)
	}
	if isBatch && len(buffer) > start {
		buffer = append(buffer, ']')
	}
	return buffer
}

// AppendNotification appends a notification of the subscription reply.ID. method must need no JSON escapes.
func AppendNotification(buffer []byte, method string, reply Reply) []byte {
	buffer = append(append(buffer, `{"jsonrpc":"2.0","method":"`...), method...)
	buffer = append(append(buffer, `","params":{"subscription":`...), reply.ID...)
	return append(appendOutcome(buffer, reply.Result, reply.Err), '}')
}

// appendOutcome appends a result or error member and closes the object.
func appendOutcome(buffer []byte, result any, err error) []byte {
	encoded, isEncoded := result.(json.RawMessage)
	if err == nil && !isEncoded {
		encoded, err = json.Marshal(result)
	}
	member := `,"result":`
	if err != nil {
		member = `,"error":`
		encoded, _ = json.Marshal(ConvertError(err)) // It has only integers and strings.
	}
	return append(append(append(buffer, member...), encoded...), '}')
}

// Response is a response or a subscription notification, as a client reads it.
type Response struct {
	// ID is 0 for a notification.
	ID uint64
	// Result shares memory with the message, and is not validated.
	Result []byte
	Err    error
}

// DecodeResponse decodes one message from a server.
func DecodeResponse(data []byte) (response Response, err error) {
	var params gjson.Result
	visitMember := func(key, value gjson.Result) bool {
		switch key.Str {
		case "id":
			response.ID = value.Uint()
		case "params":
			params = value
		case "result":
			response.Result = viewBytes(value.Raw)
		case "error":
			var decoded Error
			err = json.Unmarshal(viewBytes(value.Raw), &decoded)
			response.Err = decoded.Unwrap()
		}
		return err == nil
	}
	gjson.Parse(viewString(data)).ForEach(visitMember)
	params.ForEach(visitMember)
	if err == nil && len(response.Result) == 0 && response.Err == nil {
		err = errors.New("it has no result and no error")
	}
	if err != nil {
		return Response{}, fmt.Errorf("decode response: %w", err)
	}
	return response, nil
}
