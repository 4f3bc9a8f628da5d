package tournament

import (
	"slices"

	"arbiter/protocol"
)

// errAlreadyInEffect makes an internal command a retry. Several replicas may propose the same one.
var errAlreadyInEffect = protocol.Errorf(protocol.ReasonOutOfOrder, "the internal command is already in effect")

func (m *Machine) checkInternal(command *Command) error {
	switch internal := command.Internal; {
	case internal.RuleVersion != 0:
		return m.checkRuleVersion(internal.RuleVersion)
	case !m.hasVersion2():
		return protocol.Errorf(protocol.ReasonRuleVersion,
			"the command requires rule version 2, but version 1 is in force")
	case internal.FirstGovernors != nil:
		return m.checkFirstGovernors(internal.FirstGovernors)
	case internal.VaultDeposit != nil:
		return m.checkVaultDeposit(internal.VaultDeposit)
	case internal.RevokeCertificate == protocol.Hash{}:
		return protocol.Errorf(protocol.ReasonMalformed, "the internal command is empty")
	case slices.Contains(m.rules.RevokedCertificates, internal.RevokeCertificate):
		return errAlreadyInEffect
	}
	return nil
}

func (m *Machine) applyInternal(command *Command, result *protocol.Result) {
	switch internal := command.Internal; {
	case internal.RuleVersion != 0:
		m.raiseRuleVersion(internal.RuleVersion)
		m.saveRules(result.Sequence + 1)
	case internal.FirstGovernors != nil:
		m.appointFirstGovernors(internal.FirstGovernors, result.Sequence)
	case internal.VaultDeposit != nil:
		m.creditDeposit(new(internal.VaultDeposit.ToDeposit()), result)
	default:
		m.rules.RevokedCertificates = append(slices.Clip(m.rules.RevokedCertificates), internal.RevokeCertificate)
		m.saveRules(result.Sequence + 1)
	}
}

// checkRuleVersion rejects a version that this version lacks. A replica must stop before it applies such a command:
// see Command.CheckSupported.
func (m *Machine) checkRuleVersion(version protocol.Uint64) error {
	if version <= m.rules.RuleVersion {
		return errAlreadyInEffect
	}
	return checkVersionSupported(version)
}

func checkVersionSupported(version protocol.Uint64) error {
	if version > protocol.LatestRuleVersion {
		return protocol.Errorf(protocol.ReasonRuleVersion,
			"the cluster uses rule version %d, but this program supports at most version %d; upgrade it",
			version, protocol.LatestRuleVersion)
	}
	return nil
}

// raiseRuleVersion rewrites no record. version must exceed the version in force.
func (m *Machine) raiseRuleVersion(version protocol.Uint64) {
	hadVersion2 := m.hasVersion2()
	m.rules.RuleVersion = version
	m.header.version = version
	if !hadVersion2 {
		m.startHashChains()
	}
}

// startHashChains reads the deposits and payouts of version 1 once.
func (m *Machine) startHashChains() {
	m.flushLists()
	for _, deposit := range depositList.scanItems(m.store, 0) {
		m.extendDepositChain(&deposit.Deposit)
	}
	for _, payout := range payoutList.scanItems(m.store, 0) {
		m.extendPayoutChain(payout)
	}
}

func (m *Machine) checkFirstGovernors(first *protocol.FirstGovernors) error {
	if err := first.Validate(); err != nil {
		return protocol.Errorf(protocol.ReasonMalformed, "first governors: %v", err)
	}
	if len(m.rules.Parameters.Governors) > 0 {
		return errAlreadyInEffect
	}
	return nil
}

func (m *Machine) appointFirstGovernors(first *protocol.FirstGovernors, sequence protocol.Uint64) {
	parameters := m.rules.Parameters
	parameters.Governors = slices.Clone(first.Governors)
	parameters.GovernorThreshold = first.Threshold
	record := protocol.GovernanceRecord{
		Governance: protocol.Governance{Number: 1, Change: &parameters},
		Sequence:   sequence, TimeMs: m.nowMs, EffectiveMs: m.nowMs,
	}
	m.setParameters(&record, parameters, sequence+1)
	m.appendGovernance(&record)
}

func (m *Machine) checkVaultDeposit(deposit *protocol.VaultDeposit) error {
	switch expected := m.deposits.count + 1; {
	case m.domain.Vault == nil:
		return protocol.Errorf(protocol.ReasonUnauthorized, "the deployment has no vault")
	case deposit.Number < expected:
		return errAlreadyInEffect
	case deposit.Number > expected:
		return protocol.Errorf(protocol.ReasonOutOfOrder, "vault deposit has number %d, expected %d",
			deposit.Number, expected)
	}
	return m.checkDepositAmount(deposit.Amount)
}
