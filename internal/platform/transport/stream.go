package transport

import (
	"bytes"
	"context"
	"io"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Stream is either end of an open stream.
type Stream interface {
	Context() context.Context
	SendMsg(message any) error
	RecvMsg(message any) error
}

// NewByteStream returns the rest of a stream as bytes. Each write is one message.
func NewByteStream(stream Stream) io.ReadWriter { return &byteStream{stream: stream} }

type byteStream struct {
	stream Stream
	unread bytes.Reader
}

func (s *byteStream) Write(data []byte) (int, error) {
	if err := s.stream.SendMsg(wrapperspb.Bytes(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *byteStream) Read(buffer []byte) (int, error) {
	for s.unread.Len() == 0 {
		var chunk wrapperspb.BytesValue
		if err := s.stream.RecvMsg(&chunk); err != nil {
			return 0, err
		}
		s.unread.Reset(chunk.GetValue())
	}
	return s.unread.Read(buffer)
}
