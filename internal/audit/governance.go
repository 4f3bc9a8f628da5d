package audit

import (
	"context"
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// checkGovernance reads the history of the parameters, and checks that the governors of its time signed each action.
func (a *auditor) checkGovernance(ctx context.Context) (err error) {
	if a.Summary.GovernanceCount == 0 {
		return nil
	}
	a.history, err = client.CollectItems(ctx, a.source.GetGovernance, 1)
	if err != nil {
		return err
	}
	checkNumbering(a, SubjectGovernance, a.history, a.Summary.GovernanceCount,
		func(record protocol.GovernanceRecord) protocol.Uint64 { return record.Number })
	for index, record := range a.history {
		parameters := a.domain.FindParametersAt(a.history[:index], record.Sequence)
		signers, err := a.domain.RecoverGovernanceSigners(&record.Governance)
		signers = slices.DeleteFunc(signers, func(signer protocol.Address) bool {
			return !slices.Contains(parameters.Governors, signer)
		})
		if err != nil || protocol.Uint64(len(signers)) < parameters.GovernorThreshold {
			a.addViolationf(SubjectGovernance, record.Number, "%d governors signed the action, expected %d",
				len(signers), parameters.GovernorThreshold)
		}
	}
	return nil
}

// getParameters returns the parameters under which the submission with a sequence was accepted.
func (a *auditor) getParameters(sequence protocol.Uint64) protocol.Parameters {
	return a.domain.FindParametersAt(a.history, sequence)
}

// findLowestBond returns the lowest bond up to a sequence. A proposal stays valid when the bond rises.
func (a *auditor) findLowestBond(sequence protocol.Uint64) protocol.Amount {
	bond := a.domain.Bond
	for _, record := range a.history {
		effect := record.Effect
		if effect != nil && effect.FromSequence <= sequence && effect.Parameters.Bond.Cmp(bond) < 0 {
			bond = effect.Parameters.Bond
		}
	}
	return bond
}

// findRequiredBond returns the least that an eliminated account must have held. A restore infers an elimination without
// a claim from its payouts, and doesn't know which changes preceded it.
func (a *auditor) findRequiredBond(elimination protocol.Elimination) protocol.Amount {
	bond := a.findLowestBond(elimination.Sequence)
	if elimination.ClaimID != (protocol.Hash{}) {
		return bond
	}
	for _, record := range a.history {
		if record.Change != nil && record.Change.Bond.Cmp(bond) < 0 {
			bond = record.Change.Bond
		}
	}
	return bond
}

func (a *auditor) isCompromised(key protocol.Address) bool {
	return slices.ContainsFunc(a.history, func(record protocol.GovernanceRecord) bool {
		return record.Revoke != nil && record.Revoke.Compromised && slices.Contains(record.Revoke.Keys, key)
	})
}

// hasVoidedSealsAfter reports whether an action after sequence revoked a present or former sequencer as compromised.
func (a *auditor) hasVoidedSealsAfter(sequence protocol.Uint64) bool {
	wasSequencer := map[protocol.Address]bool{a.domain.Sequencer: true}
	for _, record := range a.history {
		if record.Effect != nil {
			wasSequencer[record.Effect.Parameters.Sequencer] = true
		}
	}
	return slices.ContainsFunc(a.history, func(record protocol.GovernanceRecord) bool {
		isLaterCompromise := record.Sequence > sequence && record.Revoke != nil && record.Revoke.Compromised
		return isLaterCompromise &&
			slices.ContainsFunc(record.Revoke.Keys, func(key protocol.Address) bool { return wasSequencer[key] })
	})
}
