package replica

import (
	"context"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Domain returns the deployment's signature domain.
func (r *Replica) Domain() *protocol.Domain { return r.resources.options.Domain }

// Watch returns the latest summary, and a channel that is closed when there is a newer one.
func (r *Replica) Watch() (protocol.Summary, <-chan struct{}) {
	current := r.resources.publisher.current.Load()
	return current.state.summary, current.replaced
}

// GetStateGeneration returns a number that rises whenever the state is discarded. Whatever was read under an earlier
// number must not be served again.
func (r *Replica) GetStateGeneration() uint64 { return r.resources.publisher.current.Load().generation }

// GetSigners returns the certificate addresses of the voters. The result is read-only.
func (r *Replica) GetSigners() []protocol.Address {
	return r.resources.publisher.getState().members.Signers
}

// GetSignerChanges returns each set of signers since rule version 2, oldest first. The result is read-only.
func (r *Replica) GetSignerChanges() []protocol.SignerChange {
	return r.resources.publisher.getState().members.GetSignerChanges()
}

// CheckReady returns nil if the replica accepts writes and linearizable reads, and otherwise a retryable error.
func (r *Replica) CheckReady() error {
	_, err := r.supervisor.getReadyIncarnation()
	return err
}

// IsLeader reports whether the replica takes itself to be the leader.
func (r *Replica) IsLeader() bool {
	current, err := r.supervisor.getIncarnation()
	return err == nil && current.isLeader()
}

// Submit replicates a command. Commands are proposed in the order of the calls. done runs once, after the command
// has been committed and applied or with a retryable error, and must not block.
func (r *Replica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	current, err := r.supervisor.getReadyIncarnation()
	if err == nil {
		err = current.submitCommand(command, done)
	}
	if err != nil {
		done(tournament.Outcome{Err: err})
	}
}

// SubmitInternal replicates an internal command, and returns once it has been applied.
func (r *Replica) SubmitInternal(ctx context.Context, internal protocol.Internal) error {
	current, err := r.supervisor.getReadyIncarnation()
	if err != nil {
		return err
	}
	return current.submitInternal(ctx, internal)
}

// WaitForReadIndex returns once the local state includes every write that was acknowledged before the call.
// Concurrent calls share one round trip to a majority.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, scopeState)
}

// WaitForRootIndex is WaitForReadIndex for the resolved roots alone. It does not wait for entries that cannot resolve
// an epoch.
func (r *Replica) WaitForRootIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, scopeRoots)
}

func (r *Replica) waitForBarrier(ctx context.Context, scope barrierScope) error {
	current, err := r.supervisor.getReadyIncarnation()
	if err != nil {
		return err
	}
	return current.barriers.wait(ctx, scope)
}

// ViewMachine runs a short query on the machine. No entry is applied meanwhile.
func (r *Replica) ViewMachine(query func(*tournament.Machine)) error {
	current, err := r.supervisor.getServingIncarnation()
	if err != nil {
		return err
	}
	return toRecovering(current.store.View(func(*storage.State) { query(current.applier.machine) }))
}

// ReadArchive runs a query on a consistent view of the stored history, without delaying any entry.
func (r *Replica) ReadArchive(query func(tournament.Archive)) error {
	current, err := r.supervisor.getServingIncarnation()
	if err != nil {
		return err
	}
	read := func(reader tournament.Reader) { query(tournament.NewArchive(r.Domain(), reader)) }
	return toRecovering(current.store.Read(read))
}

// toRecovering hides the cause, which can name local paths, from clients. The supervisor logs it.
func toRecovering(err error) error {
	if err == nil {
		return nil
	}
	return errIncarnationEnded
}

// Certify sets the signatures of resolved roots to those of at least a majority of the voters.
func (r *Replica) Certify(ctx context.Context, roots []protocol.Root) error {
	return r.roots.Certify(ctx, roots)
}

// RegisterStatement makes this replica sign the statements of a topic that pass check, while its state is trusted.
// It must be called before Run.
func (r *Replica) RegisterStatement(topic string, check certify.Check) {
	r.statements.Register(topic, func(ctx context.Context, payload []byte) (protocol.Hash, error) {
		if _, err := r.supervisor.getServingIncarnation(); err != nil {
			return protocol.Hash{}, err
		}
		return check(ctx, payload)
	})
}

// CollectSignatures asks each voter once to check and sign a statement, and returns a majority's signatures.
func (r *Replica) CollectSignatures(ctx context.Context, topic string, payload []byte) ([]protocol.Signature, error) {
	return r.statements.Collect(ctx, r.resources.publisher.getState().members, topic, payload)
}
