package backup

import (
	"slices"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// replayTail applies the entries that a majority may have replaced. Their submissions were usually acknowledged, so
// they stay. A claim whose window ends among them resolves only with evidence that the resolution was committed,
// because the majority may have acknowledged a rival instead.
func (s *source) replayTail(tail []decodedEntry) {
	completeState := s.state.fork()
	complete := tournament.Open(s.domain, completeState)
	for index, entry := range tail {
		// A rejected command must not succeed for lack of a resolution.
		var accepted []tournament.Command
		for commandIndex, outcome := range complete.Apply(entry.nowMs, entry.commands) {
			if outcome.Err == nil {
				accepted = append(accepted, entry.commands[commandIndex])
			}
		}
		tail[index].commands = accepted
	}
	firstEpoch := tournament.Open(s.domain, s.state).Summary().ResolvedEpoch
	s.lastLoggedEpoch = complete.Summary().ResolvedEpoch
	for requiredEpoch := firstEpoch; requiredEpoch < s.lastLoggedEpoch; requiredEpoch++ {
		state := s.state.fork()
		machine := tournament.Open(s.domain, state)
		machine.RestrictResolutions(func(epoch protocol.Uint64) bool {
			return epoch <= requiredEpoch || s.isConfirmed(tournament.NewArchive(s.domain, completeState), epoch)
		})
		if applyPayments(machine, tail) {
			s.state.mergeFork(state)
			return
		}
	}
	s.state.mergeFork(completeState)
}

// applyPayments applies entries, and reports whether every release and bond withdrawal among them succeeds. A replica
// admits one only against its committed state, so one that fails is evidence of a resolution that machine lacks.
func applyPayments(machine *tournament.Machine, entries []decodedEntry) bool {
	for _, entry := range entries {
		for index, outcome := range machine.Apply(entry.nowMs, entry.commands) {
			command := &entry.commands[index]
			isPayment := command.Release != nil || command.ReleaseBatch != nil || command.Withdraw != nil
			if outcome.Err != nil && isPayment {
				return false
			}
		}
	}
	return true
}

// isConfirmed reports whether confirmedRoots has archive's root of epoch, or of a later one.
func (s *source) isConfirmed(archive tournament.Archive, epoch protocol.Uint64) bool {
	return slices.ContainsFunc(s.confirmedRoots, func(confirmed protocol.Root) bool {
		if confirmed.Epoch < epoch {
			return false
		}
		logged := archive.GetRoot(confirmed.Epoch)
		return logged != nil && logged.Root == confirmed.Root &&
			(confirmed.ClaimID == logged.ClaimID || confirmed.ClaimID == protocol.Hash{})
	})
}

// listConfirmedRoots returns the last root that the source's replica has signed, and the roots of the records and of
// L1, which has no claim IDs.
func listConfirmedRoots(options *RestoreOptions) []protocol.Root {
	roots := []protocol.Root{certify.ReadConfirmedRoot(options.SourcePath)}
	for index := range options.Records {
		roots = append(roots, options.Records[index].Roots...)
	}
	for blockNumber, root := range options.L1Roots {
		if blockNumber > options.Domain.AnchorBlock {
			epoch := (blockNumber - options.Domain.AnchorBlock) / options.Domain.BlocksPerEpoch
			roots = append(roots, protocol.Root{Epoch: epoch, Root: root})
		}
	}
	return roots
}
