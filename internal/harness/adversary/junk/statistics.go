package junk

import (
	"io"
	"sync/atomic"
	"time"

	"arbiter/internal/harness/adversary/load"
)

// answerPrefixSize is enough for the reason of any error.
const answerPrefixSize = 1024

// Statistics describes what a Generator achieved.
type Statistics struct {
	// SentPerMinute counts the messages written to a connection, and AnsweredPerMinute those that got an answer.
	SentPerMinute, AnsweredPerMinute int
	// Answers counts the answers by error reason.
	Answers map[string]int
}

type counters struct {
	sentCount atomic.Int64
	answers   load.AnswerCounter
}

func (c *counters) countAnswer(answer io.Reader, buffer []byte) {
	length, err := io.ReadFull(answer, buffer)
	if err == nil {
		_, _ = io.Copy(io.Discard, answer) // The connection's next read reports a failure.
	}
	c.answers.CountAnswer(buffer[:length])
}

func (c *counters) getStatistics(elapsed time.Duration) Statistics {
	answers := c.answers.GetCounts()
	answerCount := 0
	for _, count := range answers {
		answerCount += count
	}
	return Statistics{
		SentPerMinute:     int(float64(c.sentCount.Load()) / elapsed.Minutes()),
		AnsweredPerMinute: int(float64(answerCount) / elapsed.Minutes()),
		Answers:           answers,
	}
}
