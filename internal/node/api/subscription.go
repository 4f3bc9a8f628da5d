package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	minHeartbeatMs = 50
	maxHeartbeatMs = 30_000
	// readinessInterval is how often a subscription without heartbeats checks the replica. It ends at the second failure in a row.
	readinessInterval = time.Second
	// A subscription sends at most this many bytes, or one item, before it waits for the write to finish.
	maxUpdateBytes    = 64 << 10
	scarceUpdateBytes = 2 << 10
)

// subscription sends a feed to one client. It holds a cursor and no queue, so a slow client delays nobody.
type subscription struct {
	socket *socket
	feed   *feed
	// id is JSON, and notificationMethod is the method of the notifications.
	id, notificationMethod string
	// cursor is the number of the next item.
	cursor protocol.Uint64
	// heartbeatInterval is 0 if each notification is one bare item.
	heartbeatInterval time.Duration
}

func (s *server) handleSubscribe(notificationMethod string) handler {
	feeds := map[string]*feed{protocol.TopicRoots: s.roots, protocol.TopicEvents: s.events}
	return func(c *call) error {
		var topic string
		var from *protocol.Uint64
		var options protocol.StreamOptions
		if err := c.DecodeParams(1, &topic, &from, &options); err != nil {
			return err
		}
		created := &subscription{socket: c.socket, feed: feeds[topic], notificationMethod: notificationMethod}
		if created.feed == nil {
			return protocol.Errorf(protocol.ReasonMalformed, "topic is %.32q, expected %q or %q", topic, protocol.TopicRoots, protocol.TopicEvents)
		}
		summary, _ := s.replica.Watch()
		if created.cursor = created.feed.getHead(summary) + 1; from != nil {
			created.cursor = max(*from, created.feed.firstNumber)
		}
		if options.HeartbeatMs > 0 {
			created.heartbeatInterval = time.Duration(min(max(options.HeartbeatMs, minHeartbeatMs), maxHeartbeatMs)) * time.Millisecond
		}
		err := s.replica.CheckReady()
		if err == nil {
			err = c.socket.addSubscription(c.exchange, created)
		}
		c.finish(json.RawMessage(created.id), err)
		return nil
	}
}

func cancelSubscription(c *call) error {
	var id string
	if err := c.DecodeParams(1, &id); err != nil {
		return err
	}
	c.finish(c.socket.removeSubscription(`"`+id+`"`), nil)
	return nil
}

// run sends items until ctx ends or the replica cannot go on, and then tells the client why.
func (s *subscription) run(ctx context.Context) {
	gauge := s.socket.server.metrics.subscriptions
	gauge.Inc()
	defer gauge.Dec()
	defer s.socket.removeSubscription(s.id)
	switch err := s.followFeed(ctx); {
	case ctx.Err() != nil:
	case s.heartbeatInterval > 0:
		s.sendNotifications(0, jsonrpc.Reply{ID: s.id, Err: err})
	default: // Ethereum client libraries have no error notification, but all of them report a closed connection.
		s.socket.closeWithError(err)
	}
}

func (s *subscription) followFeed(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for wasReady := true; ctx.Err() == nil; {
		advanced := s.feed.head.Load().advanced
		isCaughtUp, err := s.sendUpdate(ctx)
		if err != nil && (s.heartbeatInterval > 0 || !wasReady || !protocol.GetReason(err).IsRetryable()) {
			return err
		}
		if wasReady = err == nil; wasReady && !isCaughtUp {
			continue
		}
		timer.Reset(cmp.Or(s.heartbeatInterval, readinessInterval))
		select {
		case <-advanced:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// sendUpdate sends the next items or a heartbeat. It sends nothing while the replica is not ready.
func (s *subscription) sendUpdate(ctx context.Context) (isCaughtUp bool, err error) {
	if err := s.feed.replica.CheckReady(); err != nil {
		return false, err
	}
	summary, _ := s.feed.replica.Watch()
	head := s.feed.getHead(summary)
	items, byteCount, err := s.takeItems(head)
	if err != nil {
		return false, err
	}
	if len(items) == 0 && s.heartbeatInterval == 0 {
		s.socket.session.RecordProgress()
		return true, nil
	}
	cost := admission.CostRequest + admission.Cost(byteCount)*time.Nanosecond
	if err := s.feed.selectLane(s.socket.session).notifications.waitForBudget(ctx, cost); err != nil {
		return false, err
	}
	if s.heartbeatInterval > 0 {
		items = []json.RawMessage{encodeUpdate(items, byteCount, head, summary.NowMs)}
	}
	replies := make([]jsonrpc.Reply, len(items))
	for index, item := range items {
		replies[index] = jsonrpc.Reply{ID: s.id, Result: item}
	}
	s.sendNotifications(byteCount, replies...)
	return s.cursor > head, nil
}

// takeItems returns the items of the next update, and moves the cursor past them.
func (s *subscription) takeItems(head protocol.Uint64) (items []json.RawMessage, byteCount int, err error) {
	if s.cursor > head {
		return nil, 0, nil
	}
	session, count := s.socket.session, int(min(head-s.cursor+1, maxLoadCount))
	if items = s.feed.getCachedItems(s.cursor, count); len(items) == 0 {
		if items, err = s.feed.loadItems(session.Context(), s.feed.selectLane(session), s.cursor, count); err != nil {
			return nil, 0, err
		}
	}
	byteLimit := maxUpdateBytes
	if session.IsMemoryScarce() && !session.HasPriority() {
		byteLimit = scarceUpdateBytes
	}
	for count = 0; count < len(items) && byteCount < byteLimit; count++ {
		byteCount += len(items[count])
	}
	s.cursor += protocol.Uint64(count)
	return items[:count], byteCount, nil
}

// sendNotifications returns once they have been written, or the connection has failed.
func (s *subscription) sendNotifications(byteCount int, replies ...jsonrpc.Reply) {
	s.socket.session.ReserveMemory(byteCount + callOverheadBytes)
	defer s.socket.session.ReleaseMemory(byteCount + callOverheadBytes)
	messages := make([]wsconn.Message, len(replies))
	for index := range replies {
		messages[index].Append = func(buffer []byte) []byte {
			return jsonrpc.AppendNotification(buffer, s.notificationMethod, replies[index])
		}
	}
	s.socket.conn.WriteMessages(messages)
}

// encodeUpdate returns the JSON of a protocol.Update. json.Marshal would scan the encoded items again for each subscriber.
func encodeUpdate(items []json.RawMessage, byteCount int, head, nowMs protocol.Uint64) json.RawMessage {
	update := fmt.Appendf(make([]byte, 0, byteCount+len(items)+80), `{"head":"%#x","nowMs":"%#x","items":[`, uint64(head), uint64(nowMs))
	for index, item := range items {
		if index > 0 {
			update = append(update, ',')
		}
		update = append(update, item...)
	}
	return append(update, "]}"...)
}
