package inputlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// MaxQueuedTransactions limits the transactions that wait for a block.
	MaxQueuedTransactions   = 256
	maxTransactionsPerBlock = 16
	// maxFilledBlocks limits the blocks of one state that have transactions, and so the size of a state.
	maxFilledBlocks = MaxQueuedTransactions / maxTransactionsPerBlock
)

var errNotLeader = errors.New("the node is not the sequencer")

// submission is a queued transaction. block is set before result receives nil.
type submission struct {
	transaction []byte
	block       protocol.Uint64
	result      chan error
}

// barrier lets concurrent calls of FindLeader share one poll.
type barrier struct {
	// lock holds an element while a call reads or writes the other fields.
	lock chan struct{}
	// leader is the result of the poll that began at startTime.
	leader    *Status
	startTime time.Time
}

// FindLeader returns the status of a leader that a majority confirmed after the call began. Its CommittedBlock
// therefore covers every block that any node had served before the call. It waits for as long as there is none.
func (l *Log) FindLeader(ctx context.Context) (*Status, error) {
	callTime := time.Now()
	select {
	case l.barrier.lock <- struct{}{}:
		defer func() { <-l.barrier.lock }()
	case <-ctx.Done():
		return nil, newNoQuorumError(ctx)
	}
	for !l.barrier.startTime.After(callTime) {
		startTime := time.Now()
		state := &l.GetView().Accepted
		var leader *Status
		err := l.pollNodes(ctx, l.listNames(state), state, Request{}, func(latest answers) bool {
			leader = latest.findConfirmedLeader()
			return leader != nil || l.hasOtherNodes(state)
		})
		if err != nil {
			return nil, newNoQuorumError(ctx)
		}
		if leader != nil {
			l.barrier.leader = leader
			l.barrier.startTime = startTime
		}
	}
	return l.barrier.leader, nil
}

func newNoQuorumError(ctx context.Context) error {
	return fmt.Errorf("no sequencer has a majority of the rollup nodes: %w", ctx.Err())
}

func (a answers) findConfirmedLeader() *Status {
	for _, candidate := range a {
		confirmationCount := candidate.Accepted.countMembers(func(member Member) bool {
			status := a[member.Name]
			return status != nil && status.IsTrusted && status.Promised.compare(candidate.Promised) <= 0
		})
		if candidate.IsLeader && confirmationCount >= candidate.Accepted.getMajority() {
			return candidate
		}
	}
	return nil
}

// Submit returns a committed block to which the leader has offered the transaction. After a change of leader it may
// have been offered to an earlier block too. A *protocol.Error is the leader's refusal.
func (l *Log) Submit(ctx context.Context, transaction []byte) (protocol.Uint64, error) {
	for {
		block, err := l.HandleSubmit(ctx, transaction)
		if errors.Is(err, errNotLeader) {
			block, err = l.forwardTransaction(ctx, transaction)
		}
		_, isRefusal := errors.AsType[*protocol.Error](err)
		if err == nil || isRefusal || !service.Sleep(ctx, heartbeatInterval) {
			return block, err
		}
	}
}

func (l *Log) forwardTransaction(ctx context.Context, transaction []byte) (protocol.Uint64, error) {
	leader, err := l.FindLeader(ctx)
	if err != nil {
		return 0, err
	}
	if leader.Name == l.name {
		return l.HandleSubmit(ctx, transaction)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		l.waitForLaterTerm(ctx, leader.Promised)
		cancel()
	}()
	return l.options.Network.Submit(ctx, l.LocatePeer(leader.Name, &leader.Accepted), transaction)
}

// HandleSubmit queues a transaction if the node leads, and waits for the commit of its block.
func (l *Log) HandleSubmit(ctx context.Context, transaction []byte) (protocol.Uint64, error) {
	leader := l.leader.Load()
	if leader == nil {
		return 0, errNotLeader
	}
	queued := &submission{transaction: transaction, result: make(chan error, 1)}
	select {
	case leader.queue <- queued:
	default:
		return 0, protocol.Errorf(protocol.ReasonOverloaded,
			"%d transactions are waiting for a block; retry", MaxQueuedTransactions)
	}
	select {
	case err := <-queued.result:
		return queued.block, err
	case <-leader.ctx.Done():
		return 0, errNotLeader
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// RefuseQueued fails the queued transactions with refusal. Only Options.Produce calls it.
func (s *Leader) RefuseQueued(refusal *protocol.Error) {
	for range len(s.queue) {
		queued := <-s.queue
		queued.result <- refusal
	}
}
