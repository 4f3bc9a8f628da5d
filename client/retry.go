package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

// After each round of failures on all endpoints, the delay grows by backoffStep up to maxBackoff.
const (
	backoffStep = 5 * time.Millisecond
	maxBackoff  = 200 * time.Millisecond
)

// isInvalidAnswer reports whether err shows a misconfigured or faulty endpoint, which waiting does not repair.
func isInvalidAnswer(err error) bool {
	return errors.Is(err, ErrGenesisMismatch) || errors.Is(err, ErrInvalidResponse) || errors.Is(err, protocol.ErrInvalidCertificate)
}

func isTransient(err error) bool {
	return errors.Is(err, ErrUnreachable) || protocol.GetReason(err).IsRetryable()
}

// retry calls attempt on one endpoint after another until it succeeds or fails finally.
func (c *Client) retry(ctx context.Context, attempt func(*endpoint) error) error {
	invalidAnswerCount := 0
	for attemptCount := 1; ; attemptCount++ {
		failoverCount := c.failoverCount.Load()
		err := attempt(c.endpoints[failoverCount%uint64(len(c.endpoints))])
		switch {
		case err == nil || c.isSingleAttempt:
			return err
		case isInvalidAnswer(err):
			// One endpoint gets a second attempt, because its new handshake may report changed signers.
			if invalidAnswerCount++; invalidAnswerCount > len(c.endpoints) {
				return err
			}
		case !isTransient(err):
			return err
		default: // This endpoint may yet answer, however often the others are invalid.
			invalidAnswerCount = 0
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.failoverCount.CompareAndSwap(failoverCount, failoverCount+1)
		}
		if cause := c.waitForBackoff(ctx, attemptCount); errors.Is(err, cause) {
			return err
		} else if cause != nil {
			return fmt.Errorf("%w (last attempt: %w)", cause, err)
		}
	}
}

func (c *Client) waitForBackoff(ctx context.Context, attemptCount int) error {
	if attemptCount%len(c.endpoints) == 0 {
		delay := min(maxBackoff, backoffStep*time.Duration(attemptCount/len(c.endpoints)))
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
	}
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// callOnce sends a request to one endpoint and passes the encoded result to accept.
func (c *Client) callOnce(ctx context.Context, endpoint *endpoint, encode encodeFunc, accept func([]byte) error) error {
	link, err := endpoint.getLink(ctx, c.deployment)
	if err != nil {
		return err
	}
	result, err := link.waitForResult(ctx, link.sendRequest(encode))
	if err != nil {
		return err
	}
	if err = accept(result); err != nil {
		link.cancel(errors.New("connection closed after an invalid response to another call"))
	}
	return err
}

// callMethod calls a method with retries and passes the encoded result to accept.
func (c *Client) callMethod(ctx context.Context, accept func([]byte) error, method string, params ...any) error {
	encode := func(id uint64) (wsconn.Message, error) {
		data, err := jsonrpc.EncodeRequest(id, method, params...)
		return wsconn.Message{Data: data}, err
	}
	return c.retry(ctx, func(endpoint *endpoint) error { return c.callOnce(ctx, endpoint, encode, accept) })
}

func query[T any](ctx context.Context, c *Client, method string, params ...any) (T, error) {
	var result T
	err := c.callMethod(ctx, func(data []byte) error {
		var decoded T
		if err := decodeResult(data, &decoded); err != nil {
			return err
		}
		result = decoded
		return nil
	}, method, params...)
	return result, err
}
