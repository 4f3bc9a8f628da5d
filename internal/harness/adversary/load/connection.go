package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// slowInterval is the pause between two reads of slowReadSize bytes, or two writes of one byte.
	slowInterval = 500 * time.Millisecond
	slowReadSize = 16 << 10
	// slowWriteSuffixSize is the part of each write that PatternSlowWrite delays.
	slowWriteSuffixSize = 16
	// answerPrefixSize is enough for the reason of an error, and for the ID of a subscription.
	answerPrefixSize = 512
)

// meteredConn counts the bytes of a TCP connection, and slows it on request.
type meteredConn struct {
	net.Conn
	lifetime context.Context
	counters *counters
	// pattern is set once the handshakes are done, and before another goroutine uses the connection.
	pattern Pattern
	// writeCount restarts after the TLS handshake. crypto/tls then writes one record per call.
	writeCount int
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.pattern == PatternSlowRead {
		service.Sleep(c.lifetime, slowInterval)
		buffer = buffer[:min(len(buffer), slowReadSize)]
	}
	count, err := c.Conn.Read(buffer)
	c.counters.receivedBytes.Add(int64(count))
	return count, err
}

func (c *meteredConn) Write(data []byte) (int, error) {
	c.writeCount++
	prefixSize := len(data)
	if c.pattern == PatternSlowWrite {
		prefixSize = max(0, len(data)-slowWriteSuffixSize)
	}
	count, err := c.Conn.Write(data[:prefixSize])
	for ; err == nil && count < len(data); count++ {
		service.Sleep(c.lifetime, slowInterval)
		_, err = c.Conn.Write(data[count : count+1])
	}
	c.counters.sentBytes.Add(int64(count))
	return count, err
}

// dialTCP returns a connection that is reset when ctx ends. A reset leaves no socket in TIME_WAIT, so reconnecting
// loads do not exhaust the ports that the measured clients need.
func (s *sender) dialTCP(ctx context.Context) (*meteredConn, error) {
	conn, err := s.dialer.DialContext(ctx, "tcp", s.target.Host)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s.counters.connectionCount.Add(1)
	return &meteredConn{Conn: conn, lifetime: ctx, counters: s.counters}, conn.(*net.TCPConn).SetLinger(0)
}

// exchanger sends requests and reads answers. One goroutine may send while another reads.
type exchanger interface {
	sendRequest(request []byte) error
	// readAnswer consumes one answer, and returns its first answerPrefixSize bytes.
	readAnswer() ([]byte, error)
}

func readPrefix(answer io.Reader) ([]byte, error) {
	prefix, err := io.ReadAll(io.LimitReader(answer, answerPrefixSize))
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, answer)
	return prefix, err
}

// httpExchanger sends complete HTTP/1.1 requests.
type httpExchanger struct {
	conn   net.Conn
	reader *bufio.Reader
}

func newHTTPExchanger(conn net.Conn) httpExchanger {
	return httpExchanger{conn: conn, reader: bufio.NewReader(conn)}
}

func (h httpExchanger) sendRequest(request []byte) error {
	_, err := h.conn.Write(request)
	return err
}

func (h httpExchanger) readAnswer() ([]byte, error) {
	response, err := http.ReadResponse(h.reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readPrefix(response.Body)
}

// socketExchanger sends WebSocket messages.
type socketExchanger struct{ conn *websocket.Conn }

// upgradeConnection starts a WebSocket on conn, which has completed its TLS handshake if it needs one.
func upgradeConnection(ctx context.Context, conn net.Conn, header http.Header) (socketExchanger, error) {
	dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return conn, nil }}
	socket, _, err := dialer.DialContext(ctx, "ws://localhost", header) //nolint:bodyclose // The library does.
	return socketExchanger{socket}, err
}

func (s socketExchanger) sendRequest(request []byte) error {
	if request[0] == 0 { // The first byte of a binary submission's ID.
		return s.conn.WriteMessage(websocket.BinaryMessage, request)
	}
	return s.conn.WriteMessage(websocket.TextMessage, request)
}

func (s socketExchanger) readAnswer() ([]byte, error) {
	_, answer, err := s.conn.NextReader()
	if err != nil {
		return nil, err
	}
	return readPrefix(answer)
}

func exchangeRequest(link exchanger, request []byte) ([]byte, error) {
	if err := link.sendRequest(request); err != nil {
		return nil, err
	}
	return link.readAnswer()
}

// Authenticate proves an identity on a WebSocket that has no other request in flight.
func Authenticate(conn *websocket.Conn, domain *protocol.Domain, identity *protocol.Signer) error {
	link := socketExchanger{conn}
	answer, err := exchangeRequest(link, encodeCall("arbiter_getChallenge"))
	if err != nil {
		return err
	}
	var challenge struct{ Result protocol.Hash }
	if err := json.Unmarshal(answer, &challenge); err != nil {
		return err
	}
	signature := identity.SignDigest(domain.HashChallenge(identity.Address(), challenge.Result))
	_, err = exchangeRequest(link, encodeCall("arbiter_authenticate", identity.Address(), signature))
	return err
}

// recordingConn keeps what is written to it, and has nothing to read.
type recordingConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *recordingConn) Write(data []byte) (int, error) { return c.written.Write(data) }
func (c *recordingConn) Read([]byte) (int, error)       { return 0, io.EOF }

// credentialPlaceholder is an application protocol that replicas ignore, and that is as long as a credential.
var credentialPlaceholder = strings.Repeat("x",
	len(protocol.SignCredential(protocol.GenerateSigner(), protocol.Hash{}, time.Time{})))

func addCredential(config *tls.Config, credential string) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1", credential}
	return config
}

// recordClientHello returns the first message of a TLS handshake. It contains credentialPlaceholder.
func recordClientHello(config *tls.Config) []byte {
	config = addCredential(config, credentialPlaceholder)
	var conn recordingConn
	_ = tls.Client(&conn, config).Handshake() // It fails at the first read, after the message is written.
	return conn.written.Bytes()
}
