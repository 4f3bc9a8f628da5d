package tournament

import (
	"errors"

	"arbiter/protocol"
)

// Command is a submission whose shape and sender signature have been verified.
type Command struct {
	protocol.Identified
	// Encoded is the result of Submission.AppendBinary.
	Encoded []byte
	// Offset is the position of Encoded in the data of its log entry, or 0 if it is not part of one.
	Offset int
	// newReleases passes the result of checkReleaseBatch to applyReleaseBatch.
	newReleases []*protocol.Release
}

// NewInternalCommand returns the log command for an internal change.
func NewInternalCommand(domain *protocol.Domain, internal protocol.Internal) Command {
	submission := &protocol.Submission{Internal: &internal}
	encoded, _ := submission.AppendBinary(nil) // fails only without a body
	return Command{Identified: domain.ComputeHashes(submission), Encoded: encoded}
}

// CheckSupported returns an error if the command raises the rule version beyond this version. A replica that finds
// such a command committed must stop: it would reject what newer replicas accept.
func (c *Command) CheckSupported() error {
	if c.Internal == nil {
		return nil
	}
	return checkVersionSupported(c.Internal.RuleVersion)
}

// Outcome is the result of a command, or its rejection.
type Outcome struct {
	Result protocol.Result
	Err    error
	// IsRetry is set if the command had already taken effect. Result is then the first result.
	IsRetry bool
	// IsWithheld is set if Err is an outcome_unknown in place of a rejection that is not final yet.
	IsWithheld bool
}

// handler holds the rules for one kind of command.
type handler struct {
	// check returns the rejection of an authorized command, or nil. It changes nothing.
	check func(*Machine, *Command) error
	// apply makes the changes of a command that passed check, and fills its kind's fields of the result.
	apply func(*Machine, *Command, *protocol.Result)
}

var handlers = map[protocol.Kind]handler{
	protocol.KindSeal:          {(*Machine).checkSeal, (*Machine).applySeal},
	protocol.KindDeposit:       {(*Machine).checkDeposit, (*Machine).applyDeposit},
	protocol.KindPropose:       {(*Machine).checkProposal, (*Machine).applyProposal},
	protocol.KindProveFault:    {(*Machine).checkFaultProof, (*Machine).applyFaultProof},
	protocol.KindProveValidity: {(*Machine).checkValidityProof, (*Machine).applyValidityProof},
	protocol.KindWithdraw:      {(*Machine).checkWithdrawal, (*Machine).applyWithdrawal},
	protocol.KindGovernance:    {(*Machine).checkGovernance, (*Machine).applyGovernance},
	protocol.KindRelease:       {(*Machine).checkRelease, (*Machine).applyRelease},
	protocol.KindReleaseBatch:  {(*Machine).checkReleaseBatch, (*Machine).applyReleaseBatch},
	protocol.KindBridgeControl: {(*Machine).checkBridgeControl, (*Machine).applyBridgeControl},
	protocol.KindInternal:      {(*Machine).checkInternal, (*Machine).applyInternal},
}

// Check returns the rejection or the retry that Apply would return for the command at the current time.
// It returns the zero Outcome if the command would take effect. A command must pass it before it is proposed.
func (m *Machine) Check(command Command) Outcome {
	err := m.checkRules(&command, true)
	if sequence := m.findRetry(&command, err); sequence != 0 {
		return Outcome{Result: *resultList.getItem(m.store, sequence), IsRetry: true}
	}
	if err != nil {
		return m.rejectCommand(&command, err)
	}
	return Outcome{}
}

func (m *Machine) applyCommand(command *Command) Outcome {
	if command.Propose != nil {
		// The check and the execution share one read of the account.
		defer m.evictIfIdle(m.cacheAccount(command.Sender))
	}
	// Roles never change under version 1, so the authorization that Check found still holds.
	needsAuthorization := m.hasVersion2() || command.Kind().GetRuleVersion() > protocol.RuleVersion1
	err := m.checkRules(command, needsAuthorization)
	if sequence := m.findRetry(command, err); sequence != 0 {
		m.results.flushChunk()
		return Outcome{Result: *resultList.getItem(m.store, sequence), IsRetry: true}
	}
	if err != nil {
		return m.rejectCommand(command, err)
	}
	result := m.acceptCommand(command)
	m.resolveReadyClaims()
	return Outcome{Result: result}
}

func (m *Machine) checkRules(command *Command, needsAuthorization bool) error {
	kind := command.Kind()
	if needsAuthorization {
		if err := m.checkAuthorization(command, kind); err != nil {
			return err
		}
	}
	return handlers[kind].check(m, command)
}

// acceptCommand executes a command that passed checkRules and saves its result.
func (m *Machine) acceptCommand(command *Command) protocol.Result {
	m.result = protocol.Result{
		ID: command.ID, Kind: command.Kind(), Sender: command.Sender, Sequence: m.getSequence(), TimeMs: m.nowMs,
	}
	handlers[m.result.Kind].apply(m, command, &m.result)
	m.results.appendItem(m.result)
	m.store.Set(tableResultID.makeHashKey(command.ID), encodeNumber(m.result.Sequence))
	return m.result
}

// findRetry returns the sequence at which the command took effect before, or 0. ruleError is the result of
// checkRules.
func (m *Machine) findRetry(command *Command, ruleError error) protocol.Uint64 {
	if ruleError == nil && !m.canRepetitionPassRules(command) {
		return 0
	}
	sequence := m.archive.findSequence(command.ID)
	// A proof has no nonce. Once a revocation has undone its effect, it counts as a new submission.
	if sequence == 0 || m.isUndone(sequence, command.getProofEpoch()) {
		return 0
	}
	return sequence
}

// canRepetitionPassRules returns false if checkRules would reject the command had it taken effect before.
// A repetition passes only after a removal in an unresolved epoch. A repeated proposal also needs the release of the
// first one, which has raised its sender's baseVersion.
func (m *Machine) canRepetitionPassRules(command *Command) bool {
	if m.header.maxRemovalEpoch <= m.header.resolvedEpoch {
		return false
	}
	sender := m.accounts[command.Sender]
	return command.Propose == nil || sender == nil || sender.baseVersion >= versionsPerProposal
}

// getProofEpoch returns 0 unless the command is a proof.
func (c *Command) getProofEpoch() protocol.Uint64 {
	switch {
	case c.ProveFault != nil:
		return c.ProveFault.Receipt.Epoch
	case c.ProveValidity != nil:
		return c.ProveValidity.Receipts[0].Epoch
	}
	return 0
}

// rejectCommand returns ruleError, unless that is withheld or the command repeats a deposit or an internal command.
// Those remain retries after their results have expired.
func (m *Machine) rejectCommand(command *Command, ruleError error) Outcome {
	if errors.Is(ruleError, errAlreadyInEffect) {
		return Outcome{Result: protocol.Result{ID: command.ID, Kind: protocol.KindInternal}, IsRetry: true}
	}
	if command.Deposit != nil {
		if first := m.findDepositResult(command.Deposit.DepositID); first != nil && first.ID == command.ID {
			return Outcome{Result: *first, IsRetry: true}
		}
	}
	if err := m.withholdRejection(command, ruleError); err != nil {
		return Outcome{Err: err, IsWithheld: true}
	}
	return Outcome{Err: ruleError}
}

// getSequence returns the sequence of the command that is being executed, or else of the next one.
func (m *Machine) getSequence() protocol.Uint64 { return m.results.count + 1 }
