package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/protocol"
)

const (
	// maxOutageTimeout is the longest time for which the arbiter or all bridges may be silent in one query.
	maxOutageTimeout = time.Minute
	// stragglerTimeout is how long a query waits for further bridges after one has answered.
	stragglerTimeout = time.Second
)

// withTimeShare allows a query 1/divisor of the time until ctx ends, so that the caller can still ask another service
// or report the outage.
func withTimeShare(ctx context.Context, divisor int) (context.Context, context.CancelFunc) {
	timeout := maxOutageTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/time.Duration(divisor))
	}
	return context.WithTimeout(ctx, timeout)
}

// queryBridges calls read on all bridges at once, and returns at least one answer or an error. It does not wait for
// further answers after one for which isDecisive is true.
func queryBridges[T any](
	ctx context.Context, bridges []*bridge.Client,
	read func(context.Context, *bridge.Client) (T, error), isDecisive func(T) bool,
) ([]T, error) {
	if len(bridges) == 0 {
		return nil, errors.New("the network has no bridge URL")
	}
	ctx, cancel := withTimeShare(ctx, 2)
	defer cancel()
	type result struct {
		answer T
		err    error
	}
	results := make(chan result, len(bridges))
	for _, connection := range bridges {
		go func() {
			answer, err := read(ctx, connection)
			results <- result{answer, err}
		}()
	}
	var answers []T
	var failures error
	for range bridges {
		received := <-results
		if received.err != nil {
			failures = errors.Join(failures, received.err)
			continue
		}
		answers = append(answers, received.answer)
		if isDecisive(received.answer) {
			break
		}
		time.AfterFunc(stragglerTimeout, cancel)
	}
	if len(answers) == 0 {
		return nil, failures
	}
	return answers, nil
}

// fetchStatus returns a bridge's status if it has the genesis with expectedHash, or if expectedHash is zero.
func fetchStatus(ctx context.Context, connection *bridge.Client, expectedHash protocol.Hash) (bridge.Status, error) {
	status, err := connection.GetStatus(ctx)
	if err != nil {
		return status, err
	}
	if hash := status.Genesis.Hash(); expectedHash != (protocol.Hash{}) && hash != expectedHash {
		return status, fmt.Errorf("%w: the bridge has %s, expected %s", client.ErrGenesisMismatch, hash, expectedHash)
	}
	return status, nil
}

// bridgeView is what one bridge knows of a withdrawal and of the root of one epoch.
type bridgeView struct {
	connection *bridge.Client
	status     bridge.Status
	release    *bridge.Release
	root       *bridge.HeldRoot
	// isCreditHeld means that the arbiter lists the release, and this bridge has not paid it.
	isCreditHeld bool
	// heldEpoch is the epoch of that release, and then also of root.
	heldEpoch protocol.Uint64
	// isLeftToPortal means that every bridge has answered, and leaves the withdrawal to a portal.
	isLeftToPortal bool
}

// isDeclined reports whether this bridge leaves the withdrawal to a portal.
func (v bridgeView) isDeclined() bool {
	return v.status.PaidOnL1 && v.release == nil && !v.isCreditHeld
}

// getRank orders views from the most advanced. Each bridge has its own hold, and one may be catching up or halted.
func (v bridgeView) getRank() (class int, holdLeftMs protocol.Uint64) {
	switch {
	case v.release != nil:
		return 0, 0
	case v.isDeclined():
		return 5, 0
	case v.status.HaltCause != "":
		return 4, 0
	case v.status.NotReadyCause != "" && !v.status.LacksLaterRoot:
		return 3, 0
	case v.root == nil:
		return 2, 0
	default:
		return 1, v.root.HoldLeftMs
	}
}

// selectBridge returns the most advanced view of the bridges that answer.
func (c *Client) selectBridge(ctx context.Context, hash protocol.Hash, epoch protocol.Uint64) (*bridgeView, error) {
	readView := func(ctx context.Context, connection *bridge.Client) (view bridgeView, err error) {
		view.connection = connection
		// The status is read last, so that its epoch is not before that of the root.
		view.root, err = connection.GetRoot(ctx, epoch)
		if err == nil {
			view.release, err = connection.GetRelease(ctx, hash)
		}
		if held, isHeld := errors.AsType[bridge.CreditHeldError](err); isHeld {
			view.isCreditHeld, view.heldEpoch = true, cmp.Or(held.Epoch, epoch)
			view.root, err = connection.GetRoot(ctx, view.heldEpoch)
		}
		if err == nil {
			view.status, err = fetchStatus(ctx, connection, c.genesis.Hash())
		}
		return view, err
	}
	views, err := queryBridges(ctx, c.bridges, readView, func(view bridgeView) bool { return view.release != nil })
	if err != nil {
		return nil, err
	}
	selected := slices.MinFunc(views, func(first, second bridgeView) int {
		firstClass, firstHoldMs := first.getRank()
		secondClass, secondHoldMs := second.getRank()
		return cmp.Or(cmp.Compare(firstClass, secondClass), cmp.Compare(firstHoldMs, secondHoldMs))
	})
	selected.isLeftToPortal = len(views) == len(c.bridges) &&
		!slices.ContainsFunc(views, func(view bridgeView) bool { return !view.isDeclined() })
	return &selected, nil
}
