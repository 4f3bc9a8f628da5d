// Package precheck keeps invalid and repeated submissions out of the log. It checks a submission's shape, then its
// signatures, then the state together with the commands in flight. It divides that work into short jobs, and leaves
// their scheduling to the Origin.
package precheck

import (
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	receiptCacheCapacity = 4 * protocol.MaxSegmentCount
	// comparisonCacheCapacity takes about 2 MB.
	comparisonCacheCapacity = 8 * protocol.MaxTargets
)

// Replica is the part of *replica.Replica that the checks use.
type Replica interface {
	Domain() *protocol.Domain
	Submit(command tournament.Command, done func(tournament.Outcome))
	ViewMachine(query func(*tournament.Machine)) error
	ReadArchive(query func(tournament.Archive)) error
}

// Origin is the connection that sends submissions and pays for their checks. None of its methods blocks.
type Origin interface {
	// Schedule queues a job. Jobs start in order and can run concurrently.
	Schedule(estimate time.Duration, run func())
	// Charge adds to the cost of the running job.
	Charge(extra time.Duration)
	// AfterBarrier calls resume once reads are linearizable, or with a retryable error.
	AfterBarrier(resume func(error))
	// RecordAdmission reports a submission that is about to enter the log.
	RecordAdmission(Admission)
	// RecordOutcome reports the end of every submission.
	RecordOutcome(*protocol.Submission, tournament.Outcome)
}

// Admission describes a submission that has passed all checks.
type Admission struct {
	Sender protocol.Address
	// IsExtra is set for a proposal that is not its sender's first in the epoch.
	IsExtra bool
	// Cost is the sum of what the checks have charged, and ByteCount the size of the binary encoding.
	Cost      time.Duration
	ByteCount int
}

// withheldEntriesPerSecond keeps arbiter time running, because one entry advances it by up to 1 s.
const withheldEntriesPerSecond = 4

// Checker checks the submissions of one replica. It is safe for concurrent use.
type Checker struct {
	replica  Replica
	domain   *protocol.Domain
	getRules func() *protocol.Rules
	inFlight *inFlightSet
	// receiptSigners makes a copied receipt cost no signature recovery. Only executors' receipts enter it.
	receiptSigners *lru.Cache[protocol.Receipt, protocol.Address]
	// uncontradicted spares the reads of a rejected proof's second check, which follows the barrier, and of its copies.
	uncontradicted *lru.Cache[comparison, struct{}]
	// withheldEntries limits the log entries whose only purpose is to advance arbiter time toward an expiry.
	withheldEntries *rate.Limiter
}

// NewChecker returns a checker that replicates through replica. getRules returns recent rules without a view.
func NewChecker(replica Replica, getRules func() *protocol.Rules) *Checker {
	return &Checker{
		replica: replica, domain: replica.Domain(), getRules: getRules, inFlight: newInFlightSet(),
		receiptSigners:  lru.NewCache[protocol.Receipt, protocol.Address](receiptCacheCapacity),
		uncontradicted:  lru.NewCache[comparison, struct{}](comparisonCacheCapacity),
		withheldEntries: rate.NewLimiter(withheldEntriesPerSecond, 1),
	}
}

// Pipeline checks the submissions of one origin concurrently, and replicates them in order.
type Pipeline struct {
	checker *Checker
	origin  Origin
	order   reorderBuffer
	waiting waitingSet
}

// NewPipeline returns the pipeline of an origin.
func (c *Checker) NewPipeline(origin Origin) *Pipeline { return &Pipeline{checker: c, origin: origin} }

// Submit verifies a submission, and replicates it unless the state machine would reject it or has already applied it.
// encoded is its binary encoding, or nil. done must not block. Submissions without cosigners enter the log in the
// order of the calls, except those that must wait for a read barrier or for a conflicting submission.
func (p *Pipeline) Submit(submission *protocol.Submission, encoded []byte, done func(tournament.Outcome)) {
	c := &candidate{checker: p.checker, origin: p.origin, order: &p.order, waiting: &p.waiting, done: done}
	c.Submission = submission
	c.Encoded = encoded
	err := p.checker.domain.CheckShape(submission) // It also refuses the replicas' internal commands.
	if err == nil && encoded == nil {
		c.Encoded, err = submission.AppendBinary(nil)
	}
	if err != nil {
		c.Submission = &protocol.Submission{Sender: submission.Sender} // Its decoded form can exceed its message.
		c.schedule(cost.Request, func() { c.fail(err) })
		return
	}
	slot := p.order.takeSlot()
	estimate := cost.Request + cost.Signature + cost.Multiply(len(c.Encoded), cost.RawByte)
	if batch := submission.ReleaseBatch; batch != nil {
		estimate += cost.Multiply(len(batch.Releases), cost.Item)
	}
	c.schedule(estimate, func() { p.order.runInOrder(slot, c.verifySender()) })
}
