package finalizer

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// statePageSize is the number of withdrawals in one read, which then needs at most about 10,000,000 gas.
	statePageSize = 128
	// maxStatePageCount bounds the reads of one search for work, such as in a history that is already paid.
	maxStatePageCount = 32
	// A step that fails in a simulation costs nothing, so it is repeated at least every 256 seconds.
	maxSimulationFailureExponent = 8
	// A payment that has failed in a transaction waits for one minute, and then four times as long after each failure.
	failureDelaySeconds = 60
	maxFailureExponent  = 20
)

// stage is what a withdrawal waits for. Its values are those of a metric's label.
type stage string

const (
	stageUnproven stage = "unproven"
	stageDelayed  stage = "delayed"
	stagePayable  stage = "payable"
	stageFailing  stage = "failing"
	// stagePaid lasts until L1 has finalized the payment.
	stagePaid stage = "paid"
)

var stages = []stage{stageUnproven, stageDelayed, stagePayable, stageFailing, stagePaid}

// entry is a withdrawal that L1's finalized block may not have paid. Only IncludedWithdrawal is stored.
type entry struct {
	opstack.IncludedWithdrawal
	hash protocol.Hash
	// state is that after the block readHead. It only selects what to read again: nothing acts on an old state.
	state    l1.BatchedState
	readHead protocol.Hash
	// retryTime is the L1 timestamp until which the entry waits after failureCount failures outside of transactions.
	retryTime    uint64
	failureCount int
	// proof is nil, or verified against proofRoot.
	proof     *opstack.Proof
	proofRoot protocol.Hash
}

func (e *entry) recordFailure(head *types.Header) {
	e.failureCount++
	e.retryTime = head.Time + 1<<min(e.failureCount, maxSimulationFailureExponent)
	e.proof = nil
}

// hasFailed reports whether the entry's next step has failed at least once.
func (e *entry) hasFailed() bool { return e.failureCount > 0 || e.state.FailureCount > 0 }

// queue holds the entries, the oldest first, and follows their states on L1.
type queue struct {
	entries     []*entry
	caller      protocol.Address
	gracePeriod time.Duration
	// capacity applies separately to the entries that have failed and to the others, so the former block no new one.
	capacity int
	// nextRefresh is the index at which refreshPage continues.
	nextRefresh int
	// progressTime is when a withdrawal was last found proven or paid.
	progressTime time.Time

	// head and batcher are set for each L1 block.
	head     *types.Header
	headHash protocol.Hash
	batcher  l1.Batcher
}

func (q *queue) appendWithdrawals(withdrawals []opstack.IncludedWithdrawal) {
	for _, included := range withdrawals {
		q.entries = append(q.entries, &entry{IncludedWithdrawal: included, hash: included.Withdrawal.Hash()})
	}
}

func (q *queue) countFailedEntries() (count int) {
	for _, e := range q.entries {
		if e.hasFailed() {
			count++
		}
	}
	return count
}

// isFull reports whether later withdrawals must wait.
func (q *queue) isFull() bool { return len(q.entries)-q.countFailedEntries() >= q.capacity }

// evictFailedEntries removes and returns the oldest failed entries that exceed the capacity.
func (q *queue) evictFailedEntries() (evicted []*entry) {
	excessCount := q.countFailedEntries() - q.capacity
	q.entries = slices.DeleteFunc(q.entries, func(e *entry) bool {
		isEvicted := len(evicted) < excessCount && e.hasFailed()
		if isEvicted {
			evicted = append(evicted, e)
		}
		return isEvicted
	})
	q.nextRefresh = max(0, q.nextRefresh-len(evicted))
	return evicted
}

func (q *queue) getStage(e *entry) stage {
	state, now := e.state, q.head.Time
	paymentTime := state.PaymentTime
	if state.HasOtherProof {
		paymentTime += uint64(q.gracePeriod / time.Second)
	}
	switch {
	case state.IsFinalized:
		return stagePaid
	case now < e.retryTime:
		return stageFailing
	case state.PaymentTime == 0:
		return stageUnproven
	case now < paymentTime:
		return stageDelayed
	case state.FailureCount > 0 &&
		now < state.FailureTime+failureDelaySeconds<<min(2*(state.FailureCount-1), maxFailureExponent):
		return stageFailing
	}
	return stagePayable
}

// listEntries returns the first entries of a stage, by their last known states. Those that have failed come last, the
// longest waiting first, so that no number of them starves another.
func (q *queue) listEntries(expected stage, limit int) (selected []*entry) {
	var failed []*entry
	getLastFailure := func(e *entry) uint64 { return max(e.retryTime, e.state.FailureTime) }
	for _, e := range q.entries {
		switch {
		case len(selected) == limit:
			return selected
		case q.getStage(e) != expected:
		case getLastFailure(e) > 0:
			failed = append(failed, e)
		default:
			selected = append(selected, e)
		}
	}
	slices.SortStableFunc(failed, func(a, b *entry) int { return cmp.Compare(getLastFailure(a), getLastFailure(b)) })
	return append(selected, failed[:min(len(failed), limit-len(selected))]...)
}

// findEntries is listEntries for the state after head.
func (q *queue) findEntries(ctx context.Context, expected stage, limit int) ([]*entry, error) {
	isStale := func(e *entry) bool { return e.readHead != q.headHash }
	for range maxStatePageCount {
		stale := slices.DeleteFunc(q.listEntries(expected, limit+statePageSize), func(e *entry) bool {
			return !isStale(e)
		})
		if !slices.ContainsFunc(q.listEntries(expected, limit), isStale) {
			break
		}
		if err := q.readStates(ctx, stale[:min(len(stale), statePageSize)]); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(q.listEntries(expected, limit), isStale), nil
}

// refreshPage reads the next states in turn. That finds a proof or a payment that a reorganization has removed, and a
// proof that has become void.
func (q *queue) refreshPage(ctx context.Context) error {
	if q.nextRefresh >= len(q.entries) {
		q.nextRefresh = 0
	}
	page := q.entries[q.nextRefresh:min(q.nextRefresh+statePageSize, len(q.entries))]
	q.nextRefresh += len(page)
	return q.readStates(ctx, page)
}

func (q *queue) readStates(ctx context.Context, entries []*entry) error {
	states, err := q.batcher.ReadStates(ctx, q.head.Number, q.caller, listHashes(entries))
	for index, state := range states {
		e := entries[index]
		if state.IsFinalized != e.state.IsFinalized || state.PaymentTime != e.state.PaymentTime {
			q.progressTime = time.Now()
			e.retryTime, e.failureCount, e.proof = 0, 0, nil
		}
		e.state, e.readHead = state, q.headHash
	}
	return err
}

// removePaidEntries removes those whose payment no reorganization can undo. While finality stalls, a node can lack the
// finalized block's state. The entries then only stay for longer, so that is no error.
func (q *queue) removePaidEntries(ctx context.Context) {
	isFinal := map[*entry]bool{}
	for page := range slices.Chunk(q.listEntries(stagePaid, maxStatePageCount*statePageSize), statePageSize) {
		states, _ := q.batcher.ReadStates(ctx, big.NewInt(int64(rpc.FinalizedBlockNumber)), q.caller, listHashes(page))
		previousCount := len(isFinal)
		for index, state := range states {
			if state.IsFinalized {
				isFinal[page[index]] = true
			}
		}
		if len(isFinal) == previousCount {
			break
		}
	}
	q.entries = slices.DeleteFunc(q.entries, func(e *entry) bool { return isFinal[e] })
	q.nextRefresh = max(0, q.nextRefresh-len(isFinal)) // A repeated read is harmless, and a skipped one is not.
}

func listHashes(entries []*entry) []protocol.Hash {
	hashes := make([]protocol.Hash, len(entries))
	for index, e := range entries {
		hashes[index] = e.hash
	}
	return hashes
}
