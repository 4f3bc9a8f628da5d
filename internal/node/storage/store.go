package storage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/tournament"
)

const (
	logDirectoryName   = "log"
	stateDirectoryName = "state"
)

var errClosed = errors.New("the store is closed")

// Store is the open log and state of a data directory. Its first failure is permanent: every later operation
// returns it, and so does Maintain. No goroutine holds both mutexes, and either can precede the log's.
type Store struct {
	Log *raftlog.Log
	db  *database
	// failureContext is cancelled with the first failure.
	failureContext context.Context
	fail           context.CancelCauseFunc

	directory *Directory
	// isVerified is set if the state needs no verification at this start.
	isVerified bool
	// retainedIndex and absentVoterIndex are the arguments of RetainEntriesAfter and RetainEntriesForAbsentVoter.
	retainedIndex, absentVoterIndex atomic.Uint64

	stateMutex sync.RWMutex
	state      State

	readersMutex sync.Mutex
	// readers counts the calls of Read and Export since the last waitForReaders.
	readers *sync.WaitGroup
	// exportCount is the number of running exports.
	exportCount int
}

// OpenStore opens the current generation.
func (d *Directory) OpenStore() (*Store, error) {
	if err := d.keepDivergedGeneration(); err != nil { // A crash may have interrupted Install.
		return nil, err
	}
	if d.Manifest().Marker == (datadir.Marker{}) {
		if err := d.syncContent(); err != nil {
			return nil, fmt.Errorf("sync the new data directory: %w", err)
		}
	}
	path := filepath.Join(d.path, d.Manifest().Generation)
	log, err := raftlog.Open(d.fs, filepath.Join(path, logDirectoryName))
	if err != nil {
		return nil, err
	}
	s := &Store{Log: log, directory: d, readers: new(sync.WaitGroup), isVerified: d.isVerified.Swap(false)}
	s.failureContext, s.fail = context.WithCancelCause(context.Background())
	options := newPebbleOptions(d.fs, s.fail)
	options.ErrorIfNotExists = true
	s.db, err = openDatabase(filepath.Join(path, stateDirectoryName), options, s.fail)
	if err != nil {
		return nil, err
	}
	if !s.isVerified {
		if err := s.db.verifyTables(context.Background(), runtime.GOMAXPROCS(0), startupVerifySize); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	s.state.db = s.db
	s.state.reader = reader{s.state.getReader, log}
	if err := Catch(s.resume); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) resume() {
	position := s.state.getPosition()
	if term, err := s.Log.Term(position.Index); err != nil || term != position.Term {
		Abort(fmt.Errorf("%w: the log lacks the applied entry %d of term %d", ErrDamaged, position.Index,
			position.Term))
	}
	s.state.position = position
	if s.directory.hasFailedFlush.Load() {
		// Without this test the replica would be ready again until its next flush.
		batch := s.db.pebble.NewBatch()
		setPosition(batch, position)
		s.db.queueCommit(batch)
		Abort(flushDatabase(s.failureContext, s.db.waitForCommits()))
		s.directory.hasFailedFlush.Store(false)
	}
	Abort(s.Log.Resume(position.Index))
}

// runUnlessFailed runs an operation unless the store has failed, and records the operation's failure.
func (s *Store) runUnlessFailed(operation func()) error {
	if s.failureContext.Err() != nil {
		return context.Cause(s.failureContext)
	}
	err := Catch(operation)
	if err != nil {
		s.fail(err)
	}
	return err
}

// Update runs write under the exclusive lock, and saves its writes atomically with the position.
func (s *Store) Update(write func(*State)) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.runUnlessFailed(func() {
		s.state.batch = s.db.pebble.NewBatch()
		write(&s.state)
		setPosition(s.state.batch, s.state.position)
		s.db.queueCommit(s.state.batch)
		s.state.batch = nil
	})
}

// View runs read under the shared lock, so that no Update runs meanwhile.
func (s *Store) View(read func(*State)) error {
	s.stateMutex.RLock()
	defer s.stateMutex.RUnlock()
	return s.runUnlessFailed(func() { read(&s.state) })
}

// Read runs read on a consistent view of the state without blocking Update.
func (s *Store) Read(read func(tournament.Reader)) error {
	return s.readSnapshot(func(r *reader) { read(r) })
}

func (s *Store) readSnapshot(read func(*reader)) error {
	s.readersMutex.Lock()
	readers := s.readers
	readers.Add(1)
	s.readersMutex.Unlock()
	defer readers.Done()
	return s.runUnlessFailed(func() {
		snapshot := s.db.waitForCommits().NewSnapshot()
		defer snapshot.Close()
		read(&reader{func() pebble.Reader { return snapshot }, s.Log})
	})
}

// waitForReaders returns once every snapshot that exists now has been released.
func (s *Store) waitForReaders() {
	s.readersMutex.Lock()
	readers := s.readers
	s.readers = new(sync.WaitGroup)
	s.readersMutex.Unlock()
	readers.Wait()
}

// Close waits for running operations. Maintain and the appending goroutine must have returned.
func (s *Store) Close() error {
	s.fail(errClosed)
	if errors.Is(context.Cause(s.failureContext), errBackgroundFailure) {
		s.directory.hasFailedFlush.Store(true)
	}
	s.waitForReaders()
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return errors.Join(s.db.waitForCommits().Close(), s.Log.Close())
}
