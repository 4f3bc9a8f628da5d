package tournament

import (
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// GetRules returns the replicated configuration. The caller may retain it but not modify it.
func (m *Machine) GetRules() protocol.Rules { return m.rules }

func (m *Machine) hasVersion2() bool { return m.rules.RuleVersion >= protocol.RuleVersion2 }

func (m *Machine) hasVersion3() bool { return m.rules.RuleVersion >= protocol.RuleVersion3 }

func (m *Machine) hasVersion4() bool { return m.rules.RuleVersion >= protocol.RuleVersion4 }

func (m *Machine) hasVersion5() bool { return m.rules.RuleVersion >= protocol.RuleVersion5 }

func visitRules(r *protocol.Rules, c *codec.Codec) {
	visitNumbers(c, &r.RuleVersion, &r.ConfigVersion, &r.GovernanceCount)
	r.Parameters.VisitFields(c)
	codec.Length(c, &r.PendingChanges, numberSize)
	for index := range r.PendingChanges {
		visitGovernance(&r.PendingChanges[index], c)
	}
	codec.Length(c, &r.RevokedKeys, addressSize)
	for index := range r.RevokedKeys {
		visitBytes(c, r.RevokedKeys[index][:])
	}
	visitHashes(c, &r.RevokedCertificates)
	if r.RuleVersion >= protocol.RuleVersion3 {
		c.Bool(&r.AwaitsVanguards)
	}
}

// saveRules must follow each change to m.rules.
func (m *Machine) saveRules(fromSequence protocol.Uint64) {
	m.rules.ConfigVersion++
	writeRecord(m, tableRules.makeKey(), visitRules, &m.rules)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventConfigChanged, ConfigVersion: m.rules.ConfigVersion, RuleVersion: m.rules.RuleVersion,
		FromSequence: fromSequence,
	})
}

// checkAuthorization checks the command's kind, sender and cosigners against the rules in force.
func (m *Machine) checkAuthorization(command *Command, kind protocol.Kind) error {
	if required := kind.GetRuleVersion(); required > m.rules.RuleVersion {
		return protocol.Errorf(protocol.ReasonRuleVersion, "%s requires rule version %d, but version %d is in force",
			kind, required, m.rules.RuleVersion)
	}
	if err := m.rules.Parameters.CheckSender(command.Submission); err != nil {
		return err
	}
	cosigners, err := m.getCosigners(command)
	if err != nil {
		return err
	}
	if command.Governance != nil {
		return m.rules.Parameters.CheckGovernors(cosigners)
	}
	for _, signer := range cosigners {
		if !slices.Contains(m.rules.Parameters.Executors, signer) {
			return protocol.Errorf(protocol.ReasonInvalidReceipt, "a receipt's signer %s is not an executor", signer)
		}
	}
	return nil
}

func (m *Machine) getCosigners(command *Command) ([]protocol.Address, error) {
	if len(command.Cosigners) > 0 {
		return command.Cosigners, nil
	}
	return m.domain.RecoverCosigners(command.Submission)
}
