package inputlog

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	electionTimeout    = time.Second
	maxBackoffCount    = 6
	maxElectionTimeout = electionTimeout << maxBackoffCount
)

// electionTimer expires when a node has not heard from a leader or a candidate for a timeout. It starts expired.
type electionTimer struct {
	mutex sync.Mutex
	// requestCount is the number of their requests in progress. A slow local disk does not run the timer down.
	requestCount int
	// backoffCount is the number of elections since the last request of a leader. Each doubles the timeout, so that an
	// election finishes on slow disks and links too.
	backoffCount int
	deadline     time.Time
}

func (t *electionTimer) suspend() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requestCount++
}

// resume restarts the timeout at the end of a request.
func (t *electionTimer) resume(request Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requestCount--
	timeout := electionTimeout
	if request.IsElected {
		t.backoffCount = 0
	} else {
		timeout = max(timeout<<t.backoffCount, request.MinTimeout)
		t.backoffCount = min(t.backoffCount+1, maxBackoffCount)
	}
	t.deadline = time.Now().Add(timeout + rand.N(timeout/4))
}

func (t *electionTimer) isExpired() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.requestCount == 0 && time.Now().After(t.deadline)
}
