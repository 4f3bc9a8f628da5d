package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// pingInterval is the interval of WebSocket pings. They also keep a quiet subscription open through proxies.
const pingInterval = idleTimeout / 4

// maxExpectedBytes covers the largest binary proposal.
const maxExpectedBytes = 256 << 10

// socket is one WebSocket connection.
type socket struct {
	server  *server
	session *admission.Session
	conn    *wsconn.Conn
	// recentMessageBytes predicts the size of the next message, which the WebSocket library does not expose.
	recentMessageBytes [2]int

	mutex              sync.Mutex
	lastSubscriptionID uint64
	subscriptions      map[string]*subscription
}

func (s *server) upgradeConnection(writer http.ResponseWriter, request *http.Request) {
	conn, err := wsconn.Upgrade(writer, request, 0) // sessionConn sets the write deadlines.
	if err != nil {
		return // Upgrade has answered.
	}
	// A new goroutine lets the request and the handler's grown stack be freed.
	go (&socket{server: s, session: getConn(request).session, conn: conn}).serveMessages()
}

func (s *socket) serveMessages() {
	defer s.removeAllSubscriptions()
	defer s.session.Close()
	defer s.session.CloseOnPanic()
	s.conn.SetReadLimit(2 * MaxMessageBytes) // Up to this size the client gets an error reply and keeps its connection.
	s.conn.SetPingHandler(func(payload string) error {
		if err := s.acceptControlFrame(payload); err != nil {
			return err
		}
		return s.conn.WriteControl(websocket.PongMessage, []byte(payload), time.Now().Add(transferTimeout))
	})
	s.conn.SetPongHandler(s.acceptControlFrame)
	s.schedulePing()
	for s.receiveMessage() == nil { //nolint:revive // The condition does the work.
	}
}

func (s *socket) receiveMessage() error {
	if err := s.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return err
	}
	messageType, reader, err := s.conn.NextReader()
	if err != nil {
		return err
	}
	e := &exchange{server: s.server, session: s.session, socket: s, deliver: sendResponse}
	e.messageBytes = min(s.recentMessageBytes[0], s.recentMessageBytes[1], maxExpectedBytes)
	err = e.receiveMessage(reader, messageType == websocket.BinaryMessage)
	s.recentMessageBytes = [2]int{s.recentMessageBytes[1], e.messageBytes}
	return err
}

func sendResponse(e *exchange) {
	if slices.ContainsFunc(e.replies, func(reply jsonrpc.Reply) bool { return reply.ID != "" }) {
		e.socket.conn.Send(wsconn.Message{Append: e.appendResponse, Done: e.finishWrite})
	} else {
		e.finishWrite()
	}
}

// finishWrite starts the exchange's subscriptions, whose first notification must follow the response.
func (e *exchange) finishWrite() {
	e.freeMemory()
	for _, added := range e.subscriptions {
		added.scheduleUpdate()
	}
}

func (s *socket) schedulePing() {
	ctx, cancel := context.WithTimeout(s.session.Context(), pingInterval)
	context.AfterFunc(ctx, func() {
		cancel()
		if s.session.WaitUntilScheduled(admission.KindStatus, cost.SocketCall, 0) != nil {
			return
		}
		if s.conn.WriteControl(websocket.PingMessage, nil, time.Now().Add(transferTimeout)) == nil {
			s.schedulePing()
		}
	})
}

// acceptControlFrame extends the idle timeout of a connection that has a subscription or priority.
func (s *socket) acceptControlFrame(payload string) error {
	s.mutex.Lock()
	hasSubscription := len(s.subscriptions) > 0
	s.mutex.Unlock()
	if hasSubscription || s.session.HasPriority() {
		_ = s.conn.SetReadDeadline(time.Now().Add(idleTimeout)) // The read reports a closed connection.
	}
	s.session.RecordRequest(len(payload))
	return s.session.WaitUntilScheduled(admission.KindStatus, 2*cost.SocketCall, len(payload))
}

func (s *socket) addSubscription(e *exchange, added *subscription) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.subscriptions) >= MaxSubscriptions {
		return protocol.Errorf(protocol.ReasonOverloaded,
			"this connection has %d subscriptions, which is the limit", MaxSubscriptions)
	}
	if err := s.session.Context().Err(); err != nil {
		return err
	}
	if s.subscriptions == nil {
		s.subscriptions = map[string]*subscription{}
	}
	s.lastSubscriptionID++
	added.initialize(fmt.Sprintf(`"%#x"`, s.lastSubscriptionID))
	s.subscriptions[added.id] = added
	s.server.metrics.subscriptions.Inc()
	e.subscriptions = append(e.subscriptions, added)
	return nil
}

func (s *socket) removeSubscription(id string) (wasOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	removed, wasOpen := s.subscriptions[id]
	if wasOpen {
		removed.cancel()
		delete(s.subscriptions, id)
		s.server.metrics.subscriptions.Dec()
	}
	return wasOpen
}

// removeAllSubscriptions must follow the closing of the session, after which none is added.
func (s *socket) removeAllSubscriptions() {
	s.mutex.Lock()
	ids := slices.Collect(maps.Keys(s.subscriptions))
	s.mutex.Unlock()
	for _, id := range ids {
		s.removeSubscription(id)
	}
}

// closeWithError sends the error's reason in a close frame.
func (s *socket) closeWithError(err error) {
	frame := websocket.FormatCloseMessage(websocket.CloseTryAgainLater, string(protocol.GetReason(err)))
	_ = s.conn.WriteControl(websocket.CloseMessage, frame, time.Now().Add(transferTimeout)) // It closes anyway.
	s.session.Close()
}
