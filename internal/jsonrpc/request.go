// Package jsonrpc encodes and decodes the JSON-RPC 2.0 messages of the public API, and its binary submit message.
package jsonrpc

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"arbiter/protocol"
)

// EncodeRequest returns a request with positional parameters.
func EncodeRequest(id uint64, method string, params ...any) ([]byte, error) {
	encoded, err := json.Marshal(append([]any{}, params...))
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":%q,"params":%s}`, id, method, encoded), err
}

// EncodeBinarySubmit returns the binary equivalent of an arbiter_submit request.
func EncodeBinarySubmit(id uint64, submission *protocol.Submission) ([]byte, error) {
	const sizeWithoutLists = 320
	return submission.AppendBinary(binary.BigEndian.AppendUint64(make([]byte, 0, sizeWithoutLists), id))
}

// Unmarshal decodes a result.
func Unmarshal(data []byte, value any) error { return json.Unmarshal(data, value) }
