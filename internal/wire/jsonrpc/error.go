package jsonrpc

import (
	"errors"
	"fmt"

	"arbiter/internal/wire/redact"
	"arbiter/protocol"
)

// Error codes from JSON-RPC 2.0 and EIP-1474.
const (
	CodeParseError     = -32700
	CodeInvalidRequest = -32600
	CodeMethodNotFound = -32601
	CodeInvalidParams  = -32602
	CodeUnavailable    = -32002
	CodeRejected       = -32003
	CodeLimitExceeded  = -32005
)

// Error is the error member of a response.
type Error struct {
	Code    int       `json:"code"`
	Message string    `json:"message"`
	Data    ErrorData `json:"data"`
}

// ErrorData carries the stable error code.
type ErrorData struct {
	Reason protocol.Reason `json:"reason"`
}

func (e *Error) Error() string { return e.Unwrap().Error() }

// Unwrap returns the equivalent *protocol.Error.
func (e *Error) Unwrap() error { return &protocol.Error{Reason: e.Data.Reason, Message: e.Message} }

// NewMalformedError returns an error with the reason malformed and the given code.
func NewMalformedError(code int, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Data: ErrorData{protocol.ReasonMalformed}}
}

// ConvertError returns the wire form of err. An error without a reason is a local failure, which
// says nothing about the request, and becomes outcome_unknown.
func ConvertError(err error) *Error {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	cause, ok := errors.AsType[*protocol.Error](err)
	if !ok {
		cause = &protocol.Error{Reason: protocol.ReasonOutcomeUnknown, Message: err.Error()}
	}
	code, message := CodeRejected, cause.Message
	switch {
	case cause.Reason == protocol.ReasonMalformed:
		code = CodeInvalidParams
	case cause.Reason == protocol.ReasonOverloaded:
		code = CodeLimitExceeded
	case cause.Reason.IsRetryable(): // It can quote the failure of a peer, a rollup node or a signer.
		code, message = CodeUnavailable, redact.Addresses(message)
	}
	return &Error{Code: code, Message: message, Data: ErrorData{cause.Reason}}
}
