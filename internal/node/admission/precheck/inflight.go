package precheck

import (
	"sync"
	"sync/atomic"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// conflictKey is equal for commands of which the first can turn the others into junk.
type conflictKey struct {
	kind           protocol.Kind
	sender         protocol.Address
	subject        protocol.Hash
	epoch, segment protocol.Uint64
}

func makeProposalKey(sender protocol.Address, claimID protocol.Hash) conflictKey {
	return conflictKey{kind: protocol.KindPropose, sender: sender, subject: claimID}
}

func makeSealKey(epoch protocol.Uint64) conflictKey {
	return conflictKey{kind: protocol.KindSeal, epoch: epoch}
}

func makeConflictKey(c *candidate) conflictKey {
	switch {
	case c.Propose != nil:
		return makeProposalKey(c.Sender, c.ClaimID)
	case c.Seal != nil:
		return makeSealKey(c.Seal.Epoch)
	case c.Deposit != nil:
		return conflictKey{kind: protocol.KindDeposit, subject: c.Deposit.DepositID}
	case c.ProveFault != nil:
		receipt := &c.ProveFault.Receipt
		return conflictKey{
			kind: protocol.KindProveFault, subject: receipt.PreRoot, epoch: receipt.Epoch, segment: receipt.Segment,
		}
	case c.ProveValidity != nil:
		return conflictKey{kind: protocol.KindProveValidity, subject: c.ProveValidity.ClaimID}
	case c.Withdraw != nil:
		return conflictKey{kind: protocol.KindWithdraw, sender: c.Sender}
	case c.Release != nil:
		return conflictKey{kind: protocol.KindRelease, subject: c.Release.WithdrawalHash}
	case c.ReleaseBatch != nil:
		return conflictKey{kind: protocol.KindRelease, subject: c.ReleaseBatch.Releases[0].WithdrawalHash}
	}
	// Governance actions and bridge controls are numbered, so any two of one kind conflict.
	return conflictKey{kind: c.Kind()}
}

// inFlightCommand is a command that this replica has admitted and not yet applied.
type inFlightCommand struct {
	key conflictKey
	// epoch and isExtra describe a proposal. An extra proposal is not its sender's first in the epoch.
	epoch   protocol.Uint64
	isExtra bool
	// isSubmitted is set once a later Replica.Submit is certain to follow this command in the log.
	isSubmitted atomic.Bool
	// deferred holds the candidates that are checked again after this command.
	deferred []*candidate
}

// senderCommands describes the proposals, or the one withdrawal, that a sender has in flight.
type senderCommands struct {
	epochCounts map[protocol.Uint64]int
	extraCount  protocol.Uint64
	// deferred holds the candidates that are checked again after all of these commands.
	deferred     []*candidate
	isWithdrawal bool
}

// inFlightSet extends the state check to the commands between admission and application.
type inFlightSet struct {
	mutex    sync.Mutex
	commands map[conflictKey]*inFlightCommand
	senders  map[protocol.Address]*senderCommands
}

func newInFlightSet() *inFlightSet {
	return &inFlightSet{commands: map[conflictKey]*inFlightCommand{}, senders: map[protocol.Address]*senderCommands{}}
}

// admitCandidate adds a candidate for which Machine.Check returned rejection, or defers it until a conflicting command
// has been applied. If it does neither, the rejection stands.
func (set *inFlightSet) admitCandidate(
	machine *tournament.Machine, c *candidate, rejection error,
) (_ *inFlightCommand, isDeferred bool) {
	key := makeConflictKey(c)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	var predecessor *inFlightCommand
	if rejection != nil {
		predecessor = set.findPredecessor(c, protocol.GetReason(rejection))
		if predecessor == nil {
			return nil, false
		}
	}
	blocker := set.commands[key]
	if blocker == nil && predecessor != nil && !canFollow(machine, c, predecessor) {
		blocker = predecessor
	}
	if blocker != nil {
		blocker.deferred = append(blocker.deferred, c)
		return nil, true
	}
	command := &inFlightCommand{key: key}
	if c.Propose != nil && predecessor != nil {
		command.epoch = predecessor.epoch + 1
	} else if c.Propose != nil {
		command.epoch = machine.GetChildEpoch(c.Propose.Parent)
	}
	if command.changesSender() && !set.addToSender(machine, c, command) {
		return nil, true
	}
	set.commands[key] = command
	return command, false
}

func (command *inFlightCommand) changesSender() bool {
	return command.key.kind == protocol.KindPropose || command.key.kind == protocol.KindWithdraw
}

// findPredecessor returns the command in flight that removes the cause of a rejection, or nil.
func (set *inFlightSet) findPredecessor(c *candidate, reason protocol.Reason) *inFlightCommand {
	if reason == protocol.ReasonInvalidParent || reason == protocol.ReasonProposalLimit {
		return set.commands[makeProposalKey(c.Sender, c.Propose.Parent)]
	}
	if reason == protocol.ReasonSealOutOfOrder {
		return set.commands[makeSealKey(c.Seal.Epoch-1)]
	}
	return nil
}

// canFollow reports whether the candidate passes the remaining rules once its predecessor has taken effect.
func canFollow(machine *tournament.Machine, c *candidate, predecessor *inFlightCommand) bool {
	sealedEpoch := machine.Summary().SealedEpoch
	if c.Seal != nil {
		return predecessor.isSubmitted.Load() && c.Seal.Epoch > sealedEpoch
	}
	claim := machine.GetClaim(c.ClaimID)
	isFaulty := claim != nil && claim.Status == protocol.StatusFaulty
	return predecessor.isSubmitted.Load() && predecessor.epoch < sealedEpoch && !isFaulty
}

// addToSender counts a proposal or a withdrawal. It defers the candidate and returns false if the sender's commands
// in flight could exhaust its quota or change its account.
func (set *inFlightSet) addToSender(machine *tournament.Machine, c *candidate, command *inFlightCommand) bool {
	sender := set.senders[c.Sender]
	if sender == nil {
		sender = &senderCommands{epochCounts: map[protocol.Uint64]int{}}
		set.senders[c.Sender] = sender
	}
	hasConflict := sender.isWithdrawal || c.Withdraw != nil
	if c.Propose != nil {
		isExtra, remainingExtraCount := machine.GetProposalQuota(c.Sender, command.epoch)
		command.isExtra = isExtra || sender.epochCounts[command.epoch] > 0
		hasConflict = hasConflict || command.isExtra && sender.extraCount >= remainingExtraCount
	}
	if hasConflict && len(sender.epochCounts) > 0 {
		sender.deferred = append(sender.deferred, c)
		return false
	}
	sender.isWithdrawal = c.Withdraw != nil
	sender.epochCounts[command.epoch]++
	if command.isExtra {
		sender.extraCount++
	}
	return true
}

// removeCommand forgets a command that has been applied or has failed, and resumes the candidates that waited for it.
func (set *inFlightSet) removeCommand(command *inFlightCommand) {
	set.mutex.Lock()
	delete(set.commands, command.key)
	deferred := command.deferred
	if command.changesSender() {
		deferred = append(deferred, set.removeFromSender(command)...)
	}
	set.mutex.Unlock()
	for _, c := range deferred {
		c.scheduleInOrder(c.checkState)
	}
}

func (set *inFlightSet) removeFromSender(command *inFlightCommand) (resumed []*candidate) {
	sender := set.senders[command.key.sender]
	if command.isExtra {
		sender.extraCount--
	}
	sender.epochCounts[command.epoch]--
	if sender.epochCounts[command.epoch] == 0 {
		delete(sender.epochCounts, command.epoch)
	}
	if len(sender.epochCounts) > 0 {
		return nil
	}
	delete(set.senders, command.key.sender)
	return sender.deferred
}
