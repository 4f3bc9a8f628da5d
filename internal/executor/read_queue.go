package executor

import (
	"slices"
	"sync"

	"arbiter/internal/fleet"
)

// maxReadCount limits the reads that have started, and have not released their turn.
const maxReadCount = 8

// queuedRead is a read of traces. run must call release, and may do so repeatedly.
type queuedRead struct {
	rank fleet.Rank
	run  func(release func())
}

func compareReads(a, b queuedRead) int { return a.rank.Compare(b.rank) }

// readQueue starts a few reads at a time, the most urgent first. It is safe for concurrent use. It has a mutex of its
// own, because a wait for the planner's would take longer than the read.
type readQueue struct {
	mutex        sync.Mutex
	waiting      []queuedRead
	runningCount int
}

func (r *readQueue) addReads(reads []queuedRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, read := range reads {
		index, _ := slices.BinarySearchFunc(r.waiting, read, compareReads)
		r.waiting = slices.Insert(r.waiting, index, read)
	}
	r.startReads()
}

// startReads requires the mutex.
func (r *readQueue) startReads() {
	for ; r.runningCount < maxReadCount && len(r.waiting) > 0; r.runningCount++ {
		go r.waiting[0].run(sync.OnceFunc(r.endTurn))
		r.waiting[0] = queuedRead{}
		r.waiting = r.waiting[1:]
	}
}

func (r *readQueue) endTurn() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount--
	r.startReads()
}
