package consensus

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/protocol"
)

const (
	// An entry is closed at this size or command count, which bounds the time that applying it blocks readers.
	maxBatchSize  = 1 << 20
	maxBatchCount = 256
	// batchInterval is the least time between two entries of a replica that has several in flight.
	batchInterval  = time.Millisecond
	maxPendingSize = 256 << 20
	// proposalTimeout, plus getSyncTimeoutMargin, is how long an entry may take before its outcome is unknown.
	proposalTimeout = 5 * time.Second
	// nonVoterSentSize bounds the bytes of a non-voting replica behind which a voter's entry can wait.
	nonVoterSentSize = 512 << 10
)

var (
	errOutcomeUnknown = protocol.Errorf(protocol.ReasonOutcomeUnknown,
		"the request was sent to the leader, but its commit was not observed")
	errTooManyPending = protocol.Errorf(protocol.ReasonOverloaded,
		"over %d bytes of submissions await their commit", maxPendingSize)
)

// proposal is a log entry for whose result this replica waits.
type proposal struct {
	id        RequestID
	entryType raftpb.EntryType
	data      []byte
	createdAt time.Duration
	// term is the only term in which a leader may append the entry, or 0 until the entry is first sent.
	term uint64
	// expiresAt is the uptime from which the leader of term no longer accepts the entry, or 0 if it was not forwarded.
	expiresAt time.Duration
	// isAbandoned means that the entry is not sent again, and that its outcome is unknown from expiresAt on.
	isAbandoned bool
	// complete receives the machine's result, or an error for the whole entry.
	complete func(any, error)
}

// markAbandoned reports whether the proposal has expired, and so can be completed.
func (p *proposal) markAbandoned(now time.Duration) bool {
	p.isAbandoned = true
	return now >= p.expiresAt
}

// pendingEntries batches this replica's commands into entries, and follows each entry through changes of leader.
// Any goroutine adds work, the Raft loop sends it, and the applier completes it.
type pendingEntries struct {
	wakeLoop  func()
	getUptime uptimeClock

	mutex    sync.Mutex
	lastID   RequestID
	commands []Command
	// inFlight is ordered by ID.
	inFlight    []*proposal
	pendingSize int
	isClosed    bool
}

func (p *pendingEntries) enqueue(commands []Command) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return ErrIncarnationEnded
	}
	if p.pendingSize > maxPendingSize {
		return errTooManyPending
	}
	p.commands = append(p.commands, commands...)
	if len(p.commands) == len(commands) {
		p.wakeLoop()
	}
	return nil
}

// commit proposes one entry without commands, and waits until it has been applied.
func (p *pendingEntries) commit(
	ctx context.Context, entryType raftpb.EntryType, encode func(RequestID) ([]byte, error),
) error {
	result := make(chan error, 1)
	p.mutex.Lock()
	p.lastID.Sequence++
	switch data, err := encode(p.lastID); {
	case err != nil:
		result <- err
	case p.isClosed:
		result <- ErrIncarnationEnded
	default:
		p.add(entryType, data, func(_ any, err error) { result <- err })
	}
	p.mutex.Unlock()
	p.wakeLoop()
	return WaitForResult(ctx, result)
}

// proposeEmptyEntry proposes one entry without commands, and ignores its result. Only the Raft loop calls it.
func (p *pendingEntries) proposeEmptyEntry() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastID.Sequence++
	p.add(raftpb.EntryNormal, encodeEntry(p.lastID, nil), func(any, error) {})
}

// WaitForResult returns the result of a proposal, or an unknown outcome once ctx ends.
func WaitForResult(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errOutcomeUnknown
	}
}

func (p *pendingEntries) add(entryType raftpb.EntryType, data []byte, complete func(any, error)) {
	added := &proposal{id: p.lastID, entryType: entryType, data: data, createdAt: p.getUptime(), complete: complete}
	p.inFlight = append(p.inFlight, added)
	p.pendingSize += len(data)
}

// closeBatches turns the queued commands into entries. It returns how long they must still wait, or 0.
func (p *pendingEntries) closeBatches(now time.Duration) time.Duration {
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
	p.commands = nil
	return 0
}

func (p *pendingEntries) closeBatch() {
	count := 0
	for size := 0; count < min(len(p.commands), maxBatchCount) && size < maxBatchSize; count++ {
		size += p.commands[count].GetSize()
	}
	p.lastID.Sequence++
	batch := p.commands[:count]
	p.commands = p.commands[count:]
	p.add(raftpb.EntryNormal, encodeEntry(p.lastID, batch), func(result any, err error) {
		for index, command := range batch {
			command.Complete(result, index, err)
		}
	})
}

// takeUnsent returns the entries to send to the leader of term. An entry of that term has been applied, so a copy
// that was sent in an earlier term can no longer commit, and sending another cannot duplicate it.
// An entry waits while maxSentSize bytes before it are unapplied. minLifetime is 0 if this replica is the leader.
func (p *pendingEntries) takeUnsent(term uint64, maxSentSize int, minLifetime time.Duration) (entries []proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sentSize := 0
	for _, pending := range p.inFlight {
		if sentSize >= maxSentSize {
			break
		}
		sentSize += len(pending.data)
		if pending.term == term {
			continue
		}
		pending.expiresAt = 0
		if pending.isAbandoned {
			continue
		}
		if minLifetime != 0 {
			lifetime := min(minLifetime+time.Duration(sentSize)*lifetimePerByte, proposalTimeout)
			pending.expiresAt = p.getUptime() + lifetime
		}
		if pending.term != 0 {
			// The leader sets the time in place, and the first copy can still be in use.
			pending.data = bytes.Clone(pending.data)
		}
		pending.term = term
		entries = append(entries, *pending)
	}
	return entries
}

// remove takes out the proposals that match. The caller completes them without the lock.
func (p *pendingEntries) remove(matches func(*proposal) bool) (removed []*proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlight = slices.DeleteFunc(p.inFlight, func(pending *proposal) bool {
		if !matches(pending) {
			return false
		}
		removed = append(removed, pending)
		p.pendingSize -= len(pending.data)
		return true
	})
	return removed
}

// completeRequest delivers the result of an applied entry. Entries travel in order, so earlier ones have been lost.
func (p *pendingEntries) completeRequest(id RequestID, result any, err error) {
	for _, pending := range p.remove(func(pending *proposal) bool {
		isLost := pending.id.Origin == id.Origin && pending.id.Sequence < id.Sequence
		return pending.id == id || (isLost && pending.markAbandoned(p.getUptime()))
	}) {
		if pending.id == id {
			pending.complete(result, err)
		} else {
			pending.complete(nil, errOutcomeUnknown)
		}
	}
}

// abandon fails the proposals created up to limit: with err if they were never sent, otherwise as unknown once
// they have expired.
func (p *pendingEntries) abandon(limit time.Duration, err error) {
	now := p.getUptime()
	for _, pending := range p.remove(func(pending *proposal) bool {
		return p.isClosed || ((pending.isAbandoned || pending.createdAt <= limit) && pending.markAbandoned(now))
	}) {
		if pending.term != 0 {
			pending.complete(nil, errOutcomeUnknown)
		} else {
			pending.complete(nil, err)
		}
	}
}

func (p *pendingEntries) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.closeBatches(p.getUptime() + batchInterval)
	p.abandon(p.getUptime(), ErrIncarnationEnded)
}
