// Package mailbox passes values to a goroutine in batches, from senders that must not block.
package mailbox

import "sync"

// Mailbox is an unbounded queue with one receiver. It is safe for concurrent use.
type Mailbox[T any] struct {
	ready  chan struct{}
	mutex  sync.Mutex
	values []T
}

// New returns an empty mailbox.
func New[T any]() *Mailbox[T] { return &Mailbox[T]{ready: make(chan struct{}, 1)} }

// Put appends values, which one call of TakeAll returns together.
func (m *Mailbox[T]) Put(values ...T) {
	if len(values) == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.values = append(m.values, values...)
	select {
	case m.ready <- struct{}{}:
	default:
	}
}

// Ready returns a channel that delivers a value after each Put, or one for several.
func (m *Mailbox[T]) Ready() <-chan struct{} { return m.ready }

// TakeAll empties the mailbox, and returns its values in the order of their arrival.
func (m *Mailbox[T]) TakeAll() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	values := m.values
	m.values = nil
	return values
}
