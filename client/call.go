package client

import (
	"context"
	"errors"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
)

// selectPool keeps the calls that can be slow or large off the connection that carries the submissions.
func (c *Client) selectPool(method string) *pool {
	switch method {
	case "arbiter_getRoot", "arbiter_getSummary", "arbiter_getLedger", "arbiter_getConfig", "arbiter_getStatus",
		"arbiter_getAccount", "arbiter_getClaim", "arbiter_getTournament", "arbiter_getEpoch",
		"arbiter_getRootForBlock", "arbiter_getSubmission", "arbiter_getRelease":
		return c.mainPool
	}
	return c.pagePool
}

// callMethod calls a method with retries. decode validates a result, and can run concurrently with itself.
func callMethod[T any](
	ctx context.Context, c *Client, decode func([]byte) (T, error), method string, params ...any,
) (T, error) {
	encode := func(id uint64) (wsconn.Message, error) {
		data, err := jsonrpc.EncodeRequest(id, method, params...)
		return wsconn.Message{Data: data}, err
	}
	startAttempt := func(used *link) waitFunc[T] {
		call := used.sendRequest(encode)
		return func(ctx context.Context) (T, error) {
			var zero T
			data, err := used.waitForResult(ctx, call)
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
	call := operation[T]{selector: c.selector, pool: c.selectPool(method), startAttempt: startAttempt}
	return call.run(ctx)
}

func query[T any](ctx context.Context, c *Client, method string, params ...any) (T, error) {
	return callMethod(ctx, c, decodeValue[T], method, params...)
}

func decodeValue[T any](data []byte) (T, error) {
	var value T
	err := decodeResult(data, &value)
	return value, err
}
