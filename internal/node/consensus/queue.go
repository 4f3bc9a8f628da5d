package consensus

import (
	"context"
	"sync"
)

// queue is an unbounded FIFO with one consumer, which takes everything at once. Raft's flow control bounds its size.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{signal: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.wake()
}

// wake signals the consumer without adding an item.
func (q *queue[T]) wake() {
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

func (q *queue[T]) drain() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// consume passes batches to handle until that fails or ctx ends.
func (q *queue[T]) consume(ctx context.Context, handle func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.signal:
		}
		if err := handle(q.drain()); err != nil {
			return err
		}
	}
}
