package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"

	"arbiter/protocol"
)

// StreamRoots yields the verified root of each epoch, starting with epoch from, in order and without gaps.
// It resumes on another replica after a failure. It ends after it yields an error, as it does when ctx ends.
func (c *Client) StreamRoots(ctx context.Context, from protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(yield func(protocol.Root, error) bool) {
		consume := func(cursor protocol.Uint64, update protocol.Update[json.RawMessage]) (bool, error) {
			roots, err := c.decodeRoots(update.Items, cursor)
			for _, root := range roots {
				if !yield(root, nil) {
					return false, nil
				}
			}
			return true, err
		}
		subscription := stream[json.RawMessage]{client: c, topic: protocol.TopicRoots, cursor: from, consume: consume}
		if err := subscription.run(ctx); err != nil {
			yield(protocol.Root{}, err)
		}
	}
}

// StreamEvents yields batches of events, starting with number from (the first is 1), in order and without gaps.
// While nothing happens it yields heartbeats, which have no items. It resumes on another replica after a failure.
// It ends after it yields an error: when ctx ends, or with the reason cursor_expired.
func (c *Client) StreamEvents(ctx context.Context, from protocol.Uint64) iter.Seq2[protocol.Update[protocol.Event], error] {
	return func(yield func(protocol.Update[protocol.Event], error) bool) {
		consume := func(cursor protocol.Uint64, update protocol.Update[protocol.Event]) (bool, error) {
			for index := range update.Items {
				if number, expected := update.Items[index].Number, cursor+protocol.Uint64(index); number != expected {
					return false, fmt.Errorf("%w: event has number %d, expected %d", ErrInvalidResponse, number, expected)
				}
			}
			return yield(update, nil), nil
		}
		subscription := stream[protocol.Event]{client: c, topic: protocol.TopicEvents, cursor: max(from, 1), consume: consume}
		if err := subscription.run(ctx); err != nil {
			yield(protocol.Update[protocol.Event]{}, err)
		}
	}
}

// stream follows a topic on a connection of its own, so that a slow consumer delays no call.
type stream[T any] struct {
	client *Client
	topic  string
	// cursor is the number of the next item.
	cursor protocol.Uint64
	// consume receives an update whose first item has number cursor. After an error it has consumed no item.
	consume func(cursor protocol.Uint64, update protocol.Update[T]) (shouldContinue bool, err error)
	isDone  bool
}

func (s *stream[T]) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.client.lifetime, cancel)()
	for !s.isDone {
		// A failure that follows progress ends the retry call, which resets its backoff and failure counts.
		start := s.cursor
		err := s.client.retry(ctx, func(endpoint *endpoint) error {
			if s.cursor != start {
				return nil
			}
			return s.followReplica(ctx, endpoint)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stream[T]) followReplica(ctx context.Context, endpoint *endpoint) error {
	conn, err := s.client.dialReplica(ctx, endpoint.url)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	heartbeatMs := max(1, s.client.options.FailoverTimeout.Milliseconds()/checksPerTimeout)
	options := protocol.StreamOptions{HeartbeatMs: protocol.Uint64(heartbeatMs)}
	if err := s.client.exchangeMessages(conn, new(string), "arbiter_subscribe", s.topic, s.cursor, options); err != nil {
		return err
	}
	for !s.isDone {
		var update protocol.Update[T]
		if err := s.client.readResult(conn, &update); err != nil {
			return err
		}
		shouldContinue, err := s.consume(s.cursor, update)
		if err != nil {
			return err
		}
		s.cursor += protocol.Uint64(len(update.Items))
		s.isDone = !shouldContinue
	}
	return nil
}
