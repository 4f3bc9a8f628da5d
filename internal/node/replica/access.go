package replica

import (
	"context"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// appliedState is an immutable description of the state after one log entry.
type appliedState struct {
	storage.Position
	summary protocol.Summary
	cluster *cluster
	// nextDeadlineMs is when time alone resolves an epoch, if hasDeadline is set.
	nextDeadlineMs          uint64
	hasDeadline, hasGarbage bool
	earliestResolutionMs    uint64
}

type publication struct {
	*appliedState
	generation uint64
	replaced   chan struct{}
}

// publish wakes the watchers. Calls never overlap.
func (r *Replica) publish(state *appliedState) {
	if previous := r.published.Load(); state.Index >= previous.Index {
		r.published.Store(&publication{state, previous.generation, make(chan struct{})})
		close(previous.replaced)
	}
}

// Domain returns the deployment's signature domain.
func (r *Replica) Domain() *protocol.Domain { return r.options.Domain }

// Watch returns the latest summary, and a channel that is closed when there is a newer one.
func (r *Replica) Watch() (protocol.Summary, <-chan struct{}) {
	current := r.published.Load()
	return current.summary, current.replaced
}

// GetStateGeneration returns a number that rises whenever the state is discarded. Whatever was read under an earlier
// number must not be served again.
func (r *Replica) GetStateGeneration() uint64 { return r.published.Load().generation }

// discardState starts a new state generation, and wakes the watchers.
func (r *Replica) discardState() {
	previous := r.published.Load()
	r.published.Store(&publication{previous.appliedState, previous.generation + 1, make(chan struct{})})
	close(previous.replaced)
}

// GetSigners returns the certificate addresses of the voters. The result is read-only.
func (r *Replica) GetSigners() []protocol.Address { return r.published.Load().cluster.signers }

// Submit replicates a command. Commands are proposed in the order of the calls. done runs once, after the command
// has been committed and applied or with a retryable error, and must not block.
func (r *Replica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	s, err := r.getReadySession()
	if err == nil {
		err = s.proposals.enqueue(command, done)
	}
	if err != nil {
		done(tournament.Outcome{Err: err})
	}
}

// WaitForReadIndex returns once the local state includes every write that was acknowledged before the call.
// Concurrent calls share one round trip to a majority.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, scopeState)
}

// WaitForRootIndex is WaitForReadIndex for the resolved roots alone. It does not wait for entries that cannot resolve an epoch.
func (r *Replica) WaitForRootIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, scopeRoots)
}

func (r *Replica) waitForBarrier(ctx context.Context, scope barrierScope) error {
	s, err := r.getReadySession()
	if err != nil {
		return err
	}
	return s.barriers.wait(ctx, scope)
}

// ViewMachine runs a short query on the machine. No entry is applied meanwhile.
func (r *Replica) ViewMachine(query func(*tournament.Machine)) error {
	s, err := r.getServingSession()
	if err != nil {
		return err
	}
	return toRecovering(s.store.View(func(*storage.State) { query(s.machine) }))
}

// ReadArchive runs a query on a consistent view of the stored history, without delaying any entry.
func (r *Replica) ReadArchive(query func(tournament.Archive)) error {
	s, err := r.getServingSession()
	if err != nil {
		return err
	}
	return toRecovering(s.store.Read(func(reader tournament.Reader) { query(tournament.NewArchive(r.Domain(), reader)) }))
}

// toRecovering hides the cause, which can name local paths, from clients. The session logs it when it ends.
func toRecovering(err error) error {
	if err == nil {
		return nil
	}
	return errSessionEnded
}
