package inputlog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// heartbeatInterval is the time between two exchanges with a peer, unless the state changes sooner.
const heartbeatInterval = 100 * time.Millisecond

// Network calls the Handle methods of other nodes. No call has a timeout of its own.
type Network interface {
	Exchange(ctx context.Context, peer Member, request Request) (Status, error)
	FetchInputs(ctx context.Context, peer Member, afterBlock protocol.Uint64) (Page, error)
	Submit(ctx context.Context, peer Member, transaction []byte) (protocol.Uint64, error)
}

// Request asks a node to promise Term and to accept State. The zero value only asks for its status.
type Request struct {
	Term  Term   `json:"term"`
	State *State `json:"state,omitempty"`
	// IsElected means that the sender has won Term.
	IsElected bool `json:"isElected"`
	// GrantsTrust makes the receiver trusted once it has State.
	GrantsTrust bool `json:"grantsTrust"`
	// MinTimeout is the least time for which the receiver leaves the election to the sender.
	MinTimeout time.Duration `json:"minTimeoutNs,omitzero"`
}

// HandleExchange applies a request, unless the node has promised a later term.
func (l *Log) HandleExchange(ctx context.Context, request Request) (Status, error) {
	order := request.Term.compare(l.GetView().Promised)
	if order < 0 || request.Term.Number == 0 {
		return l.GetStatus(), nil
	}
	if request.Term.Leader != l.name && (order > 0 || request.IsElected) {
		l.timer.suspend()
		defer l.timer.resume(request)
	}
	err := l.updateRecord(func(u *update) { u.raisePromise(request.Term) })
	if err == nil && request.State != nil {
		err = l.adoptState(ctx, request.Term.Leader, request.State)
	}
	if err == nil && request.GrantsTrust {
		err = l.updateRecord(func(u *update) { u.IsTrusted = true })
	}
	return l.GetStatus(), err
}

// LocatePeer returns the named node with its address.
func (l *Log) LocatePeer(name string, state *State) Member {
	peer := Member{Name: name, Address: l.options.Peers[name]}
	for _, member := range state.Members {
		if member.Name == name && peer.Address == "" {
			peer.Address = member.Address
		}
	}
	return peer
}

// listNames returns the names of this node, of the configured peers and of the state's members.
func (l *Log) listNames(state *State) []string {
	names := append(slices.Collect(maps.Keys(l.options.Peers)), l.name)
	for _, member := range state.Members {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// hasOtherNodes reports whether the members or their addresses have changed since state.
func (l *Log) hasOtherNodes(state *State) bool {
	return !slices.EqualFunc(state.Members, l.GetView().Accepted.Members, func(before, after Member) bool {
		return before.Name == after.Name && before.Address == after.Address
	})
}

// answers maps the name of each node whose last exchange succeeded to its status.
type answers map[string]*Status

// findNewest returns the status with the latest accepted state. Among equals it prefers one that knows of its commit.
func (a answers) findNewest() *Status {
	var newest *Status
	for _, status := range a {
		order := 1
		if newest != nil {
			order = status.Accepted.compareState(&newest.Accepted)
		}
		if order > 0 || (order == 0 && status.Accepted.IsCommitted) {
			newest = status
		}
	}
	return newest
}

// pollNodes sends request to each named node again and again, and calls isDone after each answer, until isDone returns
// true or ctx ends. A slow or silent node delays no other. state supplies the addresses.
func (l *Log) pollNodes(
	ctx context.Context, names []string, state *State, request Request, isDone func(answers) bool,
) error {
	type answer struct {
		name   string
		status Status
		err    error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received := make(chan answer)
	for _, name := range names {
		group.Go(func() {
			for ctx.Err() == nil {
				status, err := l.exchangeWith(ctx, l.LocatePeer(name, state), request)
				select {
				case received <- answer{name: name, status: status, err: err}:
					service.Sleep(ctx, heartbeatInterval)
				case <-ctx.Done():
				}
			}
		})
	}
	latest := answers{}
	for {
		select {
		case next := <-received:
			if next.err != nil {
				delete(latest, next.name)
				continue
			}
			latest[next.name] = &next.status
			if isDone(latest) {
				return nil
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (l *Log) exchangeWith(ctx context.Context, peer Member, request Request) (Status, error) {
	if peer.Name == l.name {
		return l.HandleExchange(ctx, request)
	}
	return l.options.Network.Exchange(ctx, peer, request)
}
