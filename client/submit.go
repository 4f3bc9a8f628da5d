package client

import (
	"context"
	"errors"
	"fmt"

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
// however often it is sent. An error with the reason outcome_unknown means that it may have taken effect:
// submit the same value again to find out.
func (c *Client) Submit(ctx context.Context, submission *protocol.Submission) (protocol.Result, error) {
	outcome := c.SubmitAll(ctx, []*protocol.Submission{submission})[0]
	return outcome.Result, outcome.Err
}

// SignAndSubmit sets the submission's sender and signature, and calls Submit.
func (c *Client) SignAndSubmit(ctx context.Context, signer *protocol.Signer, submission *protocol.Submission) (protocol.Result, error) {
	domain, err := c.GetDomain(ctx)
	if err != nil {
		return protocol.Result{}, err
	}
	if _, err := domain.Sign(submission, signer); err != nil {
		return protocol.Result{}, err
	}
	return c.Submit(ctx, submission)
}

// SubmitAll sends signed submissions in order without waiting for each result, and returns one outcome for each.
// A proposal may follow its parent, and a seal the previous seal, so that a whole chain costs one round trip.
// For any other dependency, such as a proposal on a deposit, wait for the first result.
func (c *Client) SubmitAll(ctx context.Context, submissions []*protocol.Submission) []Outcome {
	outcomes, unsettled := make([]Outcome, len(submissions)), make([]delivery, len(submissions))
	for index, submission := range submissions {
		unsettled[index] = delivery{submission: submission, outcome: &outcomes[index]}
	}
	err := c.retry(ctx, func(endpoint *endpoint) error {
		link, err := endpoint.getLink(ctx, c.deployment)
		if err == nil {
			unsettled, err = attemptDeliveries(ctx, link, unsettled)
		}
		return err
	})
	for _, delivery := range unsettled {
		delivery.fail(err)
	}
	return outcomes
}

// delivery tracks one submission over its attempts.
type delivery struct {
	submission *protocol.Submission
	outcome    *Outcome
	call       pendingCall
	mayBeSaved bool
}

// attemptDeliveries returns the deliveries that need another attempt, and the failure of the first of them.
func attemptDeliveries(ctx context.Context, link *link, deliveries []delivery) (unsettled []delivery, failure error) {
	for index := range deliveries {
		deliveries[index].call = link.sendRequest(func(id uint64) (wsconn.Message, error) {
			data, err := jsonrpc.EncodeBinarySubmit(id, deliveries[index].submission)
			return wsconn.Message{Data: data, IsBinary: true}, err
		})
	}
	for _, delivery := range deliveries {
		data, err := link.waitForResult(ctx, delivery.call)
		delivery.mayBeSaved = delivery.mayBeSaved || err == nil || isOutcomeUnknown(err)
		if err == nil {
			err = decodeResult(data, &delivery.outcome.Result)
		}
		if delivery.outcome.Err = err; err == nil {
			continue
		}
		if failure == nil && (isTransient(err) || isInvalidAnswer(err)) {
			failure = err
		}
		if failure != nil { // A rejection that follows a transient failure can be its consequence.
			unsettled = append(unsettled, delivery)
		}
	}
	return unsettled, failure
}

func (d delivery) fail(err error) {
	if d.mayBeSaved && !isOutcomeUnknown(err) {
		unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown, "an earlier attempt may have been saved; then: %v", err)
		for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrClosed} {
			if errors.Is(err, cause) {
				unknown = fmt.Errorf("%w: %w", cause, unknown)
			}
		}
		err = unknown
	}
	d.outcome.Err = err
}

func isOutcomeUnknown(err error) bool {
	return protocol.GetReason(err) == protocol.ReasonOutcomeUnknown
}
