package withdrawal

import (
	"context"
	"time"

	"arbiter/internal/bridge"
	"arbiter/protocol"
)

// outageTimeout is how long the arbiter or the bridge may take to answer before the status is StateOutage.
const outageTimeout = 2 * time.Second

// getProgress asks the arbiter only if the bridge lacks the root, so an arbiter outage holds no final withdrawal.
func (c *Client) getProgress(ctx context.Context, hash protocol.Hash, epoch protocol.Uint64) Progress {
	view, err := c.readBridge(ctx, hash, epoch)
	switch {
	case err != nil:
		return newProgress(StateOutage, nil, "the bridge does not answer: %v", err)
	case view.release != nil:
		return newProgress(StateReleased, new(protocol.Uint64), "the bridge paid it as release %d", view.release.Number)
	case view.status.HaltCause != "":
		return newProgress(StateHalted, nil, "the bridge has halted: %s", view.status.HaltCause)
	case view.root != nil:
		return describeHold(view.root)
	}
	description, err := callWithOutageTimeout(ctx, func(ctx context.Context) (protocol.Epoch, error) { return c.arbiter.GetEpoch(ctx, epoch) })
	if err != nil {
		return newProgress(StateOutage, nil, "no replica with a quorum answers, and challenge windows pause without one: %v", err)
	}
	return describeEpoch(description, c.genesis.WindowMs, view.status.HoldMs)
}

type bridgeView struct {
	status  bridge.Status
	release *bridge.Release
	root    *bridge.HeldRoot
}

func (c *Client) readBridge(ctx context.Context, hash protocol.Hash, epoch protocol.Uint64) (bridgeView, error) {
	return callWithOutageTimeout(ctx, func(ctx context.Context) (view bridgeView, err error) {
		if view.status, err = c.bridge.GetStatus(ctx); err != nil {
			return view, err
		}
		if view.release, err = c.bridge.GetRelease(ctx, hash); err != nil {
			return view, err
		}
		view.root, err = c.bridge.GetRoot(ctx, epoch)
		return view, err
	})
}

func callWithOutageTimeout[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, outageTimeout)
	defer cancel()
	return call(ctx)
}
