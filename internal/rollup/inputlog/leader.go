package inputlog

import (
	"context"
	"slices"
	"sync"
	"time"

	"arbiter/protocol"
)

// minCommitTimeout ends the term of a leader without a majority. Until then that leader, and each member that it still
// reaches, refuses to take part in an election.
const minCommitTimeout = 5 * time.Second

// Leader publishes the states of one term.
type Leader struct {
	log  *Log
	term Term
	// ctx ends with the term.
	ctx  context.Context //nolint:containedctx // A publication must outlive the request that started it.
	stop context.CancelFunc
	// queue holds the transactions that wait for a block.
	queue chan *submission

	// publishLock holds an element from the creation of a state until its commit. It guards senders and group.
	publishLock chan struct{}
	senders     map[string]bool
	group       sync.WaitGroup

	// positionMutex guards positions, which holds what each trusted member has acknowledged in this term.
	positionMutex sync.Mutex
	positions     map[string]Position
	acknowledged  chan struct{}
}

func (l *Log) leadTerm(ctx context.Context, term Term) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leader := &Leader{
		log: l, term: term, ctx: ctx, stop: cancel, queue: make(chan *submission, MaxQueuedTransactions),
		publishLock: make(chan struct{}, 1), acknowledged: make(chan struct{}, 1),
		senders: map[string]bool{l.name: true}, positions: map[string]Position{},
	}
	leader.group.Go(func() {
		l.waitForLaterTerm(ctx, term)
		cancel()
	})
	// The first state repeats the uncommitted blocks of the last, which an earlier leader may have acknowledged.
	err := leader.publishState(func(next *State) error {
		previous := &l.GetView().Accepted
		next.LastBlock = max(next.BaseBlock, previous.LastBlock)
		next.Inputs = slices.DeleteFunc(slices.Clone(previous.Inputs), func(inputs BlockInputs) bool {
			return inputs.Block <= next.BaseBlock
		})
		return nil
	})
	if err == nil {
		l.options.Logger.Info("the node is the sequencer", "term", term.Number, "block", uint64(l.GetView().CommittedBlock))
		l.timer.suspend()
		l.timer.resume(Request{IsElected: true})
		l.leader.Store(leader)
		l.promotion.Store(nil)
		l.options.Produce(ctx, leader)
		l.leader.Store(nil)
	}
	cancel()
	leader.publishLock <- struct{}{}
	leader.group.Wait()
	<-leader.publishLock
}

// waitForLaterTerm returns when the node has promised a term after term, or when ctx ends.
func (l *Log) waitForLaterTerm(ctx context.Context, term Term) {
	for view := l.GetView(); view.Promised.compare(term) <= 0; view = l.GetView() {
		select {
		case <-view.Changed:
		case <-ctx.Done():
			return
		}
	}
}

// publishState commits the successor of the accepted state, which modify completes. An error that is not modify's
// ends the term, and the state may then still be committed by the next leader.
func (s *Leader) publishState(modify func(next *State) error) error {
	s.publishLock <- struct{}{}
	defer func() { <-s.publishLock }()
	if s.ctx.Err() != nil {
		return errNotLeader
	}
	view := s.log.GetView()
	next := State{
		Position:   Position{Term: s.term, Version: view.Accepted.Version + 1},
		Page:       Page{LastBlock: view.CommittedBlock},
		BaseBlock:  view.CommittedBlock,
		Members:    slices.Clone(view.Accepted.Members),
		LeaderHead: s.log.options.GetHead(),
	}
	if err := modify(&next); err != nil {
		return err
	}
	for index, member := range next.Members {
		if position := s.getPosition(member.Name); position != (Position{}) {
			next.Members[index].Acknowledged = position
		}
		if !s.senders[member.Name] {
			s.senders[member.Name] = true
			s.group.Go(func() { s.sendStates(member.Name) })
		}
	}
	if !s.commitState(next) {
		s.stop()
		return errNotLeader
	}
	return nil
}

// commitState writes next to the local disk before any sender can read it, and then waits for a majority.
func (s *Leader) commitState(next State) bool {
	if !s.storeState(next) {
		return false
	}
	s.setPosition(s.log.name, next.Position)
	if !s.waitForMajority(&next) {
		return false
	}
	next.IsCommitted = true
	return s.storeState(next)
}

// waitForMajority reports whether a majority has acknowledged state in time. Each timeout doubles the next, so a slow
// majority still commits.
func (s *Leader) waitForMajority(state *State) bool {
	start := time.Now()
	timer := time.NewTimer(minCommitTimeout << s.log.commitBackoffCount)
	defer timer.Stop()
	hasAcknowledged := func(member Member) bool { return s.getPosition(member.Name) == state.Position }
	for state.countMembers(hasAcknowledged) < state.getMajority() {
		select {
		case <-s.acknowledged:
		case <-timer.C:
			s.log.options.Logger.Warn("the sequencer has no majority and steps down", "term", s.term.Number)
			s.log.commitBackoffCount = min(s.log.commitBackoffCount+1, maxBackoffCount)
			return false
		case <-s.ctx.Done():
			return false
		}
	}
	if time.Since(start) < electionTimeout {
		s.log.commitBackoffCount = 0
	}
	return true
}

func (s *Leader) storeState(state State) bool {
	var isCurrentTerm bool
	err := s.log.updateRecord(func(u *update) {
		isCurrentTerm = u.Promised == s.term
		if isCurrentTerm {
			u.Accepted = state
		}
	})
	return isCurrentTerm && err == nil
}

// sendStates sends each state, and heartbeats, to one node for as long as it is a member.
func (s *Leader) sendStates(name string) {
	for s.ctx.Err() == nil {
		view := s.log.GetView()
		if view.Accepted.HasMember(name) && !s.log.isDiskStalled.Load() {
			s.sendState(name, &view.Accepted)
		}
		select {
		case <-view.Changed:
		case <-time.After(heartbeatInterval):
		case <-s.ctx.Done():
		}
	}
}

func (s *Leader) sendState(name string, state *State) {
	request := Request{Term: s.term, State: state, IsElected: true}
	status, err := s.log.options.Network.Exchange(s.ctx, s.log.LocatePeer(name, state), request)
	switch {
	case err != nil:
	case status.Promised != s.term:
		s.stop()
	case status.IsTrusted:
		s.setPosition(name, status.Accepted.Position)
	}
}

func (s *Leader) getPosition(name string) Position {
	s.positionMutex.Lock()
	defer s.positionMutex.Unlock()
	return s.positions[name]
}

func (s *Leader) setPosition(name string, position Position) {
	s.positionMutex.Lock()
	s.positions[name] = position
	s.positionMutex.Unlock()
	select {
	case s.acknowledged <- struct{}{}:
	default:
	}
}

// AppendBlocks commits the blocks up to lastBlock, and offers the queued transactions to the first of them.
// Only Options.Produce calls it. If it fails, the term has ended.
func (s *Leader) AppendBlocks(lastBlock protocol.Uint64) error {
	var submissions []*submission
	err := s.publishState(func(next *State) error {
		next.LastBlock = max(next.BaseBlock, lastBlock)
		for block := next.BaseBlock + 1; block <= min(lastBlock, next.BaseBlock+maxFilledBlocks); block++ {
			inputs := BlockInputs{Block: block}
			for range min(len(s.queue), maxTransactionsPerBlock) {
				queued := <-s.queue
				queued.block = block
				submissions = append(submissions, queued)
				inputs.Transactions = append(inputs.Transactions, queued.transaction)
			}
			if len(inputs.Transactions) > 0 {
				next.Inputs = append(next.Inputs, inputs)
			}
		}
		return nil
	})
	for _, queued := range submissions {
		queued.result <- err
	}
	return err
}
