package replica

import (
	"context"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Domain returns the deployment's signature domain.
func (r *Replica) Domain() *protocol.Domain { return r.options.Domain }

// Watch returns the latest summary, and a channel that is closed when there is a newer one.
func (r *Replica) Watch() (protocol.Summary, <-chan struct{}) {
	state, replaced := r.host.WatchState()
	return getTournament(state).summary, replaced
}

// IsRestored reports whether the state descends from a restore.
func (r *Replica) IsRestored() bool { return getTournament(r.host.GetState()).isRestored }

// GetStateGeneration returns a number that rises whenever the state is discarded. Whatever was read under an earlier
// number must not be served again.
func (r *Replica) GetStateGeneration() uint64 { return r.host.GetStateGeneration() }

// GetSigners returns the certificate addresses of the voters. The result is read-only.
func (r *Replica) GetSigners() []protocol.Address {
	return r.host.GetState().Members.Signers
}

// GetSignerChanges returns each set of signers since rule version 2, oldest first. The result is read-only.
func (r *Replica) GetSignerChanges() []protocol.SignerChange {
	return r.host.GetState().Members.GetSignerChanges()
}

// CheckReady returns nil if the replica accepts writes and linearizable reads, and otherwise a retryable error.
func (r *Replica) CheckReady() error {
	_, err := r.host.GetReadyIncarnation()
	return err
}

// IsLeader reports whether the replica takes itself to be the leader.
func (r *Replica) IsLeader() bool { return r.host.IsLeader() }

// Submit replicates a command. Commands are proposed in the order of the calls. done runs once, after the command
// has been committed and applied or with a retryable error, and must not block.
func (r *Replica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	if err := r.proposeCommand(command, done); err != nil {
		done(tournament.Outcome{Err: err})
	}
}

// proposeCommand keeps a command out of the log while a member may be unable to decode it.
func (r *Replica) proposeCommand(command tournament.Command, done func(tournament.Outcome)) error {
	current, err := r.host.GetReadyIncarnation()
	if err != nil {
		return err
	}
	if command.Internal != nil && r.host.IsNonVoting(r.host.GetID()) {
		return errNonVoting
	}
	version := current.GetState().RuleVersion
	if version < protocol.LatestRuleVersion && version < r.getRequiredVersion(command) {
		return newUpgradeError("this request", version)
	}
	return current.SubmitCommands(&pendingCommand{command: command, done: done})
}

func (r *Replica) getRequiredVersion(command tournament.Command) protocol.Uint64 {
	switch {
	case command.Internal != nil && command.Internal.RuleVersion == 0:
		return protocol.RuleVersion2
	case command.Governance != nil && command.Governance.IsCombined():
		return protocol.RuleVersion3
	case command.Governance != nil && command.Governance.Revoke != nil && r.options.MinPeerRuleVersion != 0:
		// Under version 2, a revocation can end the fallback window. This replica leaves that version once it leads.
		return protocol.RuleVersion3
	case command.Release != nil && command.Release.Proof != nil:
		return protocol.RuleVersion3
	}
	return command.Kind().GetRuleVersion()
}

// SubmitInternal replicates an internal command, and returns once it has been applied.
func (r *Replica) SubmitInternal(ctx context.Context, internal protocol.Internal) error {
	result := make(chan error, 1)
	command := tournament.NewInternalCommand(r.Domain(), internal)
	r.Submit(command, func(outcome tournament.Outcome) { result <- outcome.Err })
	return consensus.WaitForResult(ctx, result)
}

// WaitForReadIndex returns once the local state includes every write that was acknowledged before the call.
// Concurrent calls share one round trip to a majority.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, consensus.ScopeState)
}

// WaitForRootIndex is WaitForReadIndex for the resolved roots alone. It does not wait for entries that cannot resolve
// an epoch.
func (r *Replica) WaitForRootIndex(ctx context.Context) error {
	return r.waitForBarrier(ctx, consensus.ScopePartial)
}

func (r *Replica) waitForBarrier(ctx context.Context, scope consensus.BarrierScope) error {
	current, err := r.host.GetReadyIncarnation()
	if err != nil {
		return err
	}
	return current.WaitForBarrier(ctx, scope)
}

// ViewMachine runs a short query on the machine. No entry is applied meanwhile.
func (r *Replica) ViewMachine(query func(*tournament.Machine)) error {
	current, err := r.host.GetServingIncarnation()
	if err != nil {
		return err
	}
	view := func(*storage.State) { query(current.GetMachine().(*machine).tournament) }
	return toRecovering(current.GetStore().View(view))
}

// ReadArchive runs a query on a consistent view of the stored history, without delaying any entry.
func (r *Replica) ReadArchive(query func(tournament.Archive)) error {
	current, err := r.host.GetServingIncarnation()
	if err != nil {
		return err
	}
	read := func(reader tournament.Reader) { query(tournament.NewArchive(r.Domain(), reader)) }
	return toRecovering(current.GetStore().Read(read))
}

// toRecovering hides the cause, which can name local paths, from clients. The supervisor logs it.
func toRecovering(err error) error {
	if err == nil {
		return nil
	}
	return consensus.ErrIncarnationEnded
}

// Certify sets the signatures of resolved roots to those of at least a majority of the voters.
func (r *Replica) Certify(ctx context.Context, roots []protocol.Root) error {
	return r.roots.Certify(ctx, roots)
}

// IsCertificateComplete reports whether no earlier set of signers can gain from a further signature of root.
func (r *Replica) IsCertificateComplete(root protocol.Root) bool { return r.roots.IsComplete(root) }

// RegisterStatement makes this replica sign the statements of a topic that pass check, while its state is trusted.
// It must be called before Run.
func (r *Replica) RegisterStatement(topic string, check certify.Check) {
	r.statements.Register(topic, func(ctx context.Context, payload []byte) (protocol.Hash, error) {
		if _, err := r.host.GetServingIncarnation(); err != nil {
			return protocol.Hash{}, err
		}
		return check(ctx, payload)
	})
}

// CollectSignatures asks each voter once to check and sign a statement, and returns a majority's signatures.
func (r *Replica) CollectSignatures(ctx context.Context, topic string, payload []byte) ([]protocol.Signature, error) {
	return r.statements.Collect(ctx, r.host.GetState().Members, topic, payload)
}
