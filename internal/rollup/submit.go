package rollup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// maxPendingSenders bounds the goroutines of the calls with several senders.
const maxPendingSenders = 8192

// errPlainWithdrawal is a rule of admission and not of execution, so stored blocks with such a transfer stay valid.
var errPlainWithdrawal = fmt.Errorf("%w: a plain transfer to the message passer gets only %d gas on L1, which can "+
	"lose it: call initiateWithdrawal with a gas limit of %d",
	chain.ErrInvalidTransaction, opstack.DefaultGasLimit, opstack.SafeGasLimit)

// includeMessages returns an error for each message, which is nil if the store has a block with it.
func (a *chainAccess) includeMessages(ctx context.Context, messages []*chain.Message) []error {
	indexesBySender := map[protocol.Address][]int{}
	for index, message := range messages {
		indexesBySender[message.Sender] = append(indexesBySender[message.Sender], index)
	}
	if count := int64(len(indexesBySender)); count > 1 {
		defer a.pendingSenderCount.Add(-count)
		if a.pendingSenderCount.Add(count) > maxPendingSenders {
			err := protocol.Errorf(protocol.ReasonOverloaded, "%d senders are waiting; retry", maxPendingSenders)
			return slices.Repeat([]error{err}, len(messages))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, inclusionTimeout)
	defer cancel()
	errs := make([]error, len(messages))
	refusal := a.waitUntilCurrent(ctx)
	var senders sync.WaitGroup
	for _, indexes := range indexesBySender {
		senders.Go(func() {
			sequence := make([]*chain.Message, len(indexes))
			for offset, index := range indexes {
				sequence[offset] = messages[index]
			}
			rejection := refusal
			if rejection == nil {
				rejection = a.offerSequence(ctx, sequence)
			}
			for _, index := range indexes {
				errs[index] = a.checkIncluded(messages[index], rejection)
			}
		})
	}
	senders.Wait()
	return errs
}

// checkIncluded returns rejection, unless a block holds the message nevertheless.
func (a *chainAccess) checkIncluded(message *chain.Message, rejection error) error {
	// A block of a chain that does not settle confirms nothing.
	if rejection == nil || errors.Is(rejection, ErrChainMismatch) || errors.Is(rejection, errSealMismatch) {
		return rejection
	}
	if _, isFound, err := a.store.findPosition(message.Transaction.Hash()); isFound || err != nil {
		return err
	}
	return rejection
}

// offerSequence offers one sender's messages to blocks. It returns nil if blocks hold all of them, and otherwise the
// reason for the first one that no block holds.
func (a *chainAccess) offerSequence(ctx context.Context, sequence []*chain.Message) error {
	unlock, err := a.lockSender(ctx, sequence[0].Sender)
	if err != nil {
		return err
	}
	defer unlock()
	if sequence, err = a.skipIncluded(sequence); err != nil {
		return err
	}
	for len(sequence) > 0 {
		admitted, err := a.admitMessages(sequence)
		if len(admitted) == 0 {
			return err
		}
		block, err := a.log.SubmitTransactions(ctx, sequence[0].Sender, admitted)
		if err == nil {
			err = a.store.waitForBlock(ctx, block)
		}
		if err != nil {
			return fmt.Errorf("the transaction is not confirmed; send the same bytes again: %w", err)
		}
		remaining, err := a.skipIncluded(sequence)
		if err != nil {
			return err
		}
		if len(remaining) == len(sequence) {
			if admitted, err := a.admitMessages(sequence); len(admitted) == 0 {
				return err
			}
			return errors.New("the sender lacked the funds when the transaction's block was executed")
		}
		sequence = remaining
	}
	return nil
}

// skipIncluded returns sequence from the first message that no block holds.
func (a *chainAccess) skipIncluded(sequence []*chain.Message) ([]*chain.Message, error) {
	for ; len(sequence) > 0; sequence = sequence[1:] {
		if _, isFound, err := a.store.findPosition(sequence[0].Transaction.Hash()); !isFound {
			return sequence, err
		}
	}
	return nil, nil
}

// admitMessages returns the encodings of the first messages that are valid at the head, or why there is none. It keeps
// replays and unfunded senders out of the log.
func (a *chainAccess) admitMessages(sequence []*chain.Message) (admitted [][]byte, _ error) {
	sequence = sequence[:min(len(sequence), group.MaxSequenceLength)]
	count, refusal := chain.CheckSender(a.store.getNode, a.store.head.Load(), sequence)
	for index, message := range sequence {
		if message.Withdrawal != nil && len(message.Transaction.Data()) == 0 {
			return admitted, errPlainWithdrawal
		}
		if index == count {
			break
		}
		encoded, err := message.Transaction.MarshalBinary()
		if err != nil {
			return nil, err
		}
		admitted = append(admitted, encoded)
	}
	return admitted, refusal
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
