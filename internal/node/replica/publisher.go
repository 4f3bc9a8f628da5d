package replica

import (
	"sync/atomic"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// appliedState is an immutable description of the state after one log entry.
type appliedState struct {
	storage.Position
	summary protocol.Summary
	members *membership.Record
	rules   *protocol.Rules
	// nextDeadlineMs is when time alone changes the state, if hasDeadline is set.
	nextDeadlineMs uint64
	hasDeadline    bool
	hasGarbage     bool
	// Before earliestResolutionMs, only the commands that protocol.CanResolveAtAnyTime accepts resolve an epoch.
	earliestResolutionMs uint64
}

type publication struct {
	state      *appliedState
	generation uint64
	// replaced is closed when there is a newer publication.
	replaced chan struct{}
}

// publisher holds the state that clients see. It never moves to an earlier index, although a new incarnation
// replays its log. The applier writes it during an incarnation, and the supervisor between two.
type publisher struct{ current atomic.Pointer[publication] }

func newPublisher() *publisher {
	p := new(publisher)
	empty := &appliedState{members: new(membership.Record), rules: new(protocol.Rules)}
	p.current.Store(&publication{state: empty, replaced: make(chan struct{})})
	return p
}

func (p *publisher) getState() *appliedState { return p.current.Load().state }

func (p *publisher) publishState(state *appliedState) {
	if previous := p.current.Load(); state.Index >= previous.state.Index {
		p.replace(state, previous.generation)
	}
}

// discardState starts a new generation.
func (p *publisher) discardState() {
	previous := p.current.Load()
	p.replace(previous.state, previous.generation+1)
}

func (p *publisher) replace(state *appliedState, generation uint64) {
	previous := p.current.Swap(&publication{state, generation, make(chan struct{})})
	close(previous.replaced)
}
