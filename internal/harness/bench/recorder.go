package bench

import (
	"context"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

// outcomeTimeout is how long a submission may still get its answer after its context has ended.
const outcomeTimeout = 5 * time.Second

// recorder holds the outcome of every submission of the run other than junk and the agents' own.
type recorder struct {
	mutex sync.Mutex
	// senders holds each address that signed one of these submissions.
	senders map[protocol.Address]bool
	// acknowledged maps the ID of each accepted submission to its sequence number.
	acknowledged map[protocol.Hash]protocol.Uint64
	// claims holds the claim of each accepted proposal.
	claims map[protocol.Hash]bool
	// rejectionCounts counts the final rejections by sender.
	rejectionCounts map[protocol.Address]int
	clockSamples    []clockSample
}

// clockSample states that arbiter time reached timeMs no earlier than sentAt.
type clockSample struct {
	sentAt time.Time
	timeMs protocol.Uint64
}

func newRecorder() *recorder {
	return &recorder{
		senders: map[protocol.Address]bool{}, acknowledged: map[protocol.Hash]protocol.Uint64{},
		rejectionCounts: map[protocol.Address]int{}, claims: map[protocol.Hash]bool{},
	}
}

func (r *recorder) recordOutcomes(sentAt time.Time, submissions []*protocol.Submission, outcomes []client.Outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, outcome := range outcomes {
		r.senders[submissions[index].Sender] = true
		if reason := client.GetRejection(outcome.Err); reason != "" && !reason.IsRetryable() {
			r.rejectionCounts[submissions[index].Sender]++
		}
		if outcome.Err != nil {
			continue
		}
		r.acknowledged[outcome.Result.ID] = outcome.Result.Sequence
		if submissions[index].Propose != nil {
			r.claims[outcome.Result.ClaimID] = true
		}
		if index == 0 {
			r.clockSamples = append(r.clockSamples, clockSample{sentAt: sentAt, timeMs: outcome.Result.TimeMs})
		}
	}
}

func (r *recorder) hasClaim(id protocol.Hash) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.claims[id]
}

// estimateLocalTime returns the earliest local time at which arbiter time can reach timeMs. Arbiter time never runs
// faster than local time, so a delay measured from the result is never too short.
func (r *recorder) estimateLocalTime(timeMs protocol.Uint64) (earliest time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sample := range r.clockSamples {
		estimate := sample.sentAt.Add(time.Duration(timeMs-sample.timeMs) * time.Millisecond)
		if sample.timeMs <= timeMs && estimate.After(earliest) {
			earliest = estimate
		}
	}
	return earliest
}

func (r *recorder) wrapConnections(connections []*client.Client) []adversary.Arbiter {
	recorded := make([]adversary.Arbiter, len(connections))
	for index, connection := range connections {
		recorded[index] = recordedClient{Client: connection, recorder: r}
	}
	return recorded
}

// recordedClient is an adversary.Arbiter that reports to a recorder.
type recordedClient struct {
	*client.Client
	recorder *recorder
}

func (c recordedClient) SubmitAll(ctx context.Context, submissions []*protocol.Submission) []client.Outcome {
	// The end of a round must not hide a rejection, or its log entry would count as junk.
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(outcomeTimeout, cancel) })()
	sentAt := time.Now()
	outcomes := c.Client.SubmitAll(extended, submissions)
	c.recorder.recordOutcomes(sentAt, submissions, outcomes)
	return outcomes
}
