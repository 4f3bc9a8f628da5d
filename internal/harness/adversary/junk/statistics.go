package junk

import (
	"bytes"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// answerPrefixSize is enough for the reason of any error.
	answerPrefixSize = 1024
	// AnswerResult is the key of Statistics.Answers for an answer without an error: that of a query or a replay.
	AnswerResult = "result"
)

// Statistics describes what a Generator achieved.
type Statistics struct {
	// SentPerMinute counts the messages written to a connection, and AnsweredPerMinute those that got an answer.
	SentPerMinute, AnsweredPerMinute int
	// Answers counts the answers by error reason.
	Answers map[string]int
}

type counters struct {
	sentCount atomic.Int64

	mutex   sync.Mutex
	answers map[string]int
}

// countAnswer finds the reason without decoding the answer, which would cost more than sending the request.
func (c *counters) countAnswer(answer io.Reader, buffer []byte) {
	length, err := io.ReadFull(answer, buffer)
	if err == nil {
		_, _ = io.Copy(io.Discard, answer) // The connection's next read reports a failure.
	}
	reason := []byte(AnswerResult)
	if _, rest, found := bytes.Cut(buffer[:length], []byte(`"reason":"`)); found {
		reason, _, _ = bytes.Cut(rest, []byte(`"`))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.answers == nil {
		c.answers = map[string]int{}
	}
	c.answers[string(reason)]++
}

func (c *counters) getStatistics(elapsed time.Duration) Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answerCount := 0
	for _, count := range c.answers {
		answerCount += count
	}
	return Statistics{
		SentPerMinute:     int(float64(c.sentCount.Load()) / elapsed.Minutes()),
		AnsweredPerMinute: int(float64(answerCount) / elapsed.Minutes()),
		Answers:           maps.Clone(c.answers),
	}
}
