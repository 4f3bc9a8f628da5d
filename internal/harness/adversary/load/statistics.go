package load

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
)

// AnswerResult is the key under which an AnswerCounter counts answers that have no error reason.
const AnswerResult = "result"

// Statistics is what one load achieved on all instances together.
type Statistics struct {
	ConnectionCount int64 `json:"connections"`
	SentBytes       int64 `json:"sentBytes"`
	ReceivedBytes   int64 `json:"receivedBytes"`
	// Answers counts responses and notifications by error reason.
	Answers map[string]int `json:"answers"`
}

// AnswerCounter counts answers by error reason. It is safe for concurrent use.
type AnswerCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

// CountAnswer finds the reason in the start of an answer. Decoding it would cost more than sending the request.
func (c *AnswerCounter) CountAnswer(prefix []byte) {
	reason := []byte(AnswerResult)
	if _, rest, found := bytes.Cut(prefix, []byte(`"reason":"`)); found {
		reason, _, _ = bytes.Cut(rest, []byte(`"`))
	} else if bytes.Contains(prefix, []byte(`"error":`)) {
		reason = []byte("error")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[string(reason)]++
}

// GetCounts returns a copy of the counts.
func (c *AnswerCounter) GetCounts() map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.counts)
}

type counters struct {
	connectionCount, sentBytes, receivedBytes atomic.Int64
	answers                                   AnswerCounter
}

func (c *counters) getStatistics() Statistics {
	return Statistics{
		ConnectionCount: c.connectionCount.Load(),
		SentBytes:       c.sentBytes.Load(),
		ReceivedBytes:   c.receivedBytes.Load(),
		Answers:         c.answers.GetCounts(),
	}
}
