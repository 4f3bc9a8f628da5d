package service

import (
	"bytes"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogSize = 4 << 20
	// logWriteTimeout is how long a record's caller waits for an idle output, so that a crash just afterwards loses
	// nothing. No caller waits behind a blocked record.
	logWriteTimeout = 10 * time.Millisecond
	logFlushTimeout = 2 * time.Second
)

// Stderr is standard error, without the risk that a stalled reader blocks the process.
var Stderr = &LogQueue{output: os.Stderr}

// LogQueue writes records to an output in order, and drops those that exceed maxQueuedLogSize while the output blocks.
// It is safe for concurrent use.
type LogQueue struct {
	output       io.Writer
	droppedCount atomic.Uint64

	mutex      sync.Mutex
	records    [][]byte
	queuedSize int
	// drained is nil unless writeRecords runs, and is closed when it returns.
	drained chan struct{}
}

// Write queues one record, and never fails.
func (q *LogQueue) Write(record []byte) (int, error) {
	waitForDrain(q.addRecord(record), logWriteTimeout)
	return len(record), nil
}

// Flush waits for the queued records, for at most logFlushTimeout. Call it before the process exits.
func (q *LogQueue) Flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	waitForDrain(drained, logFlushTimeout)
}

// addRecord returns q.drained if the output was idle, and otherwise nil.
func (q *LogQueue) addRecord(record []byte) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedSize >= maxQueuedLogSize {
		q.droppedCount.Add(1)
		return nil
	}
	q.records = append(q.records, bytes.Clone(record))
	q.queuedSize += len(record)
	if q.drained != nil {
		return nil
	}
	q.drained = make(chan struct{})
	go q.writeRecords()
	return q.drained
}

func (q *LogQueue) writeRecords() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.records) > 0 {
		record := q.records[0]
		q.records = q.records[1:]
		q.queuedSize -= len(record)
		q.mutex.Unlock()
		if _, err := q.output.Write(record); err != nil {
			q.droppedCount.Add(1)
		}
		q.mutex.Lock()
	}
	close(q.drained)
	q.records, q.drained = nil, nil
}

func waitForDrain(drained <-chan struct{}, timeout time.Duration) {
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
