// Package jsonrpc encodes and decodes the JSON-RPC 2.0 messages of the public API, and its binary submit message.
// It only locates the members of a message, so that each value is decoded once. See journal/rpc-server.md.
package jsonrpc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"arbiter/protocol"
)

const (
	// MaxBatchLength is the largest number of requests in a batch.
	MaxBatchLength = 1000
	// MaxNestingDepth is the deepest nesting of arrays and objects in a message.
	MaxNestingDepth = 16
	maxIDLength     = 256
	maxParamCount   = 4
	binaryIDSize    = 8
)

// NullID is the ID of a reply to a request whose own ID cannot be read.
const NullID = "null"

// Request is one call. Its strings share memory with the message.
type Request struct {
	// ID is JSON, or "" for a notification.
	ID     string
	Method string
	// Params holds the JSON of each positional parameter.
	Params []string
}

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
func viewBytes(text string) []byte  { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// SplitMessage validates a message and returns its requests, which share memory with data.
func SplitMessage(data []byte) (requests []string, isBatch bool, err error) {
	if exceedsNestingDepth(data) {
		return nil, false, NewMalformedError(
			CodeInvalidRequest,
			"JSON is nested deeper than %d levels",
			MaxNestingDepth,
		)
	}
	if !gjson.ValidBytes(data) {
		return nil, false, NewMalformedError(CodeParseError, "message of %d bytes is not valid JSON", len(data))
	}
	message := gjson.Parse(viewString(data))
	if !message.IsArray() {
		return []string{message.Raw}, false, nil
	}
	requests = splitArray(message, MaxBatchLength+1)
	if len(requests) == 0 || len(requests) > MaxBatchLength {
		return nil, false, NewMalformedError(CodeInvalidRequest, "a batch must have 1 to %d requests", MaxBatchLength)
	}
	return requests, true, nil
}

// exceedsNestingDepth runs before validation, whose recursion would otherwise grow the stack with the message.
func exceedsNestingDepth(data []byte) bool {
	if bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) <= MaxNestingDepth {
		return false
	}
	depth := 0
	for character := range scanOutsideStrings(data) {
		switch character {
		case '[', '{':
			depth++
		case ']', '}':
			depth--
		}
		if depth > MaxNestingDepth {
			return true
		}
	}
	return false
}

// scanOutsideStrings yields the bytes of JSON text that belong to no string.
func scanOutsideStrings(data []byte) iter.Seq[byte] {
	return func(yield func(byte) bool) {
		isInString := false
		for index := 0; index < len(data); index++ {
			switch character := data[index]; {
			case character == '"':
				isInString = !isInString
			case character == '\\':
				index++
			case !isInString && !yield(character):
				return
			}
		}
	}
}

func splitArray(array gjson.Result, limit int) (elements []string) {
	array.ForEach(func(_, element gjson.Result) bool {
		elements = append(elements, element.Raw)
		return len(elements) < limit
	})
	return elements
}

// ParseRequest parses one result of SplitMessage. With an error it returns the ID for the reply.
func ParseRequest(text string) (Request, error) {
	var version, id, method, params gjson.Result
	gjson.Parse(text).ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "jsonrpc":
			version = value
		case "id":
			id = value
		case "method":
			method = value
		case "params":
			params = value
		}
		return true
	})
	request := Request{ID: formatID(id), Method: method.Str}
	switch {
	case version.Str != "2.0" || method.Type != gjson.String:
		return request, NewMalformedError(CodeInvalidRequest,
			`a request must be an object with "jsonrpc": "2.0" and a string "method"`)
	case id.Exists() && id.Raw != request.ID:
		return request, NewMalformedError(CodeInvalidRequest,
			"id must be a number or a string of at most %d bytes", maxIDLength)
	}
	request.ID = id.Raw
	if params.IsArray() {
		request.Params = splitArray(params, maxParamCount+1)
	} else if params.Type != gjson.Null {
		return request, NewMalformedError(CodeInvalidParams, "params must be an array")
	}
	return request, nil
}

func formatID(id gjson.Result) string {
	if id.Type != gjson.Number && id.Type != gjson.String || len(id.Raw) > maxIDLength || !gjson.Valid(id.Raw) {
		return NullID
	}
	return id.Raw
}

// FindID returns the ID for a reply that refuses a whole message without validating it.
func FindID(data []byte, isBinary bool) string {
	switch {
	case isBinary && len(data) >= binaryIDSize:
		return strconv.FormatUint(binary.BigEndian.Uint64(data), 10)
	case !isBinary && bytes.HasPrefix(data, []byte("{")):
		return strings.Clone(formatID(gjson.Get(viewString(data), "id")))
	}
	return NullID
}

// DecodeParams decodes the parameters into targets. Those after the first requiredCount may be missing or null.
func (r Request) DecodeParams(requiredCount int, targets ...any) error {
	if len(r.Params) < requiredCount || len(r.Params) > len(targets) {
		return protocol.Errorf(protocol.ReasonMalformed, "%s takes %d required and %d optional parameters",
			r.Method, requiredCount, len(targets)-requiredCount)
	}
	for index, param := range r.Params {
		if param == "null" && index < requiredCount {
			return protocol.Errorf(protocol.ReasonMalformed, "parameter %d of %s must not be null", index+1, r.Method)
		}
		if param == "null" {
			continue
		}
		if err := unmarshalStrict(viewBytes(param), targets[index]); err != nil {
			return protocol.Errorf(protocol.ReasonMalformed, "parameter %d of %s: %.300v",
				index+1, r.Method, describeDecodeError(err))
		}
	}
	return nil
}

// describeDecodeError explains the most common mistake in the API's terms instead of Go's.
func describeDecodeError(err error) string {
	mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if ok && (mismatch.Value == "number" || mismatch.Value == "non-string") {
		return cmp.Or(mismatch.Field, "the value") +
			` has the wrong JSON type: write quantities as hex strings, such as "0x1a"`
	}
	return err.Error()
}

// EncodeRequest returns a request with positional parameters. method must need no JSON escapes.
func EncodeRequest(id uint64, method string, params ...any) ([]byte, error) {
	const typicalSize = 160
	request := append(make([]byte, 0, typicalSize), `{"jsonrpc":"2.0","id":`...)
	request = strconv.AppendUint(request, id, 10)
	request = append(request, `,"method":"`...)
	request = append(request, method...)
	request = append(request, `","params":`...)
	if len(params) == 0 {
		return append(request, "[]}"...), nil
	}
	encoded, err := json.Marshal(params)
	return append(append(request, encoded...), '}'), err
}

// EncodeBinarySubmit returns the binary equivalent of an arbiter_submit request.
func EncodeBinarySubmit(id uint64, submission *protocol.Submission) ([]byte, error) {
	const sizeWithoutLists = 320
	return submission.AppendBinary(binary.BigEndian.AppendUint64(make([]byte, 0, sizeWithoutLists), id))
}

// GetBinarySubmission returns the encoded submission of a binary message.
func GetBinarySubmission(data []byte) []byte { return data[min(len(data), binaryIDSize):] }

// Unmarshal decodes a result.
func Unmarshal(data []byte, value any) error { return json.Unmarshal(data, value) }

// hasTooManyValues bounds the memory that decoding allocates per byte of input: "0," can become a receipt of 200 bytes.
// Every list in a valid parameter has elements at least as long as an address.
func hasTooManyValues(data []byte) bool {
	const fixedValueCount, minValueBytes = 32, 40
	remainingCount := fixedValueCount + len(data)/minValueBytes
	if bytes.Count(data, []byte(",")) <= remainingCount {
		return false
	}
	for character := range scanOutsideStrings(data) {
		if character == ',' {
			remainingCount--
		}
	}
	return remainingCount < 0
}

func unmarshalStrict(data []byte, value any) error {
	if hasTooManyValues(data) {
		return errors.New("it has more values than a valid parameter of its size")
	}
	if !bytes.HasPrefix(data, []byte("{")) {
		return json.Unmarshal(data, value)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
