package group

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

const (
	// maxQueuedTransactions limits the transactions that wait for a block, and so the size of a batch.
	maxQueuedTransactions   = 256
	maxTransactionsPerBlock = 16
)

var errNotSequencer = errors.New("the node is not the sequencer")

// submission is a transaction in the queue. block and err are valid once done is closed.
type submission struct {
	transaction *grouppb.Transaction
	done        chan struct{}
	block       uint64
	err         error
}

// transactionQueue holds at most one transaction of each sender, from its arrival until its batch has a result. That
// also holds if its caller has left, so that one account cannot fill the queue. It is safe for concurrent use.
type transactionQueue struct {
	mutex    sync.Mutex
	waiting  []*submission
	bySender map[string]*submission
}

// addTransaction returns the sender's submission, which can hold an earlier transaction.
func (q *transactionQueue) addTransaction(transaction *grouppb.Transaction) (*submission, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if earlier := q.bySender[string(transaction.GetSender())]; earlier != nil {
		return earlier, nil
	}
	if len(q.waiting) >= maxQueuedTransactions {
		return nil, protocol.Errorf(protocol.ReasonOverloaded,
			"%d transactions are waiting for a block; retry", maxQueuedTransactions)
	}
	added := &submission{transaction: transaction, done: make(chan struct{})}
	q.waiting = append(q.waiting, added)
	q.bySender[string(transaction.GetSender())] = added
	return added, nil
}

func (q *transactionQueue) takeSubmissions(maxCount int) []*submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.waiting[:min(maxCount, len(q.waiting))]
	q.waiting = q.waiting[len(taken):]
	return taken
}

func (q *transactionQueue) completeSubmissions(taken []*submission, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queued := range taken {
		delete(q.bySender, string(queued.transaction.GetSender()))
		queued.err = err
		close(queued.done)
	}
}

// SubmitTransaction returns a committed block to which the sequencer has offered the transaction. After a change of
// sequencer it may have been offered to an earlier block too.
func (l *Log) SubmitTransaction(ctx context.Context, sender protocol.Address, encoded []byte) (protocol.Uint64, error) {
	transaction := &grouppb.Transaction{Sender: sender[:], Encoded: encoded}
	for {
		if refusal := l.options.CheckAdmission(); refusal != nil {
			return 0, refusal
		}
		block, err := l.sendToSequencer(ctx, transaction)
		if err == nil || protocol.GetReason(err) == protocol.ReasonOverloaded || !service.Sleep(ctx, retryInterval) {
			return protocol.Uint64(block), err
		}
	}
}

func (l *Log) sendToSequencer(ctx context.Context, transaction *grouppb.Transaction) (uint64, error) {
	current, err := l.getIncarnation()
	if err != nil {
		return 0, err
	}
	leaderID := current.GetLeaderID()
	leader := current.GetState().Members.FindMember(leaderID)
	if leader == nil || leader.Name == l.name {
		return l.queueTransaction(ctx, transaction)
	}
	client, err := l.getClient(leader.Name)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// A paused sequencer never answers, so the call ends when this node stops following it.
		for service.Sleep(ctx, retryInterval) {
			if current.GetLeaderID() != leaderID || current.GetContext().Err() != nil {
				cancel()
			}
		}
	}()
	block, err := client.SubmitTransaction(ctx, transaction)
	return block.GetNumber(), err
}

// queueTransaction waits for the commit of the transaction's block, if the node is the sequencer.
func (l *Log) queueTransaction(ctx context.Context, transaction *grouppb.Transaction) (uint64, error) {
	for l.IsSequencer() {
		queued, err := l.queue.addTransaction(transaction)
		if err != nil {
			return 0, err
		}
		select {
		case <-queued.done:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if bytes.Equal(queued.transaction.GetEncoded(), transaction.GetEncoded()) {
			return queued.block, queued.err
		}
	}
	return 0, errNotSequencer
}

// AppendBlocks commits the blocks after baseBlock up to lastBlock, and offers the queued transactions to the first of
// them. After an error they may still be committed.
func (l *Log) AppendBlocks(ctx context.Context, baseBlock, lastBlock protocol.Uint64) error {
	batch := l.newBatch(uint64(baseBlock), uint64(lastBlock))
	var taken []*submission
	for block := uint64(baseBlock) + 1; block <= uint64(lastBlock) && len(taken) < maxQueuedTransactions; block++ {
		if refusal := l.options.CheckAdmission(); refusal != nil {
			// Without the reason, a node that admits transactions sends them again, until a successor takes them.
			l.RefuseQueued(errors.New("the sequencer refuses: " + refusal.Error()))
			break
		}
		inputs := &grouppb.BlockInputs{Block: block}
		for _, queued := range l.queue.takeSubmissions(maxTransactionsPerBlock) {
			queued.block = block
			taken = append(taken, queued)
			inputs.Transactions = append(inputs.Transactions, queued.transaction.GetEncoded())
		}
		if len(inputs.GetTransactions()) == 0 {
			break
		}
		batch.Inputs = append(batch.Inputs, inputs)
	}
	err := l.commitBatch(ctx, batch)
	l.queue.completeSubmissions(taken, err)
	return err
}

func (l *Log) newBatch(baseBlock, lastBlock uint64) *grouppb.Batch {
	head := l.options.Chain.GetHead()
	return &grouppb.Batch{
		BaseBlock: baseBlock, LastBlock: lastBlock, ExecutedBlock: head.Number, ExecutedHash: head.Hash[:],
	}
}

func (l *Log) commitBatch(ctx context.Context, batch *grouppb.Batch) error {
	current, err := l.getIncarnation()
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(batch)
	if err != nil {
		return err
	}
	command := &batchCommand{encoded: encoded, result: make(chan error, 1)}
	if err := current.SubmitCommands(command); err != nil {
		return err
	}
	return consensus.WaitForResult(ctx, command.result)
}

// RefuseQueued fails the queued transactions. Their nodes send them again unless refusal has ReasonOverloaded.
func (l *Log) RefuseQueued(refusal error) {
	l.queue.completeSubmissions(l.queue.takeSubmissions(maxQueuedTransactions), refusal)
}

// FindSuccessor returns the name of another voter that has executed head and could produce the next block, or "".
func (l *Log) FindSuccessor(ctx context.Context, head protocol.Uint64) string {
	for name, status := range l.collectStatuses(ctx) {
		executedBlock := protocol.Uint64(status.GetExecutedBlock())
		isCurrent := head <= executedBlock && executedBlock <= l.GetView().CommittedBlock
		canProduce := isCurrent && status.GetProductionLimit() > uint64(head)
		if name != l.name && status.GetReady() && status.GetVoting() && canProduce {
			return name
		}
	}
	return ""
}

// TransferLeadership makes the named voter the sequencer.
func (l *Log) TransferLeadership(ctx context.Context, name string) error {
	current, err := l.getIncarnation()
	if err != nil {
		return err
	}
	return current.TransferLeadership(ctx, name)
}
