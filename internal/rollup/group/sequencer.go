package group

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

var errNotSequencer = errors.New("the node is not the sequencer")

// SubmitTransactions returns a committed block to which the sequencer has offered the first of one sender's
// transactions, and usually all. After a change of sequencer they may have been offered to an earlier block too.
func (l *Log) SubmitTransactions(
	ctx context.Context, sender protocol.Address, transactions [][]byte,
) (protocol.Uint64, error) {
	transaction := &grouppb.Transaction{Sender: sender[:], Encoded: transactions[0], Following: transactions[1:]}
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
		queued, err := l.queue.addSubmission(transaction)
		if err != nil {
			return 0, err
		}
		select {
		case <-queued.done:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if bytes.Equal(queued.transactions[0], transaction.GetEncoded()) {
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
	byteCount := 0
	for block := uint64(baseBlock) + 1; block <= uint64(lastBlock) && byteCount < maxQueuedBytes; block++ {
		if refusal := l.options.CheckAdmission(); refusal != nil {
			// Without the reason, a node that admits transactions sends them again, until a successor takes them.
			l.RefuseQueued(errors.New("the sequencer refuses: " + refusal.Error()))
			break
		}
		submissions, transactions := l.queue.takeBlock(l.options.BlockWitnessLimit)
		if len(submissions) == 0 {
			break
		}
		for _, queued := range submissions {
			queued.block = block
		}
		taken = append(taken, submissions...)
		byteCount += countBytes(transactions)
		batch.Inputs = append(batch.Inputs, &grouppb.BlockInputs{Block: block, Transactions: transactions})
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
	l.queue.completeSubmissions(l.queue.takeAll(), refusal)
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
