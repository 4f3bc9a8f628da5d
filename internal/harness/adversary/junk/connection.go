package junk

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	maxQueuedMessages = 64
	reconnectDelay    = 10 * time.Millisecond
	// maxConnectionAge bounds the random time after which a connection is replaced, which discards its reputation.
	maxConnectionAge = 30 * time.Second
)

// repeatConnection calls serve until ctx ends, each time with a context that ends after a random age.
func repeatConnection(ctx context.Context, serve func(context.Context)) {
	for ctx.Err() == nil {
		connectionContext, cancel := context.WithTimeout(ctx, rand.N(maxConnectionAge))
		serve(connectionContext)
		cancel()
		service.Sleep(ctx, reconnectDelay)
	}
}

// Endpoint is the public API of one replica.
type Endpoint struct {
	// URL has the scheme http or https. TLS is used for the latter.
	URL string
	TLS *tls.Config
}

// dialStream returns a connection that is ready for an HTTP request.
func (e Endpoint) dialStream(ctx context.Context) (net.Conn, error) {
	scheme, address, _ := strings.Cut(e.URL, "://")
	if scheme == "https" {
		return (&tls.Dialer{Config: e.TLS}).DialContext(ctx, "tcp", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// dialSocket returns a WebSocket connection that closes when ctx ends.
func (e Endpoint) dialSocket(ctx context.Context) (*wsconn.Conn, error) {
	conn, err := wsconn.Dial(ctx, "ws"+strings.TrimPrefix(e.URL, "http"), e.TLS, maxConnectionAge)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

// socket is a series of WebSocket connections to one replica.
type socket struct {
	endpoint Endpoint
	domain   *protocol.Domain
	// identity, if set, authenticates each connection.
	identity *protocol.Signer
	// maxAnswerCount, if positive, is the number of answers after which a connection is replaced.
	maxAnswerCount int
	counters       *counters

	// conn is nil between two connections.
	conn        atomic.Pointer[wsconn.Conn]
	queuedCount atomic.Int64
}

func (s *socket) isWritable() bool {
	return s.queuedCount.Load() < maxQueuedMessages && s.conn.Load() != nil
}

func (s *socket) sendMessage(message wsconn.Message) {
	conn := s.conn.Load()
	if conn == nil {
		return
	}
	s.queuedCount.Add(1)
	data := message.Data
	// Append runs just before the write, and not for a message that a closed connection discards.
	message.Append = func(buffer []byte) []byte {
		s.counters.sentCount.Add(1)
		return append(buffer, data...)
	}
	message.Done = func() { s.queuedCount.Add(-1) }
	conn.Send(message)
}

func (s *socket) serveConnection(ctx context.Context) {
	conn, err := s.endpoint.dialSocket(ctx)
	if err != nil || (s.identity != nil && load.Authenticate(conn.Conn, s.domain, s.identity) != nil) {
		return
	}
	s.conn.Store(conn)
	defer s.conn.Store(nil)
	buffer := make([]byte, answerPrefixSize)
	for count := 0; s.maxAnswerCount == 0 || count < s.maxAnswerCount; count++ {
		_, answer, err := conn.NextReader()
		if err != nil {
			return
		}
		s.counters.countAnswer(answer, buffer)
	}
}

// postMessages sends each message of the queue as one HTTP request, until ctx ends.
func postMessages(ctx context.Context, endpoint Endpoint, queue <-chan []byte, counters *counters) {
	transport := &http.Transport{TLSClientConfig: endpoint.TLS}
	buffer := make([]byte, answerPrefixSize)
	defer transport.CloseIdleConnections()
	for {
		select {
		case body := <-queue:
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint.URL, bytes.NewReader(body))
			if err != nil {
				return
			}
			request.Header.Set("Content-Type", "application/json")
			if response, err := transport.RoundTrip(request); err == nil {
				counters.sentCount.Add(1)
				counters.countAnswer(response.Body, buffer)
				_ = response.Body.Close()
			}
		case <-ctx.Done():
			return
		}
	}
}
