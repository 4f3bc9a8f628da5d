package governance

import (
	"fmt"
	"slices"

	"arbiter/protocol"
)

// ListWarnings returns those of the function ListWarnings, and each use of a revoked key that the action does not end.
func (c *Cluster) ListWarnings(action *protocol.Governance) []string {
	warnings := ListWarnings(action, &c.Rules)
	if action.Revoke == nil {
		return warnings
	}
	signers := c.ListSigners()
	if count := len(action.SignerSets); count > 0 {
		signers = action.SignerSets[count-1].Signers
	}
	for _, key := range action.Revoke.Keys {
		if slices.Contains(signers, key) {
			warnings = append(warnings, fmt.Sprintf("%s keeps signing certificates until its voter is replaced", key))
		}
		if c.Domain.Vault != nil && slices.Contains(c.ListPausers(), key) {
			warnings = append(warnings, fmt.Sprintf("%s can pause the portal until arbiter apply has run", key))
		}
	}
	return warnings
}

// ListWarnings returns the consequences of an action that its author may not expect.
func ListWarnings(action *protocol.Governance, rules *protocol.Rules) (warnings []string) {
	current := &rules.Parameters
	if action.Cancel != 0 {
		warnings = listCancellationWarnings(action.Cancel, rules.PendingChanges)
	}
	if action.Revoke != nil {
		warnings = append(listRevocationWarnings(action.Revoke, current), listPendingChangeWarnings(action, rules)...)
	}
	predicted := predictOutcome(action, rules)
	result := clearVacantRoles(predicted.parameters)
	switch {
	case len(result.Vanguards) > 0 || !rules.RequiresEndorsement():
	case !predicted.requiresEndorsement:
		warnings = append(warnings, "no vanguard remains, so a lone wrong claim will resolve after one window")
	default:
		warnings = append(warnings, "no vanguard remains, so each epoch needs a validity proof or the fallback window")
	}
	if len(result.Executors) == 0 {
		warnings = append(warnings, "no executor remains, so no dispute can end until a change appoints one")
	}
	if result.Sequencer == (protocol.Address{}) {
		warnings = append(warnings, "no sequencer remains, so no epoch can be sealed until a change appoints one")
	}
	if action.Change != nil && result.Bond.Cmp(current.Bond) > 0 {
		warnings = append(warnings, fmt.Sprintf("every proposer and prover needs a balance of %s by then", result.Bond))
	}
	return warnings
}

// listPendingChangeWarnings returns how the revocation in action and the pending changes affect each other.
func listPendingChangeWarnings(action *protocol.Governance, rules *protocol.Rules) (warnings []string) {
	for _, change := range rules.PendingChanges {
		removed := listRemovedAppointments(&change, action.Revoke)
		switch isCancelled := isCancelledBy(&change, action); {
		case isCancelled && action.Change != nil:
			warnings = append(warnings, fmt.Sprintf("the revocation cancels the pending change %d, and this action "+
				"repeats its settings after a new notice period", change.Number))
		case isCancelled:
			warnings = append(warnings, fmt.Sprintf("the revocation cancels the pending change %d", change.Number))
		case len(removed) > 0:
			warnings = append(warnings, fmt.Sprintf("the pending change %d removes the appointed %s until a later "+
				"change takes effect; to prevent that, cancel it", change.Number, formatAddresses(removed)))
		}
	}
	if action.Change != nil {
		return warnings
	}
	actual, intended := predictOutcome(action, rules), predictIntendedOutcome(action.Revoke, rules)
	lost := describeChange(&intended.parameters, &actual.parameters, nil)
	if actual.requiresEndorsement && !intended.requiresEndorsement {
		lost = append(lost, Row{"without_vanguards", "true"})
	}
	for _, row := range lost {
		warnings = append(warnings, fmt.Sprintf("a further change must set %s again: %s", row.Key, row.Value))
	}
	return warnings
}

func listRevocationWarnings(revocation *protocol.Revocation, current *protocol.Parameters) (warnings []string) {
	for _, key := range revocation.Keys {
		switch {
		case !current.HasAddress(key):
			warnings = append(warnings, fmt.Sprintf("%s has no role now", key))
		case key == current.Treasury:
			warnings = append(warnings, fmt.Sprintf("%s stays the treasury until a change replaces it", key))
		case key == current.Sequencer && !revocation.Compromised:
			warnings = append(warnings, fmt.Sprintf("seals by %s stand; if it was stolen, add --compromised", key))
		case slices.Contains(current.Executors, key) && !revocation.Compromised:
			warnings = append(warnings, fmt.Sprintf("proofs by %s stand; if it was stolen, add --compromised", key))
		}
	}
	return warnings
}

func listCancellationWarnings(number protocol.Uint64, pending []protocol.GovernanceRecord) (warnings []string) {
	for _, change := range pending {
		if change.Number == number && len(change.SignerSets) > 0 {
			warnings = append(warnings,
				"this also withdraws the action's approval of signers, but not a set that the voters have signed")
		}
		if change.Number > number {
			warnings = append(warnings,
				fmt.Sprintf("the later change %d stays pending, and may repeat this one", change.Number))
		}
	}
	return warnings
}
