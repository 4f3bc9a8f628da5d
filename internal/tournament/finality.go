package tournament

import "arbiter/protocol"

// A rejection is not stored, so a copy of the submission can arrive after its cause has passed. From version 5, the
// submissions that move their sender's funds can rule that out: a withdrawal names a version, and a proposal can name
// an expiry. They get a rejection only if it is final. See journal/final-rejections.md.

// unreachableVersion exceeds every account version. A restore raises the versions by about 2^51.
const unreachableVersion = 1 << 63

// checkNotExpired is the last check of a proposal.
func (m *Machine) checkNotExpired(proposal *protocol.Propose) error {
	if expiryMs, hasExpiry := proposal.GetExpiryMs(); hasExpiry && m.hasVersion5() && m.nowMs > expiryMs {
		return protocol.Errorf(protocol.ReasonExpired, "the proposal expired at %d ms, and arbiter time is %d ms",
			expiryMs, m.nowMs)
	}
	return nil
}

// withholdRejection returns an outcome_unknown in place of ruleError while a copy of the command can still take effect.
// Otherwise, and for a command without final rejections, it returns nil.
func (m *Machine) withholdRejection(command *Command, ruleError error) error {
	reason := protocol.GetReason(ruleError)
	if !m.hasVersion5() || !command.HasFinalRejections() ||
		reason == protocol.ReasonEliminated || reason == protocol.ReasonEpochResolved {
		return nil
	}
	if command.Propose != nil {
		if expiryMs, _ := command.Propose.GetExpiryMs(); m.nowMs <= expiryMs {
			return protocol.Errorf(protocol.ReasonOutcomeUnknown,
				"the proposal has no effect now (%v), but a copy can take effect for another %d ms", ruleError,
				expiryMs-m.nowMs)
		}
		return nil
	}
	// Each cause of a withdrawal's rejection passes only with a change of the version.
	signed, current := command.Withdraw.Version, m.getVersion(m.findAccount(command.Sender))
	if signed > current && signed < unreachableVersion {
		return protocol.Errorf(protocol.ReasonOutcomeUnknown,
			"account %s is at version %d, so a copy of this withdrawal can take effect when it reaches version %d",
			command.Sender, current, signed)
	}
	return nil
}
