package peerapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"strconv"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/replica/experiment"
	"arbiter/internal/node/replica/peerapi/peerpb"
	"arbiter/internal/platform/pki"
)

// IsRaw carries Raft messages on TLS without gRPC, on a second port.
var IsRaw = experiment.IsOn("raw")

type rawStream struct {
	reader *bufio.Reader
	writer *bufio.Writer
	under  *corkedConn
}

// corkedConn joins TLS records into one system call.
type corkedConn struct {
	net.Conn
	writer *bufio.Writer
}

func (c *corkedConn) Write(data []byte) (int, error) {
	if c.writer == nil {
		return c.Conn.Write(data)
	}
	return c.writer.Write(data)
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

func wrap(connection net.Conn) *corkedConn {
	return &corkedConn{Conn: bufferedConn{connection, bufio.NewReaderSize(connection, 256<<10)}}
}

func newRawStream(connection *tls.Conn, under *corkedConn) *rawStream {
	under.writer = bufio.NewWriterSize(under.Conn, 128<<10)
	return &rawStream{bufio.NewReaderSize(connection, 4<<10), bufio.NewWriterSize(connection, 16<<10), under}
}

func shiftPort(address string) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+8000))
}

func (s *rawStream) write(data []byte) {
	_, _ = s.writer.Write(binary.AppendUvarint(s.writer.AvailableBuffer(), uint64(len(data))))
	_, _ = s.writer.Write(data)
}

func (s *rawStream) writeProto(message proto.Message) {
	data, _ := proto.Marshal(message)
	s.write(data)
}

func (s *rawStream) flush() error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	return s.under.writer.Flush()
}

func (s *rawStream) read() ([]byte, error) {
	size, err := binary.ReadUvarint(s.reader)
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(s.reader, data)
	return data, err
}

func (s *rawStream) readProto(message proto.Message) error {
	data, err := s.read()
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}

func (s *rawStream) send(message *raftpb.Message) {
	entries := message.Entries
	message.Entries = nil
	for _, entry := range entries {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type})
	}
	s.writeProto(message)
	for _, entry := range entries {
		s.write(entry.Data)
	}
}

func (s *rawStream) receive() (message *raftpb.Message, err error) {
	message = new(raftpb.Message)
	err = s.readProto(message)
	for _, entry := range message.Entries {
		if err == nil {
			entry.Data, err = s.read()
		}
	}
	return message, err
}

// Flush sends the buffered messages.
func (s RaftStream) Flush() error {
	if s.raw == nil {
		return nil
	}
	return s.raw.flush()
}

func (c *Client) openRaw(ctx context.Context, request HandshakeRequest) (RaftStream, HandshakeResponse, error) {
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", shiftPort(c.address))
	if err != nil {
		return RaftStream{}, HandshakeResponse{}, err
	}
	context.AfterFunc(ctx, func() { plain.Close() })
	under := wrap(plain)
	connection := tls.Client(under, c.config)
	if err := connection.HandshakeContext(ctx); err != nil {
		return RaftStream{}, HandshakeResponse{}, err
	}
	stream := newRawStream(connection, under)
	stream.writeProto(encodeHandshake(request))
	_ = stream.flush()
	var answer peerpb.HandshakeResponse
	err = stream.readProto(&answer)
	return RaftStream{raw: stream}, HandshakeResponse{answer.GetRollback(), MaxRuleVersion(answer.GetMaxRuleVersion())}, err
}

// ServeRaw accepts the streams of IsRaw.
func ServeRaw(address string, config *tls.Config, handlers Handlers) {
	listener, err := net.Listen("tcp", shiftPort(address))
	for err == nil {
		var plain net.Conn
		if plain, err = listener.Accept(); err != nil {
			return
		}
		go func() {
			defer plain.Close()
			under := wrap(plain)
			connection := tls.Server(under, config)
			if connection.Handshake() != nil {
				return
			}
			stream := newRawStream(connection, under)
			var request peerpb.HandshakeRequest
			if stream.readProto(&request) != nil {
				return
			}
			name := pki.GetName(connection.ConnectionState().PeerCertificates[0])
			response, consume, err := handlers.AcceptStream(name, decodeHandshake(&request))
			if err != nil {
				return
			}
			stream.writeProto(&peerpb.HandshakeResponse{Rollback: response.Rollback, MaxRuleVersion: uint64(response.MaxRuleVersion)})
			if stream.flush() == nil && response.Rollback == "" {
				_ = consume(RaftStream{raw: stream})
			}
		}()
	}
}
