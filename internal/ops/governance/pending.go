package governance

import (
	"cmp"
	"slices"

	"arbiter/protocol"
)

// outcome is the state once every pending change has taken effect.
type outcome struct {
	parameters          protocol.Parameters
	requiresEndorsement bool
}

func (o *outcome) setParameters(parameters protocol.Parameters, isWithoutVanguards bool) {
	o.parameters = parameters
	o.requiresEndorsement = len(parameters.Vanguards) > 0 || (o.requiresEndorsement && !isWithoutVanguards)
}

// isCancelledBy reports whether action cancels a pending change. A change lists every parameter, so the revocation of
// almost any key in service cancels it.
func isCancelledBy(change *protocol.GovernanceRecord, action *protocol.Governance) bool {
	if action.Revoke != nil {
		return slices.ContainsFunc(action.Revoke.Keys, change.Change.HasAddress)
	}
	return action.Cancel != 0 && action.Cancel == change.Number
}

// listRemainingChanges returns the pending changes that action does not cancel.
func listRemainingChanges(action *protocol.Governance, rules *protocol.Rules) []protocol.GovernanceRecord {
	return slices.DeleteFunc(slices.Clone(rules.PendingChanges), func(change protocol.GovernanceRecord) bool {
		return isCancelledBy(&change, action)
	})
}

// listRemovedAppointments returns the keys that revocation appoints and that change lacks.
func listRemovedAppointments(change *protocol.GovernanceRecord, revocation *protocol.Revocation) []protocol.Address {
	return slices.Concat(Subtract(revocation.Executors, change.Change.Executors),
		Subtract(revocation.Vanguards, change.Change.Vanguards))
}

// predictOutcome returns the outcome if action is the last one that the cluster accepts.
func predictOutcome(action *protocol.Governance, rules *protocol.Rules) outcome {
	result := outcome{rules.Parameters, rules.RequiresEndorsement()}
	if action.Revoke != nil {
		result.setParameters(action.Revoke.ApplyTo(&rules.Parameters), false)
	}
	for _, change := range listRemainingChanges(action, rules) {
		result.setParameters(*change.Change, change.WithoutVanguards)
	}
	if action.Change != nil {
		result.setParameters(*action.Change, action.WithoutVanguards)
	}
	return result
}

// predictIntendedOutcome returns the outcome if the pending changes and revocation did not undo each other.
func predictIntendedOutcome(revocation *protocol.Revocation, rules *protocol.Rules) outcome {
	result := predictOutcome(&protocol.Governance{}, rules)
	result.setParameters(revocation.ApplyTo(&result.parameters), false)
	return result
}

// KeepPendingChanges completes an action whose revocation would cancel a pending change, or appoint a key that one
// would remove again. If action has a change, it must derive from GetFutureParameters.
//
// A revocation is urgent, so action stays as it is if the cluster would refuse the result, such as a change that
// names a revoked treasury. ListWarnings then names what is lost.
func (c *Cluster) KeepPendingChanges(action *protocol.Governance) {
	if action.Revoke == nil {
		return
	}
	intended := predictIntendedOutcome(action.Revoke, &c.Rules)
	completed := *action
	completed.Change = cmp.Or(action.Change, fillVacantRoles(intended.parameters, &c.Domain.Genesis))
	_, afterFollowUps := planCancellations(action, c.Rules)
	if len(completed.Change.Vanguards) == 0 && !intended.requiresEndorsement &&
		(predictOutcome(&completed, &c.Rules).requiresEndorsement ||
			predictOutcome(&completed, afterFollowUps).requiresEndorsement) {
		completed.WithoutVanguards = true
	}
	actual := predictOutcome(action, &c.Rules)
	isNeeded := completed.WithoutVanguards || clearVacantRoles(*completed.Change).Hash() != actual.parameters.Hash()
	if isNeeded && completed.Validate(&c.Domain.Genesis) == nil {
		*action = completed
	}
}
