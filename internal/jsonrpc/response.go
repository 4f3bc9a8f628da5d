package jsonrpc

import (
	"encoding/json"
	"fmt"
)

// Response is a response or a subscription notification, as a client reads it.
type Response struct {
	// ID is 0 for a notification.
	ID uint64
	// Result is the result of a call, or the payload of a notification.
	Result []byte
	Err    error
}

// DecodeResponse decodes one message from a server.
func DecodeResponse(data []byte) (Response, error) {
	var message struct {
		ID     uint64
		Result json.RawMessage
		Error  *Error
		Params struct{ Result json.RawMessage }
	}
	if err := json.Unmarshal(data, &message); err != nil {
		return Response{}, fmt.Errorf("decode response: %w", err)
	}
	response := Response{ID: message.ID, Result: message.Result}
	if message.Error != nil {
		response.Err = message.Error.Unwrap()
	}
	if message.Params.Result != nil {
		response.Result = message.Params.Result
	}
	return response, nil
}
