package precheck

import "sync"

// reorderBuffer restores the order of a session's submissions after their signatures were verified in parallel.
type reorderBuffer struct {
	mutex      sync.Mutex
	head, tail *reorderSlot
	isDraining bool
}

// reorderSlot is a position in the order. Its step is nil until its verification has finished.
type reorderSlot struct {
	step func()
	next *reorderSlot
}

func (b *reorderBuffer) takeSlot() *reorderSlot {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := new(reorderSlot)
	if b.head == nil {
		b.head = taken
	} else {
		b.tail.next = taken
	}
	b.tail = taken
	return taken
}

// runInOrder runs step after the steps of all earlier slots, possibly on the goroutine of one of those.
func (b *reorderBuffer) runInOrder(slot *reorderSlot, step func()) {
	b.mutex.Lock()
	slot.step = step
	for !b.isDraining && b.head != nil && b.head.step != nil {
		ready := *b.head
		*b.head = reorderSlot{} // The tail can still refer to it, and must not retain the submission.
		b.head = ready.next
		b.isDraining = true
		b.mutex.Unlock()
		ready.step()
		b.mutex.Lock()
		b.isDraining = false
	}
	b.mutex.Unlock()
}
