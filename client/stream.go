package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// StreamRoots yields the verified root of each epoch, starting with epoch from, in order and without gaps.
// It resumes on another replica after a failure. It ends after it yields an error, as it does when ctx ends.
func (c *Client) StreamRoots(ctx context.Context, from protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(yield func(protocol.Root, error) bool) {
		roots := stream[protocol.Root]{client: c, topic: protocol.TopicRoots, cursor: from, decode: c.decodeRootUpdate}
		err := roots.run(ctx, func(update protocol.Update[protocol.Root]) bool {
			for _, root := range update.Items {
				if !yield(root, nil) {
					return false
				}
			}
			return true
		})
		if err != nil {
			yield(protocol.Root{}, err)
		}
	}
}

func (c *Client) decodeRootUpdate(data []byte, cursor protocol.Uint64) (protocol.Update[protocol.Root], error) {
	encoded, err := decodeValue[protocol.Update[json.RawMessage]](data)
	if err != nil {
		return protocol.Update[protocol.Root]{}, err
	}
	roots, err := c.decodeRoots(encoded.Items, cursor)
	return protocol.Update[protocol.Root]{Items: roots}, err
}

type eventUpdate = protocol.Update[protocol.Event]

// StreamEvents yields batches of events, starting with number from (the first is 1), in order and without gaps.
// While nothing happens it yields heartbeats, which have no items. It resumes on another replica after a failure.
// It ends after it yields an error: when ctx ends, or with the reason cursor_expired.
func (c *Client) StreamEvents(
	ctx context.Context, from protocol.Uint64,
) iter.Seq2[protocol.Update[protocol.Event], error] {
	return func(yield func(eventUpdate, error) bool) {
		events := stream[protocol.Event]{
			client: c, topic: protocol.TopicEvents, cursor: max(from, 1), decode: decodeEventUpdate,
		}
		err := events.run(ctx, func(update eventUpdate) bool {
			c.raiseEpoch(&c.reportedEpoch, findInItems(update.Items))
			return yield(update, nil)
		})
		if err != nil {
			yield(eventUpdate{}, err)
		}
	}
}

func decodeEventUpdate(data []byte, cursor protocol.Uint64) (eventUpdate, error) {
	update, err := decodeValue[eventUpdate](data)
	if err != nil {
		return eventUpdate{}, err
	}
	for index := range update.Items {
		number := update.Items[index].Number
		if expected := cursor + protocol.Uint64(index); number != expected {
			return eventUpdate{}, fmt.Errorf(
				"%w: event has number %d, expected %d", ErrInvalidResponse, number, expected)
		}
	}
	return update, nil
}

// stream follows a topic on a connection of its own, so that a slow consumer delays no call. Each update is one
// operation: if it is overdue, subscriptions on other replicas compete with the current one, and the winner is kept.
type stream[T any] struct {
	client *Client
	topic  string
	// cursor is the number of the next item.
	cursor protocol.Uint64
	// decode validates an update whose first item must have number cursor. It can run concurrently with itself.
	decode func(data []byte, cursor protocol.Uint64) (protocol.Update[T], error)
	// subscribed is the link that delivered the last update.
	subscribed *link
}

type receivedUpdate[T any] struct {
	update protocol.Update[T]
	source *link
}

// run passes each update to consume, until that returns false.
func (s *stream[T]) run(ctx context.Context, consume func(protocol.Update[T]) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopCancellation := context.AfterFunc(s.client.lifetime, cancel)
	defer stopCancellation()
	links := newPool(ctx, s.client.deployment)
	index := s.client.selector.getIndex()
	for {
		step := operation[receivedUpdate[T]]{
			selector: newSelector(index, s.client.selector.isSingleAttempt), pool: links, startAttempt: s.startAttempt,
		}
		received, err := step.run(ctx)
		if err != nil {
			return err
		}
		s.subscribed = received.source
		links.closeOtherLinks(s.subscribed)
		// Heartbeats detect a failed replica before any call does, so the calls follow the stream.
		s.client.selector.replaceIndex(index, s.subscribed.endpointIndex)
		index = s.subscribed.endpointIndex
		s.cursor += protocol.Uint64(len(received.update.Items))
		if !consume(received.update) {
			return nil
		}
	}
}

func (s *stream[T]) startAttempt(used *link) waitFunc[receivedUpdate[T]] {
	isAcknowledged := used == s.subscribed
	if !isAcknowledged {
		options := protocol.StreamOptions{
			HeartbeatMs: protocol.Uint64(max(1, s.client.getCheckInterval().Milliseconds())),
		}
		// These parameters always have an encoding.
		request, _ := jsonrpc.EncodeRequest(subscriptionID, "arbiter_subscribe", s.topic, s.cursor, options)
		used.conn.Send(wsconn.Message{Data: request})
	}
	return func(ctx context.Context) (receivedUpdate[T], error) {
		received := receivedUpdate[T]{source: used}
		data, err := used.waitForNotification(ctx)
		if err == nil && !isAcknowledged {
			isAcknowledged = true
			data, err = used.waitForNotification(ctx)
		}
		if err == nil {
			received.update, err = s.decode(data, s.cursor)
		}
		if err != nil && !errors.Is(err, errStalled) {
			used.cancel(err)
		}
		return received, err
	}
}

// waitForNotification returns the next result of the link's subscription. It may be called again after errStalled.
func (l *link) waitForNotification(ctx context.Context) ([]byte, error) {
	ticker := time.NewTicker(l.idleTimeout / checksPerTimeout)
	defer ticker.Stop()
	for silentCheckCount := 0; silentCheckCount < checksPerTimeout; silentCheckCount++ {
		checkedBytes := l.conn.GetReceivedBytes()
		select {
		case notification := <-l.notifications:
			l.isStalled.Store(false)
			return notification.Result, notification.Err
		case <-l.lifetime.Done():
			return nil, newConnectionError(l.conn, context.Cause(l.lifetime))
		case <-ctx.Done():
			return nil, newConnectionError(l.conn, ctx.Err())
		case <-ticker.C:
		}
		if l.conn.GetReceivedBytes() != checkedBytes {
			silentCheckCount = 0
		}
	}
	l.isStalled.Store(true)
	return nil, newConnectionError(l.conn, errStalled)
}
