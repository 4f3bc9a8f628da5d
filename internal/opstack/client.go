package opstack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// hedgeDelay is the time without an answer after which the next node is asked too.
const hedgeDelay = time.Second

// majorityTimeout is the time for which one node's data of a withdrawal waits for that of the others.
const majorityTimeout = 5 * time.Second

// Client reads from one or more rollup nodes. It is safe for concurrent use.
//
// Roots, checkpoints and seals are those of a majority of the nodes: see QueryMajorityList. So is the data of a
// withdrawal, if a majority exists. Otherwise it uses one node until that fails or is slow, and then the others in
// order. Such a call ends when a node has answered, every node has failed other than by a timeout, or its context ends.
type Client struct {
	genesis *protocol.Genesis
	nodes   []*Node
	// preferredIndex is the index of the node that gave the last answer.
	preferredIndex atomic.Int64
	// failedSetCount selects the node with which a WithdrawalSet begins.
	failedSetCount atomic.Int64
}

// NewClient returns a client for one node.
func NewClient(url string, genesis *protocol.Genesis) (*Client, error) {
	return NewFailoverClient([]string{url}, genesis)
}

// NewFailoverClient is NewClient of the zero Dialer.
func NewFailoverClient(urls []string, genesis *protocol.Genesis) (*Client, error) {
	return Dialer{}.NewClient(urls, genesis)
}

// Close releases the connections.
func (c *Client) Close() {
	for _, node := range c.nodes {
		node.Close()
	}
}

// GetSyncStatus returns the heads of one node.
func (c *Client) GetSyncStatus(ctx context.Context) (SyncStatus, error) {
	return queryNodes(ctx, c, func(ctx context.Context, node *Node) (SyncStatus, error) {
		return node.GetSyncStatus(ctx)
	})
}

// GetSafeEpoch returns the last epoch whose blocks are all safe. Safe blocks can still be replaced.
func (c *Client) GetSafeEpoch(ctx context.Context) (protocol.Uint64, error) {
	status, err := c.GetSyncStatus(ctx)
	return countCompleteEpochs(c.genesis, protocol.Uint64(status.SafeL2.Number)), err
}

// GetEpochRoot returns the output root of a finalized epoch's last block. Epoch 0 gives the genesis root.
func (c *Client) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	return QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Hash, error) {
		return node.GetEpochRoot(ctx, epoch)
	})
}

// GetCheckpoints returns the checkpoints of 1 to count consecutive finalized epochs from firstEpoch.
func (c *Client) GetCheckpoints(ctx context.Context, firstEpoch protocol.Uint64, count int) ([][]protocol.Hash, error) {
	return QueryMajorityList(ctx, c, slices.Equal, func(ctx context.Context, node *Node) ([][]protocol.Hash, error) {
		epochs, err := node.GetEpochs(ctx, firstEpoch, count)
		var checkpoints [][]protocol.Hash
		for _, epoch := range epochs {
			checkpoints = append(checkpoints, epoch.Checkpoints)
		}
		return checkpoints, err
	})
}

// GetSeals returns the seals of exactly count epochs from firstEpoch. It needs the reference rollup.
func (c *Client) GetSeals(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]protocol.Seal, error) {
	return QueryMajorityList(ctx, c, IsEqual, func(ctx context.Context, node *Node) ([]protocol.Seal, error) {
		var seals []protocol.Seal
		for len(seals) < count {
			nextEpoch := firstEpoch + protocol.Uint64(len(seals))
			epochs, err := node.listEpochs(ctx, nextEpoch, protocol.Uint64(count-len(seals)))
			if err != nil {
				return nil, err
			}
			if len(epochs) == 0 {
				return nil, fmt.Errorf("%w: epoch %d is incomplete", ErrLagging, nextEpoch)
			}
			for _, epoch := range epochs {
				seals = append(seals, epoch.Seal)
			}
		}
		return seals, nil
	})
}

// callNodes is queryPreferringMajority for one method.
func callNodes[T any](ctx context.Context, c *Client, method string, arguments ...any) (T, error) {
	return queryPreferringMajority(ctx, c, func(ctx context.Context, node *Node) (result T, err error) {
		err = node.callMethod(ctx, &result, method, arguments...)
		return result, err
	})
}

// queryPreferringMajority returns the result of a majority, so that a faulty minority blocks no withdrawal. Without a
// majority it returns that of any node, so it suits only data that the rollup or a payer verifies.
func queryPreferringMajority[T any](
	ctx context.Context, c *Client, query func(context.Context, *Node) (T, error),
) (T, error) {
	if !c.canOutvoteOne() {
		return queryNodes(ctx, c, query)
	}
	majorityContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[T]
	queryNode := func(ctx context.Context, node *Node) ([]T, error) {
		result, err := query(ctx, node)
		if err == nil && first.CompareAndSwap(nil, &result) {
			time.AfterFunc(majorityTimeout, cancel)
		}
		return []T{result}, err
	}
	results, majorityError := QueryMajorityList(majorityContext, c, isDeepEqual, queryNode)
	if majorityError == nil {
		return results[0], nil
	}
	if result := first.Load(); result != nil {
		return *result, nil
	}
	if !errors.Is(majorityError, ErrPruned) {
		return queryNodes(ctx, c, query)
	}
	// A silent node must leave the caller time to request a later block.
	timeout := majorityTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/3)
	}
	minorityContext, cancelMinority := context.WithTimeout(ctx, timeout)
	defer cancelMinority()
	result, err := queryNodes(minorityContext, c, query)
	if err != nil {
		err = majorityError
	}
	return result, err
}

func (c *Client) canOutvoteOne() bool { return IsMajority(len(c.nodes)-1, len(c.nodes)) }

func isDeepEqual[T any](a, b T) bool { return reflect.DeepEqual(a, b) }

// queryNodes returns the first result of query, which may run on several nodes concurrently. Its error wraps ErrPruned
// only if that of every node does.
func queryNodes[T any](ctx context.Context, c *Client, query func(context.Context, *Node) (T, error)) (T, error) {
	return queryNodesFrom(ctx, c, &c.preferredIndex, query)
}

// queryNodesFrom is queryNodes that begins with the node at preferredIndex, and updates preferredIndex.
func queryNodesFrom[T any](
	ctx context.Context, c *Client, preferredIndex *atomic.Int64, query func(context.Context, *Node) (T, error),
) (T, error) {
	firstIndex := int(preferredIndex.Load())
	hedge := retry.Hedge[T]{
		TargetCount: len(c.nodes), Delay: hedgeDelay, DelayFactor: 4,
		Attempt: func(ctx context.Context, number int) (T, error) {
			index := (firstIndex + number) % len(c.nodes)
			result, err := query(ctx, c.nodes[index])
			for errors.Is(err, errTimeout) && ctx.Err() == nil {
				result, err = query(ctx, c.nodes[index])
			}
			if err == nil {
				preferredIndex.Store(int64(index))
			}
			return result, err
		},
	}
	result, errs := hedge.Run(ctx)
	err := errors.Join(errs...)
	others := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrPruned) })
	if err != nil && ctx.Err() != nil {
		cause := cmp.Or(errors.Join(others...), ctx.Err())
		return result, fmt.Errorf("%w: no answer from %s: %w", ErrUnknown, c, cause)
	}
	if len(others) > 0 {
		return result, errors.Join(others...)
	}
	return result, err
}

// String lists the nodes' URLs without their credentials.
func (c *Client) String() string {
	var urls []string
	for _, node := range c.nodes {
		urls = append(urls, node.String())
	}
	return strings.Join(urls, ", ")
}
