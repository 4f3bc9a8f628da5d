package executor

import (
	"cmp"
	"context"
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
	// dueEpoch is ProveOptions.DueEpoch.
	dueEpoch protocol.Uint64
	// distrustsNodes lets only the executor's own execution confirm the result.
	distrustsNodes bool
	// cannotWithdraw is set for a caller that can end a job only by ending its call.
	cannotWithdraw bool

	// joinJob sets the remaining fields.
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
	// finished is closed once the job has its outcome.
	finished    chan struct{}
	stopReading context.CancelFunc

	calls       []*call
	isWithdrawn bool
	// abandonedCall is the last call that a prover has left without a withdrawal. It counts until abandonTimer fires.
	abandonedCall *call
	abandonTimer  *time.Timer
}

// joinJob sets c.entry. Unless it fails, the caller must call leaveJob.
func (q *queue) joinJob(job Job, c *call) (err error) {
	q.update(func(now time.Time) {
		key := entryKey{job: job, distrustsNodes: c.distrustsNodes}
		if err = q.admitCall(key, c); err != nil {
			return
		}
		dueEpoch := min(job.Epoch, cmp.Or(c.dueEpoch, job.Epoch))
		c.rank = fleet.Rank{Class: c.class, Epoch: dueEpoch, Turn: q.takeTurn(c.caller)}
		if c.caller != ownProvers {
			q.guestCalls[c.caller] = append(q.guestCalls[c.caller], c)
		}
		e := q.entries[key]
		if e == nil {
			e = &entry{key: key, job: q.planner.AddJob(now, job, c.rank), startTime: now}
			e.finished = make(chan struct{})
			q.entries[key], q.entriesByJob[e.job] = e, e
		}
		// A guest's read of the trace is not repeated, so a more urgent caller starts its own.
		if e.stopReading == nil || (e.job.Rank.Class == fleet.ClassGuest && c.class != fleet.ClassGuest) {
			q.startReading(e, c.class)
		}
		if c.caller == ownProvers {
			e.isWithdrawn = false
		}
		c.entry, e.calls = e, append(e.calls, c)
		q.reviewEntry(e)
	})
	return err
}

func (q *queue) startReading(e *entry, class fleet.Class) {
	if e.stopReading != nil {
		e.stopReading()
	}
	ctx, cancel := context.WithCancel(context.Background())
	e.stopReading = cancel
	go q.confirmJob(ctx, e, class)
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
	rivalCount := 0
	for _, e := range q.entries {
		if len(e.calls) > 0 && e.job.Rank.Class <= c.class {
			rivalCount++
		}
	}
	// The caller counts the peers' slots for them, and gives them jobs of their own.
	if slotCount := q.planner.CountLocalSlots(); rivalCount >= slotCount {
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

func (q *queue) leaveJob(c *call) {
	q.update(func(time.Time) {
		isLeaving := func(other *call) bool { return other == c }
		q.guestCalls[c.caller] = slices.DeleteFunc(q.guestCalls[c.caller], isLeaving)
		if len(q.guestCalls[c.caller]) == 0 {
			delete(q.guestCalls, c.caller)
		}
		e := c.entry
		e.calls = slices.DeleteFunc(e.calls, isLeaving)
		if q.entries[e.key] == e && c.caller == ownProvers && !c.cannotWithdraw && !e.isWithdrawn {
			q.abandonCall(c)
		}
		q.reviewEntry(e)
	})
}

func (q *queue) abandonCall(c *call) {
	e := c.entry
	e.forgetAbandonedCall()
	e.abandonedCall = c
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

// withdrawJob ends a job once it has no call. That may be before or after the end of the withdrawing prover's own.
func (q *queue) withdrawJob(job Job) {
	q.update(func(time.Time) {
		for _, distrustsNodes := range []bool{false, true} {
			if e := q.entries[entryKey{job: job, distrustsNodes: distrustsNodes}]; e != nil {
				e.isWithdrawn = true
				e.forgetAbandonedCall()
				q.reviewEntry(e)
			}
		}
	})
}

// reviewEntry gives an unfinished job the rank of its most urgent call, so that no caller delays a job by requesting
// it too. It removes a job that has no call.
func (q *queue) reviewEntry(e *entry) {
	calls := e.calls
	if e.abandonedCall != nil {
		calls = append(slices.Clip(calls), e.abandonedCall)
	}
	switch {
	case q.entries[e.key] != e:
	case len(calls) > 0:
		e.job.Rank = slices.MinFunc(calls, func(a, b *call) int { return a.rank.Compare(b.rank) }).rank
	default:
		q.removeEntry(e)
		q.jobCount.WithLabelValues(codes.Canceled.String()).Inc()
	}
}

func (q *queue) removeEntry(e *entry) {
	e.stopReading()
	e.forgetAbandonedCall()
	q.planner.RemoveJob(e.job)
	delete(q.entries, e.key)
	delete(q.entriesByJob, e.job)
}
