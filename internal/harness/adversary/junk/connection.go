package junk

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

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
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, reconnectDelay) {
		connectionContext, cancel := context.WithTimeout(ctx, rand.N(maxConnectionAge))
		serve(connectionContext)
		cancel()
	}
}

// dialSocket returns a WebSocket connection that closes when ctx ends.
func dialSocket(ctx context.Context, httpURL string) (*wsconn.Conn, error) {
	conn, err := wsconn.Dial(ctx, "ws"+strings.TrimPrefix(httpURL, "http"), nil, maxConnectionAge)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

// socket is a series of WebSocket connections to one replica.
type socket struct {
	url    string
	domain *protocol.Domain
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
	message.Append = func(buffer []byte) []byte { s.counters.sentCount.Add(1); return append(buffer, data...) }
	message.Done = func() { s.queuedCount.Add(-1) }
	conn.Send(message)
}

func (s *socket) serveConnection(ctx context.Context) {
	conn, err := dialSocket(ctx, s.url)
	if err != nil || (s.identity != nil && s.authenticateConnection(conn) != nil) {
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

func (s *socket) authenticateConnection(conn *wsconn.Conn) error {
	var challenge struct{ Result protocol.Hash }
	conn.Send(encodeRequest("arbiter_getChallenge"))
	if err := conn.ReadJSON(&challenge); err != nil {
		return err
	}
	address := s.identity.Address()
	conn.Send(encodeRequest("arbiter_authenticate", address, s.identity.SignDigest(s.domain.HashChallenge(address, challenge.Result))))
	return conn.ReadJSON(new(any))
}

// postMessages sends each message of the queue as one HTTP request, until ctx ends.
func postMessages(ctx context.Context, url string, queue <-chan []byte, counters *counters) {
	transport, buffer := new(http.Transport), make([]byte, answerPrefixSize)
	defer transport.CloseIdleConnections()
	for {
		select {
		case body := <-queue:
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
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
