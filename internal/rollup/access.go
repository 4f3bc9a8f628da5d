package rollup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// These timeouts end a user's call with an error that names what it was waiting for. They discard no work.
const (
	readTimeout      = 10 * time.Second
	inclusionTimeout = time.Minute
)

var errLogMismatch = fmt.Errorf("%w: no majority of the rollup nodes has this node's blocks; use another node",
	ErrChainMismatch)

// chainAccess gives users the same answers on every node. It is safe for concurrent use.
type chainAccess struct {
	store *store
	log   *group.Log
	// withLog is active while compareWithGroup reports a mismatch.
	withLog        *disagreement
	checkCanSettle func() error
	// senders maps the protocol.Address of each sender with a transaction in flight to a channel that is closed at its
	// end. The sender's next transaction is then checked against the nonce after that one.
	senders sync.Map
	// pendingSenderCount is the number of senders in all running calls of includeMessages that have several.
	pendingSenderCount atomic.Int64
}

// waitUntilCurrent returns nil once the store has every block that any node had served before the call, unless its
// chain is not the one that the group commits and the arbiter settles.
func (a *chainAccess) waitUntilCurrent(ctx context.Context) error {
	if a.withLog.isActive.Load() {
		return errLogMismatch
	}
	if err := a.compareWithGroup(ctx); err != nil {
		return err
	}
	return a.checkCanSettle()
}

// compareWithGroup waits for the committed blocks, and returns an ErrChainMismatch if the store has others. If the node
// and the sequencer differ, a majority decides. It must also clear a node that has differed, which may lead by now.
func (a *chainAccess) compareWithGroup(ctx context.Context) error {
	if err := a.log.CheckRefusal(); err != nil {
		return err
	}
	gateway.FreeSlot(ctx)
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	head := a.store.head.Load().Number
	block, err := a.log.ReadCommittedBlock(ctx)
	if err != nil {
		return err
	}
	if head > block {
		return fmt.Errorf("%w: data_dir has %d blocks, and the group has %d", ErrChainMismatch, head, block)
	}
	leaderHead := a.log.GetView().SequencerHead
	if err := a.store.waitForBlock(ctx, block); err != nil {
		return err
	}
	err = a.store.checkLeaderHead(leaderHead)
	if !errors.Is(err, ErrChainMismatch) && !a.withLog.isActive.Load() {
		return err
	}
	if !a.log.ConfirmValues(ctx, [][]byte{a.store.makeBlockKey(block)}) {
		return errLogMismatch
	}
	return nil
}

// findInclusion is like store.findInclusion, but never returns nil for an acknowledged transaction.
func (a *chainAccess) findInclusion(ctx context.Context, hash protocol.Hash) (*inclusion, error) {
	found, err := a.store.findInclusion(hash)
	if found != nil || err != nil {
		return found, err
	}
	if err := a.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	return a.store.findInclusion(hash)
}
