package inputlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const minStallTimeout = 3 * time.Second

// ErrChainMismatch means that the node's blocks are not those of the chain.
var ErrChainMismatch = errors.New("chain mismatch")

// Options connects a Log to its node.
type Options struct {
	// Record is the stored record.
	Record  Record
	Storage Storage
	Network Network
	Logger  *slog.Logger
	// Peers maps names to addresses, and overrides the addresses of the state's members.
	Peers map[string]string
	// GetHead returns the last executed block.
	GetHead func() opstack.BlockID
	// CheckBlock returns an error if the node has executed another block with that number.
	CheckBlock func(opstack.BlockID) error
	// Produce runs while the node leads, and returns when ctx ends.
	Produce func(ctx context.Context, leader *Leader)
}

// Log is one node's copy of the input log. It is safe for concurrent use.
type Log struct {
	options Options
	name    string
	// failures receives the first storage error or ErrChainMismatch, which ends Run.
	failures chan error

	// writeLock holds an element during updateRecord, and never across a network call. Unlike a mutex, it lets a
	// simulated clock advance during a slow write.
	writeLock chan struct{}
	// writeDurationNs is that of the last synced write.
	writeDurationNs atomic.Int64
	// isDiskStalled is set while a write takes far longer than the last. A leader then sends nothing, so that the other
	// members replace it.
	isDiskStalled atomic.Bool
	view          atomic.Pointer[View]
	// leader is set from the commit of the term's first state until the term ends.
	leader atomic.Pointer[Leader]
	// promotion is an operator's pending request that this node lead.
	promotion atomic.Pointer[Promotion]
	// electionErr is why the node could not start an election when it last tried.
	electionErr atomic.Pointer[error]
	timer       electionTimer
	barrier     barrier
	candidacy   candidacy
	// commitBackoffCount doubles the commit timeout. The leader's publishLock guards it.
	commitBackoffCount int
}

// View is an immutable copy of the record. Changed is closed when a newer view exists.
type View struct {
	Record
	Changed chan struct{}
}

// New returns a log that takes no part in elections until Run is called.
func New(options Options) *Log {
	l := &Log{options: options, name: options.Record.Name, failures: make(chan error, 1)}
	l.writeLock = make(chan struct{}, 1)
	l.barrier.lock = make(chan struct{}, 1)
	l.view.Store(&View{Record: options.Record, Changed: make(chan struct{})})
	return l
}

// GetView returns the current record.
func (l *Log) GetView() *View { return l.view.Load() }

// Run follows or leads until ctx ends or the storage fails.
func (l *Log) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { l.runElections(ctx) })
	select {
	case err := <-l.failures:
		return err
	case <-ctx.Done():
		return nil
	}
}

// GetStatus describes the node.
func (l *Log) GetStatus() Status {
	// The leader is read first, so that the record includes its first commit.
	leader := l.leader.Load()
	record := l.GetView().Record
	isLeader := leader != nil && leader.term == record.Promised
	return Status{
		Record:        record,
		IsLeader:      isLeader,
		HasLeader:     isLeader || !l.timer.isExpired(),
		ExecutedBlock: protocol.Uint64(l.options.GetHead().Number),
	}
}

// update is a record under modification, and the inputs that the modification commits.
type update struct {
	Record
	inputs []BlockInputs
}

// commitPage adds a page that starts at or before the block after CommittedBlock.
func (u *update) commitPage(page Page) {
	for _, inputs := range page.Inputs {
		if inputs.Block > u.CommittedBlock {
			u.inputs = append(u.inputs, inputs)
		}
	}
	u.CommittedBlock = max(u.CommittedBlock, page.LastBlock)
}

func (u *update) raisePromise(term Term) {
	if term.compare(u.Promised) > 0 {
		u.Promised = term
	}
}

// updateRecord stores and then publishes a modification. Knowledge of a commit can be learned again, so it alone
// needs no sync.
func (l *Log) updateRecord(modify func(*update)) error {
	l.writeLock <- struct{}{}
	defer func() { <-l.writeLock }()
	before := l.GetView()
	after := update{Record: before.Record}
	modify(&after)
	if after.Accepted.IsCommitted {
		after.commitPage(after.Accepted.Page)
	}
	mustSync := after.Promised != before.Promised || after.IsTrusted != before.IsTrusted ||
		after.Accepted.Position != before.Accepted.Position
	hasCommitted := after.CommittedBlock != before.CommittedBlock ||
		after.Accepted.IsCommitted != before.Accepted.IsCommitted
	if !mustSync && !hasCommitted {
		return nil
	}
	if err := l.saveUpdate(&after, mustSync); err != nil {
		return l.reportFailure(fmt.Errorf("write the input log: %w", err))
	}
	l.view.Store(&View{Record: after.Record, Changed: make(chan struct{})})
	close(before.Changed)
	return nil
}

// reportFailure ends Run, and returns err.
func (l *Log) reportFailure(err error) error {
	select {
	case l.failures <- err:
	default:
	}
	return err
}

func (l *Log) saveUpdate(u *update, mustSync bool) error {
	start := time.Now()
	stalled := make(chan struct{})
	timer := time.AfterFunc(max(minStallTimeout, 4*l.getWriteDuration()), func() {
		l.options.Logger.Warn("a write to data_dir has stalled", "duration", time.Since(start))
		l.isDiskStalled.Store(true)
		close(stalled)
	})
	err := l.options.Storage.Save(u.Record, u.inputs, mustSync)
	if !timer.Stop() {
		<-stalled
		l.isDiskStalled.Store(false)
	}
	if mustSync {
		l.writeDurationNs.Store(int64(time.Since(start)))
	}
	return err
}

func (l *Log) getWriteDuration() time.Duration { return time.Duration(l.writeDurationNs.Load()) }

// adoptState fetches the committed inputs before state from source, which holds state, and accepts state if it is
// newer. Accepting a state of a term below the promise is safe, because its leader gets no acknowledgement.
func (l *Log) adoptState(ctx context.Context, source string, state *State) error {
	own := l.GetView()
	if state.IsInitial && !own.Accepted.IsInitial {
		return nil
	}
	// A group starts with the longest chain of its first members, so a longer one was built apart.
	if own.Accepted.IsInitial && !state.IsInitial && own.CommittedBlock > state.LastBlock {
		return l.reportFailure(fmt.Errorf("%w: data_dir has %d blocks that were built outside the group, which has %d",
			ErrChainMismatch, own.CommittedBlock, state.LastBlock))
	}
	for {
		view := l.GetView()
		// A leader's later state proves that its earlier ones are committed.
		page := view.Accepted.Page
		isSuccessor := !state.IsInitial && !view.Accepted.IsInitial &&
			state.Term == view.Accepted.Term && state.Version > view.Accepted.Version
		if view.CommittedBlock >= state.BaseBlock {
			break
		}
		if !isSuccessor || page.LastBlock <= view.CommittedBlock {
			var err error
			page, err = l.options.Network.FetchInputs(ctx, l.LocatePeer(source, state), view.CommittedBlock)
			if err != nil {
				return fmt.Errorf("fetch inputs from %s: %w", source, err)
			}
		}
		if page.LastBlock <= view.CommittedBlock {
			return fmt.Errorf("%s has no inputs after block %d", source, view.CommittedBlock)
		}
		if err := l.updateRecord(func(u *update) { u.commitPage(page) }); err != nil {
			return err
		}
	}
	return l.updateRecord(func(u *update) { l.acceptState(u, state) })
}

func (l *Log) acceptState(u *update, state *State) {
	order := state.compareState(&u.Accepted)
	if order == 0 && state.IsCommitted {
		u.Accepted.IsCommitted = true
	}
	if order <= 0 {
		return
	}
	for _, member := range state.Members {
		if member.Name == l.name && u.IsTrusted && isRolledBack(member, &u.Record) {
			l.options.Logger.Warn("data_dir was rolled back; the node counts toward no majority until it has caught up")
			u.IsTrusted = false
		}
	}
	u.Accepted = *state
	u.raisePromise(state.Term)
}

func isRolledBack(member Member, record *Record) bool {
	return record.Accepted.compare(member.Acknowledged) < 0
}

// HandleFetch returns the committed inputs after a block.
func (l *Log) HandleFetch(afterBlock protocol.Uint64) (Page, error) {
	committedBlock := l.GetView().CommittedBlock
	if afterBlock >= committedBlock {
		return Page{LastBlock: committedBlock}, nil
	}
	return l.options.Storage.ReadInputs(afterBlock, committedBlock)
}
