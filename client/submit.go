package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// Outcome is what Submit would return for one submission of SubmitAll.
type Outcome struct {
	Result protocol.Result
	Err    error
}

// Submit sends a signed submission and returns its effect once it is committed. It takes effect at most once,
// however often it is sent. An error with the reason outcome_unknown means that it may have taken effect, or still
// may: submit the same value again to find out. After any other error, no copy that this client has sent can act.
// If the submission HasFinalRejections, neither can any other copy after a rejection.
func (c *Client) Submit(ctx context.Context, submission *protocol.Submission) (protocol.Result, error) {
	outcome := c.SubmitAll(ctx, []*protocol.Submission{submission})[0]
	return outcome.Result, outcome.Err
}

// SignAndSubmit sets the submission's sender and signature, and calls Submit.
func (c *Client) SignAndSubmit(
	ctx context.Context, signer protocol.DigestSigner, submission *protocol.Submission,
) (protocol.Result, error) {
	domain, err := c.GetDomain(ctx)
	if err != nil {
		return protocol.Result{}, err
	}
	if err := domain.SignAll(ctx, signer, submission); err != nil {
		return protocol.Result{}, err
	}
	return c.Submit(ctx, submission)
}

// SubmitAll sends signed submissions in order without waiting for each result, and returns one outcome for each.
// A proposal may follow its parent, and a seal the previous seal, so that a whole chain costs one round trip.
// For any other dependency, such as a proposal on a deposit, wait for the first result.
func (c *Client) SubmitAll(ctx context.Context, submissions []*protocol.Submission) []Outcome {
	batch := &submissionBatch{client: c, submissions: submissions, deliveries: make([]delivery, len(submissions))}
	submit := operation[struct{}]{selector: c.selector, pool: c.mainPool, startAttempt: batch.startAttempt}
	_, err := submit.run(ctx)
	batch.concludeAttempts(ctx)
	outcomes := make([]Outcome, len(submissions))
	for index := range outcomes {
		outcomes[index] = c.concludeDelivery(submissions[index], &batch.deliveries[index], err)
	}
	return outcomes
}

func (c *Client) hasFinalRejections(submission *protocol.Submission) bool {
	return submission.HasFinalRejections() && c.hasSeenVersion5.Load()
}

// concludeDelivery returns the outcome of a delivery, given the unanswered copies of earlier calls.
func (c *Client) concludeDelivery(submission *protocol.Submission, d *delivery, failure error) Outcome {
	if d.isSettled && c.hasFinalRejections(submission) {
		return d.outcome
	}
	outcome := d.getOutcome(failure)
	domain := c.domain.Load()
	if c.selector.isSingleAttempt || outcome.Err == nil || domain == nil {
		return outcome
	}
	// Copies are matched by ID, because two signatures of one submission can differ.
	identified, err := domain.Identify(submission)
	if err != nil {
		return outcome
	}
	d.mayBeSaved = d.mayBeSaved || c.unanswered.Contains(identified.ID)
	outcome = d.getOutcome(failure)
	if isOutcomeUnknown(outcome.Err) {
		c.unanswered.Add(identified.ID, struct{}{})
	}
	return outcome
}

// submissionBatch tracks the submissions of one SubmitAll over attempts that can run concurrently.
type submissionBatch struct {
	client      *Client
	submissions []*protocol.Submission

	mutex sync.Mutex
	// deliveries has the indexes of submissions.
	deliveries []delivery
	// attempts belongs to the goroutine of SubmitAll.
	attempts []*submissionAttempt
}

// submissionAttempt is one copy of each unsettled submission, on one link.
type submissionAttempt struct {
	batch *submissionBatch
	used  *link
	hedge <-chan time.Time
	// calls[n] is the copy of submissions[indexes[n]]. Both hold only the unanswered copies.
	calls   []pendingCall
	indexes []int
	// failure is the first one that needs another attempt.
	failure error
}

type delivery struct {
	outcome Outcome
	// isSettled is set once outcome holds the result or a final rejection.
	isSettled bool
	// mayBeSaved is set if a copy was sent and not refused. An abandoned attempt sets it too.
	mayBeSaved bool
}

// startAttempt sends the unsettled submissions.
func (b *submissionBatch) startAttempt(used *link) waitFunc[struct{}] {
	attempt := &submissionAttempt{batch: b, used: used, indexes: b.listUnsettled()}
	attempt.calls = make([]pendingCall, len(attempt.indexes))
	for position, index := range attempt.indexes {
		attempt.calls[position] = used.sendRequest(b.client.canHedge(), func(id uint64) (wsconn.Message, error) {
			data, err := jsonrpc.EncodeBinarySubmit(id, b.submissions[index])
			return wsconn.Message{Data: data, IsBinary: true}, err
		})
	}
	attempt.hedge = b.client.startHedgeTimer(time.Duration(len(attempt.calls)) * submissionWorkTime)
	b.attempts = append(b.attempts, attempt)
	return attempt.waitForAnswers
}

// waitForAnswers may be called again after errStalled, and after ctx has ended.
func (a *submissionAttempt) waitForAnswers(ctx context.Context) (struct{}, error) {
	for ; len(a.calls) > 0; a.calls, a.indexes = a.calls[1:], a.indexes[1:] {
		data, err := a.used.waitForResult(ctx, a.calls[0], a.hedge)
		if errors.Is(err, errStalled) {
			return struct{}{}, err
		}
		if err != nil && errors.Is(err, ctx.Err()) {
			return struct{}{}, cmp.Or(a.failure, err)
		}
		answer := delivery{mayBeSaved: err == nil || isOutcomeUnknown(err)}
		if err == nil {
			err = decodeResult(data, &answer.outcome.Result)
		}
		answer.outcome.Err = err
		if a.failure == nil && !isFinal(err) {
			a.failure = err
		}
		// A rejection that follows a transient failure can be its consequence.
		answer.isSettled = err == nil || a.failure == nil
		a.batch.recordAnswer(a.indexes[0], &answer)
	}
	return struct{}{}, a.failure
}

// concludeAttempts records the copies that stay unanswered, once no attempt runs. One that would make a rejection
// inconclusive gets the whole FailoverTimeout, unless the caller has chosen an earlier result with GetHedgeDelay.
func (b *submissionBatch) concludeAttempts(ctx context.Context) {
	options := &b.client.options
	for _, attempt := range b.attempts {
		if options.GetHedgeDelay == nil && slices.ContainsFunc(attempt.indexes, b.dependsOnOtherCopies) {
			ctx, cancel := context.WithDeadline(ctx, attempt.calls[0].sentAt.Add(options.FailoverTimeout))
			for len(attempt.calls) > 0 && ctx.Err() == nil {
				_, _ = attempt.waitForAnswers(ctx) // It records each answer.
			}
			cancel()
		}
		for _, index := range attempt.indexes {
			b.deliveries[index].mayBeSaved = true
		}
	}
}

// dependsOnOtherCopies reports whether a submission has a rejection that holds only if its other copies are rejected.
func (b *submissionBatch) dependsOnOtherCopies(index int) bool {
	d := &b.deliveries[index]
	return d.isSettled && d.outcome.Err != nil && !d.mayBeSaved && !isPermanentRejection(d.outcome.Err) &&
		!b.client.hasFinalRejections(b.submissions[index])
}

func (b *submissionBatch) listUnsettled() (indexes []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range b.deliveries {
		if !b.deliveries[index].isSettled {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// recordAnswer keeps the first settled outcome, except that a result replaces the rejection of another attempt.
func (b *submissionBatch) recordAnswer(index int, answer *delivery) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	recorded := &b.deliveries[index]
	recorded.mayBeSaved = recorded.mayBeSaved || answer.mayBeSaved
	if !recorded.isSettled || answer.outcome.Err == nil {
		recorded.outcome, recorded.isSettled = answer.outcome, answer.isSettled
	}
}

// getOutcome returns the outcome after the last attempt, which failed with failure if the delivery is unsettled.
func (d *delivery) getOutcome(failure error) Outcome {
	if d.isSettled {
		if err := d.outcome.Err; err != nil && d.mayBeSaved && !isPermanentRejection(err) {
			return Outcome{Err: &inconclusiveRejectionError{rejection: err}}
		}
		return d.outcome
	}
	if !d.mayBeSaved || isOutcomeUnknown(failure) {
		return Outcome{Err: failure}
	}
	unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown,
		"an earlier attempt may have committed; last attempt: %v", failure)
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrClosed} {
		if errors.Is(failure, cause) {
			unknown = fmt.Errorf("%w: %w", cause, unknown)
		}
	}
	return Outcome{Err: unknown}
}

func isOutcomeUnknown(err error) bool {
	return protocol.GetReason(err) == protocol.ReasonOutcomeUnknown
}
