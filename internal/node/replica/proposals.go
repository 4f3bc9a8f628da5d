package replica

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// An entry is closed at this size or command count, which bounds the time that applying it blocks readers.
	maxBatchSize  = 1 << 20
	maxBatchCount = 256
	// batchInterval is the least time between two entries of a replica that has several in flight.
	batchInterval   = time.Millisecond
	maxPendingSize  = 256 << 20
	proposalTimeout = 5 * time.Second
)

var (
	errOutcomeUnknown = protocol.Errorf(protocol.ReasonOutcomeUnknown, "the request was sent to the leader, but its commit was not observed")
	errTooManyPending = protocol.Errorf(protocol.ReasonOverloaded, "over %d bytes of submissions await their commit", maxPendingSize)
)

// proposal is a log entry for whose result this replica waits.
type proposal struct {
	id        requestID
	entryType raftpb.EntryType
	data      []byte
	createdAt time.Duration
	// term is the only term in which a leader may append the entry, or 0 until the entry is first sent.
	term uint64
	// complete receives the outcomes of the entry's commands, or an error for the whole entry.
	complete func([]tournament.Outcome, error)
}

// proposals batches this replica's commands into entries, and follows each entry through changes of leader.
type proposals struct {
	wakeLoop func()

	mutex     sync.Mutex
	lastID    requestID
	commands  []tournament.Command
	callbacks []func(tournament.Outcome)
	// inFlight is ordered by ID.
	inFlight    []*proposal
	pendingSize int
	isClosed    bool
}

func (p *proposals) enqueue(command tournament.Command, done func(tournament.Outcome)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return errSessionEnded
	}
	if p.pendingSize > maxPendingSize {
		return errTooManyPending
	}
	if p.commands, p.callbacks = append(p.commands, command), append(p.callbacks, done); len(p.commands) == 1 {
		p.wakeLoop()
	}
	return nil
}

// commit proposes one entry without commands, and waits until it has been applied.
func (p *proposals) commit(ctx context.Context, entryType raftpb.EntryType, encode func(requestID) ([]byte, error)) error {
	result := make(chan error, 1)
	p.mutex.Lock()
	p.lastID.Sequence++
	switch data, err := encode(p.lastID); {
	case err != nil:
		result <- err
	case p.isClosed:
		result <- errSessionEnded
	default:
		p.add(entryType, data, func(_ []tournament.Outcome, err error) { result <- err })
	}
	p.mutex.Unlock()
	p.wakeLoop()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errOutcomeUnknown
	}
}

func (p *proposals) add(entryType raftpb.EntryType, data []byte, complete func([]tournament.Outcome, error)) {
	p.inFlight = append(p.inFlight, &proposal{id: p.lastID, entryType: entryType, data: data, createdAt: getUptime(), complete: complete})
	p.pendingSize += len(data)
}

// closeBatches turns the queued commands into entries. It returns how long they must still wait, or 0.
func (p *proposals) closeBatches(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.commands) > 0 && len(p.inFlight) > 1 {
		if delay := p.inFlight[len(p.inFlight)-1].createdAt + batchInterval - now; delay > 0 {
			return delay
		}
	}
	for len(p.commands) > 0 {
		p.closeBatch()
	}
	p.commands, p.callbacks = nil, nil
	return 0
}

func (p *proposals) closeBatch() {
	count := 0
	for size := 0; count < min(len(p.commands), maxBatchCount) && size < maxBatchSize; count++ {
		size += len(p.commands[count].Encoded)
	}
	p.lastID.Sequence++
	batch, callbacks := entry{id: p.lastID, commands: p.commands[:count]}, p.callbacks[:count]
	p.commands, p.callbacks = p.commands[count:], p.callbacks[count:]
	p.add(raftpb.EntryNormal, batch.encode(), func(outcomes []tournament.Outcome, err error) {
		for index, done := range callbacks {
			if err != nil {
				done(tournament.Outcome{Err: err})
			} else {
				done(outcomes[index])
			}
		}
	})
}

// takeUnsent returns the entries to send to the leader of term. An entry of that term has been applied, so a copy
// that was sent in an earlier term can no longer commit, and sending another cannot duplicate it.
func (p *proposals) takeUnsent(term uint64) (entries []*raftpb.Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pending := range p.inFlight {
		if pending.term == term {
			continue
		}
		if pending.term != 0 {
			// The leader sets the time in place, and the first copy can still be in use.
			pending.data = bytes.Clone(pending.data)
		}
		pending.term = term
		entries = append(entries, &raftpb.Entry{Type: pending.entryType.Enum(), Data: pending.data})
	}
	return entries
}

// remove takes out the proposals that match. The caller completes them without the lock.
func (p *proposals) remove(matches func(*proposal) bool) (removed []*proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlight = slices.DeleteFunc(p.inFlight, func(pending *proposal) bool {
		if !matches(pending) {
			return false
		}
		removed, p.pendingSize = append(removed, pending), p.pendingSize-len(pending.data)
		return true
	})
	return removed
}

// finish delivers the result of an applied entry. Entries travel in order, so earlier ones have been lost.
func (p *proposals) finish(id requestID, outcomes []tournament.Outcome, err error) {
	for _, pending := range p.remove(func(pending *proposal) bool {
		return pending.id.Origin == id.Origin && pending.id.Sequence <= id.Sequence
	}) {
		if pending.id == id {
			pending.complete(outcomes, err)
		} else {
			pending.complete(nil, errOutcomeUnknown)
		}
	}
}

// abandon fails the proposals created up to limit: with err if they were never sent, otherwise as unknown.
func (p *proposals) abandon(limit time.Duration, err error) {
	for _, pending := range p.remove(func(pending *proposal) bool { return pending.createdAt <= limit }) {
		if pending.term != 0 {
			pending.complete(nil, errOutcomeUnknown)
		} else {
			pending.complete(nil, err)
		}
	}
}

func (p *proposals) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.closeBatches(getUptime() + batchInterval)
	p.abandon(getUptime(), errSessionEnded)
}
