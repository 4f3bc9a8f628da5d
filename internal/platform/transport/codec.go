package transport

import (
	"bytes"
	"encoding/json"
	"io"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// codec encodes protobuf messages, which carry the bulk data, as protobuf, and all others as JSON.
type codec struct{}

var protobufCodec = encoding.GetCodecV2(protocodec.Name)

func (codec) Name() string { return "arbiter" }

func (codec) Marshal(message any) (mem.BufferSlice, error) {
	if _, ok := message.(proto.Message); ok {
		return protobufCodec.Marshal(message)
	}
	data, err := json.Marshal(message)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	if _, ok := message.(proto.Message); ok {
		return protobufCodec.Unmarshal(data, message)
	}
	return json.Unmarshal(data.Materialize(), message)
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
