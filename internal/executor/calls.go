package executor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
	"arbiter/protocol"
)

const (
	// abandonTimeout is the time for which a job of the deployment continues without a caller, so that a restart of
	// its prover loses no work.
	abandonTimeout = 10 * time.Second
	// maxCallsPerGuest limits the open calls of one bonded identity.
	maxCallsPerGuest = 128
	// guestCallBudget is divided among the calling guests. It bounds the queue that each plan scans.
	guestCallBudget = 1024
)

// ownProvers is the caller that stands for every holder of a prover certificate. Other callers are guests.
var ownProvers protocol.Address

// call is one open request for a job.
type call struct {
	caller protocol.Address
	class  fleet.Class
	noWait bool
	// dueEpoch and leadTime are those of Request.
	dueEpoch protocol.Uint64
	leadTime time.Duration
	// distrustsNodes lets only the executor's own execution confirm the result.
	distrustsNodes bool
	// onFinish, unless it is nil, is called under the queue's mutex once the job has its outcome.
	onFinish func()

	// addCall sets the remaining fields.
	rank  fleet.Rank
	entry *entry
}

type entryKey struct {
	job            Job
	distrustsNodes bool
}

// entry is one job in the queue, which all calls with an equal key share.
type entry struct {
	key       entryKey
	job       *plan.Job
	startTime time.Time
	// queueTime is when the job was last seen to wait for a slot.
	queueTime time.Time
	// finished is closed once the job has its outcome.
	finished chan struct{}
	// read is the latest read of the job's trace.
	read *traceRead
	// isHandedOver leaves the running tasks to another planner if the job is removed.
	isHandedOver bool
	// isRemoved is set once the job has left the planner.
	isRemoved bool

	calls []*call
	// abandonedCall is the last call whose session has ended. It counts until abandonTimer fires.
	abandonedCall *call
	abandonTimer  *time.Timer
}

// joinJob sets c.entry. Unless it fails, the caller must call leaveJob.
func (q *queue) joinJob(job Job, c *call) (err error) {
	q.update(func(now time.Time) { err = q.addCall(now, job, c) })
	return err
}

// addCall is joinJob for a caller that holds the mutex.
func (q *queue) addCall(now time.Time, job Job, c *call) error {
	key := entryKey{job: job, distrustsNodes: c.distrustsNodes}
	if err := q.admitCall(key, c); err != nil {
		return err
	}
	dueEpoch := min(job.Epoch, cmp.Or(c.dueEpoch, job.Epoch))
	c.rank = fleet.Rank{Class: c.class, Epoch: dueEpoch, Turn: q.takeTurn(c.caller)}
	if c.caller != ownProvers {
		q.guestCalls[c.caller] = append(q.guestCalls[c.caller], c)
	}
	e := q.entries[key]
	// A guest's read of the trace is not repeated, so a more urgent caller starts its own.
	needsRead := e == nil || (e.job.Rank.Class == fleet.ClassGuest && c.class != fleet.ClassGuest)
	if e == nil {
		e = &entry{key: key, job: q.planner.AddJob(now, job, c.rank), startTime: now, queueTime: now}
		e.finished = make(chan struct{})
		q.entries[key], q.entriesByJob[e.job] = e, e
	}
	c.entry, e.calls = e, append(e.calls, c)
	e.job.LeadTime = max(e.job.LeadTime, c.leadTime)
	q.reviewEntry(e)
	if needsRead {
		q.requestTrace(e)
	}
	return nil
}

func (q *queue) admitCall(key entryKey, c *call) error {
	if calls, isCalling := q.guestCalls[c.caller]; isCalling {
		if limit := min(maxCallsPerGuest, max(1, guestCallBudget/len(q.guestCalls))); len(calls) >= limit {
			return status.Errorf(codes.ResourceExhausted, "%s has reached its limit of %d open calls", c.caller, limit)
		}
	}
	if !c.noWait || q.entries[key] != nil {
		return nil
	}
	// The caller counts the peers' slots for them, and gives them jobs of their own.
	slotCount, rivalCount := q.planner.CountLocalSlots(), 0
	for _, e := range q.entries {
		if len(e.calls) > 0 && e.job.Rank.Class <= c.class {
			rivalCount++
		}
		if rivalCount >= slotCount {
			break
		}
	}
	if rivalCount >= slotCount {
		return status.Errorf(codes.ResourceExhausted, "all %d slots are in use", slotCount)
	}
	return nil
}

// takeTurn orders the deployment's calls by arrival. A guest's call follows its own earlier ones and the oldest of any
// guest, so the guests take turns, and leaving gains nothing.
func (q *queue) takeTurn(caller protocol.Address) uint64 {
	if caller == ownProvers {
		q.ownTurn++
		return q.ownTurn
	}
	if calls := q.guestCalls[caller]; len(calls) > 0 {
		return calls[len(calls)-1].rank.Turn + 1
	}
	oldest := uint64(math.MaxUint64)
	for _, calls := range q.guestCalls {
		oldest = min(oldest, calls[0].rank.Turn)
	}
	return oldest + 1 // Without a guest that is 0.
}

func (q *queue) leaveJob(c *call) { q.update(func(time.Time) { q.removeCall(c) }) }

// removeCall is leaveJob for a caller that holds the mutex.
func (q *queue) removeCall(c *call) {
	isLeaving := func(other *call) bool { return other == c }
	q.guestCalls[c.caller] = slices.DeleteFunc(q.guestCalls[c.caller], isLeaving)
	if len(q.guestCalls[c.caller]) == 0 {
		delete(q.guestCalls, c.caller)
	}
	c.entry.calls = slices.DeleteFunc(c.entry.calls, isLeaving)
	q.reviewEntry(c.entry)
}

// abandonCall is removeCall for an unfinished job that continues until abandonTimeout.
func (q *queue) abandonCall(c *call) {
	e := c.entry
	e.forgetAbandonedCall()
	e.abandonedCall = c
	q.removeCall(c)
	e.abandonTimer = time.AfterFunc(abandonTimeout, func() {
		q.update(func(time.Time) {
			if e.abandonedCall == c {
				e.forgetAbandonedCall()
				q.reviewEntry(e)
			}
		})
	})
}

func (e *entry) forgetAbandonedCall() {
	if e.abandonedCall != nil {
		e.abandonTimer.Stop()
		e.abandonedCall = nil
	}
}

// reviewEntry gives an unfinished job the rank of its most urgent call, so that no caller delays a job by requesting
// it too. It removes a job that has no call.
func (q *queue) reviewEntry(e *entry) {
	calls := e.calls
	if e.abandonedCall != nil {
		calls = append(slices.Clip(calls), e.abandonedCall)
	}
	switch {
	case e.isRemoved:
	case len(calls) > 0:
		e.job.Rank = slices.MinFunc(calls, func(a, b *call) int { return a.rank.Compare(b.rank) }).rank
	default:
		q.removeEntry(e)
		q.jobCount.WithLabelValues(codes.Canceled.String()).Inc()
	}
}

func (q *queue) removeEntry(e *entry) {
	e.isRemoved = true
	e.stopReading()
	e.forgetAbandonedCall()
	if e.isHandedOver {
		q.planner.HandOverJob(e.job)
	} else {
		q.planner.RemoveJob(e.job)
	}
	delete(q.entries, e.key)
	delete(q.entriesByJob, e.job)
}

// finishEntry tells the callers that a job has its outcome.
func (q *queue) finishEntry(e *entry) {
	q.removeEntry(e)
	close(e.finished)
	for _, c := range e.calls {
		if c.onFinish != nil {
			c.onFinish()
		}
	}
}
