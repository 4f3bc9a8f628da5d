// Package iomutex provides the mutex for critical sections that wait for a disk.
package iomutex

import "sync"

// Mutex is a mutex whose waiters count as durably blocked under testing/synctest. A waiter of a sync.Mutex stops the
// simulated clock, so a holder that waits for a simulated slow disk would never unlock. The zero value is unlocked.
type Mutex struct {
	mutex    sync.Mutex
	isLocked bool
	unlocked sync.Cond
}

// Lock waits until m is unlocked, and locks it.
func (m *Mutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unlocked.L == nil {
		m.unlocked.L = &m.mutex
	}
	for m.isLocked {
		m.unlocked.Wait()
	}
	m.isLocked = true
}

// Unlock unlocks m, which must be locked.
func (m *Mutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isLocked = false
	m.unlocked.Signal()
}
