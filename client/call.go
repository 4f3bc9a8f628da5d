package client

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
)

// Generous estimates of a replica's work, which extend the hedge delay.
const (
	pageWorkTime       = 100 * time.Millisecond
	submissionWorkTime = time.Millisecond
)

func (c *Client) canHedge() bool { return !c.selector.isSingleAttempt && len(c.urls) > 1 }

// startHedgeTimer returns the channel on which an attempt stalls although its replica is not silent, or nil.
func (c *Client) startHedgeTimer(workTime time.Duration) <-chan time.Time {
	if c.options.GetHedgeDelay == nil || !c.canHedge() {
		return nil
	}
	return time.After(c.options.GetHedgeDelay() + workTime)
}

// selectPool keeps the calls that can be slow or large off the connection that carries the submissions.
func (c *Client) selectPool(method string) (selected *pool, workTime time.Duration) {
	switch method {
	case "arbiter_getRoot", "arbiter_getSummary", "arbiter_getLedger", "arbiter_getConfig", "arbiter_getStatus",
		"arbiter_getAccount", "arbiter_getClaim", "arbiter_getTournament", "arbiter_getEpoch",
		"arbiter_getRootForBlock", "arbiter_getSubmission", "arbiter_getRelease":
		return c.mainPool, 0
	}
	return c.pagePool, pageWorkTime
}

// callMethod calls a method with retries. decode validates a result, and can run concurrently with itself.
func callMethod[T any](
	ctx context.Context, c *Client, decode func([]byte) (T, error), method string, params ...any,
) (T, error) {
	encode := func(id uint64) (wsconn.Message, error) {
		data, err := jsonrpc.EncodeRequest(id, method, params...)
		return wsconn.Message{Data: data}, err
	}
	links, workTime := c.selectPool(method)
	startAttempt := func(used *link) waitFunc[T] {
		call := used.sendRequest(c.canHedge(), encode)
		hedge := c.startHedgeTimer(workTime)
		return func(ctx context.Context) (T, error) {
			var zero T
			data, err := used.waitForResult(ctx, call, hedge)
			if err != nil {
				return zero, err
			}
			result, err := decode(data)
			if err != nil {
				used.cancel(errors.New("connection closed after an invalid response to another call"))
				return zero, err
			}
			return result, nil
		}
	}
	call := operation[T]{selector: c.selector, pool: links, startAttempt: startAttempt}
	result, err := call.run(ctx)
	c.raiseEpoch(&c.reportedEpoch, findResolvedEpoch(&result))
	return result, err
}

func query[T any](ctx context.Context, c *Client, method string, params ...any) (T, error) {
	return callMethod(ctx, c, decodeValue[T], method, params...)
}

func decodeValue[T any](data []byte) (T, error) {
	var value T
	err := decodeResult(data, &value)
	return value, err
}
