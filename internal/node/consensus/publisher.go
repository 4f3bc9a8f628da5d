package consensus

import (
	"sync/atomic"

	"arbiter/internal/node/consensus/membership"
)

type publication struct {
	state      *AppliedState
	generation uint64
	// replaced is closed when there is a newer publication.
	replaced chan struct{}
}

// publisher holds the state that clients see. It moves to an earlier index only from a discarded state, although a new
// incarnation replays its log. The applier writes it during an incarnation, and the supervisor between two.
type publisher struct {
	current atomic.Pointer[publication]
	// isDiscarded is set until the state has been replaced. The majority's can have a lower index than a fork's.
	isDiscarded bool
}

func newEmptyState() *AppliedState { return &AppliedState{Members: new(membership.Record)} }

func newPublisher() *publisher {
	p := new(publisher)
	p.current.Store(&publication{state: newEmptyState(), replaced: make(chan struct{})})
	return p
}

func (p *publisher) getState() *AppliedState { return p.current.Load().state }

func (p *publisher) publishState(state *AppliedState) {
	if previous := p.current.Load(); state.Index >= previous.state.Index || p.isDiscarded {
		p.isDiscarded = false
		p.replace(state, previous.generation)
	}
}

// discardState starts a new generation.
func (p *publisher) discardState() {
	p.isDiscarded = true
	previous := p.current.Load()
	p.replace(previous.state, previous.generation+1)
}

// clearState starts a new generation in which a state with any index can be published.
func (p *publisher) clearState() { p.replace(newEmptyState(), p.current.Load().generation+1) }

func (p *publisher) replace(state *AppliedState, generation uint64) {
	previous := p.current.Swap(&publication{state, generation, make(chan struct{})})
	close(previous.replaced)
}
