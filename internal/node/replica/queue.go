package replica

import (
	"context"
	"sync"
	"time"
)

// queue is an unbounded FIFO with one consumer, which takes everything at once. Raft's flow control bounds its size.
type queue[T any] struct {
	mutex           sync.Mutex
	items           []T
	firstAt, waited time.Duration
	signal          chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{signal: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	if len(q.items) == 0 {
		q.firstAt = getUptime()
	}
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
	q.waited = getUptime() - q.firstAt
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
