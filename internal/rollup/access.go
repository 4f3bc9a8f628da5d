package rollup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// These timeouts end a user's call with an error that names what it was waiting for. They discard no work.
const (
	readTimeout      = 10 * time.Second
	inclusionTimeout = time.Minute
)

// errPlainWithdrawal is a rule of admission and not of execution, so stored blocks with such a transfer stay valid.
var errPlainWithdrawal = fmt.Errorf("%w: a plain transfer to the message passer gets only %d gas on L1, which can "+
	"lose it: call initiateWithdrawal with a gas limit of %d",
	chain.ErrInvalidTransaction, opstack.DefaultGasLimit, opstack.SafeGasLimit)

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
	gateway.ReleaseSlot(ctx)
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

// includeMessage returns nil once the store has a block with the message.
func (a *chainAccess) includeMessage(ctx context.Context, message *chain.Message, encoded []byte) error {
	ctx, cancel := context.WithTimeout(ctx, inclusionTimeout)
	defer cancel()
	rejection := a.offerMessage(ctx, message, encoded)
	// A block of a chain that does not settle confirms nothing.
	if errors.Is(rejection, ErrChainMismatch) || errors.Is(rejection, errSealMismatch) {
		return rejection
	}
	found, err := a.store.findInclusion(message.Transaction.Hash())
	if found != nil || err != nil {
		return err
	}
	return rejection
}

// offerMessage offers the message to a block. Its error applies only if no block holds the message afterward.
func (a *chainAccess) offerMessage(ctx context.Context, message *chain.Message, encoded []byte) error {
	if err := a.waitUntilCurrent(ctx); err != nil {
		return err
	}
	if message.Withdrawal != nil && len(message.Transaction.Data()) == 0 {
		return errPlainWithdrawal
	}
	unlock, err := a.lockSender(ctx, message.Sender)
	if err != nil {
		return err
	}
	defer unlock()
	// This check keeps replays and unfunded senders out of the log.
	if err := message.CheckSender(a.store.getNode, a.store.head.Load()); err != nil {
		return err
	}
	block, err := a.log.SubmitTransaction(ctx, message.Sender, encoded)
	if err == nil {
		err = a.store.waitForBlock(ctx, block)
	}
	if err != nil {
		return fmt.Errorf("the transaction is not confirmed; send the same bytes again: %w", err)
	}
	if err := message.CheckSender(a.store.getNode, a.store.head.Load()); err != nil {
		return err
	}
	return errors.New("the sender lacked the funds when the transaction's block was executed")
}

func (a *chainAccess) lockSender(ctx context.Context, sender protocol.Address) (unlock func(), err error) {
	finished := make(chan struct{})
	for {
		other, isLocked := a.senders.LoadOrStore(sender, finished)
		if !isLocked {
			return func() {
				a.senders.Delete(sender)
				close(finished)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, fmt.Errorf("sender %s has another transaction in flight: %w", sender, ctx.Err())
		}
	}
}
