package storage

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/platform/iomutex"
	"arbiter/internal/platform/pebbledb"
)

const maxQueuedCommits = 8

// database is a Pebble database that commits batches in the background, in order. Inserting into the memtable is
// half the cost of a proposal, and no acknowledgement depends on it: the Raft log has made the entry durable.
type database struct {
	pebble  *pebble.DB
	options *pebble.Options
	path    string
	// fail receives the error of a commit.
	fail  func(error)
	slots chan struct{}
	// lastCommit is closed once every queued batch has been committed.
	lastCommit atomic.Pointer[chan struct{}]
	// ingestMutex is held during an ingestion.
	ingestMutex iomutex.Mutex
}

func openDatabase(path string, options *pebble.Options, fail func(error)) (*database, error) {
	db, err := pebbledb.Open(path, options)
	return &database{
		pebble: db, options: options, path: path, fail: fail, slots: make(chan struct{}, maxQueuedCommits),
	}, err
}

// queueCommit takes ownership of batch. Calls never overlap.
func (d *database) queueCommit(batch *pebble.Batch) {
	d.slots <- struct{}{}
	done := make(chan struct{})
	previous := d.lastCommit.Swap(&done)
	go func() {
		if previous != nil {
			<-*previous
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			d.fail(err)
		}
		close(done)
		<-d.slots
	}()
}

// waitForCommits returns the database once it holds every batch that was queued before the call.
func (d *database) waitForCommits() *pebble.DB {
	if last := d.lastCommit.Load(); last != nil {
		<-*last
	}
	return d.pebble
}

func (d *database) getReader() pebble.Reader { return d.waitForCommits() }
