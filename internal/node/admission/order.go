package admission

import "sync"

// reorderBuffer restores the order of a session's submissions after their signatures were verified in parallel.
type reorderBuffer struct {
	mutex      sync.Mutex
	head, tail *ticket
	isDraining bool
}

// ticket is a position in the order. Its step is nil until its verification has finished.
type ticket struct {
	step func()
	next *ticket
}

func (b *reorderBuffer) takeTicket() *ticket {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := new(ticket)
	if b.head == nil {
		b.head = taken
	} else {
		b.tail.next = taken
	}
	b.tail = taken
	return taken
}

// runInOrder runs step after the steps of all earlier tickets, possibly on the goroutine of one of those.
func (b *reorderBuffer) runInOrder(position *ticket, step func()) {
	b.mutex.Lock()
	position.step = step
	for !b.isDraining && b.head != nil && b.head.step != nil {
		ready := *b.head
		*b.head, b.head, b.isDraining = ticket{}, ready.next, true
		b.mutex.Unlock()
		ready.step()
		b.mutex.Lock()
		b.isDraining = false
	}
	b.mutex.Unlock()
}
