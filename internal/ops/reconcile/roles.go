package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

// listSigningKeys returns the keys with which an instance can sign. Only a service with a key ring reads the keystores
// beside its configured one.
func (r *Reconciler) listSigningKeys(instance *deployment.Instance) []protocol.Address {
	switch instance.Service {
	case deployment.Executor, deployment.Rollup, deployment.Sealer:
		return r.files.Keys[instance]
	default:
		return []protocol.Address{instance.Signer}
	}
}

// isExcludedFromVanguards reports whether an agent needs no role, because the genesis names outside vanguards instead
// of the deployment's agents, and the governors have appointed neither this agent nor the one that it replaces.
func (r *Reconciler) isExcludedFromVanguards(agent *deployment.Instance, cluster *governance.Cluster) bool {
	vanguards := cluster.GetFutureParameters().Vanguards
	instances := slices.Concat(r.files.Instances, r.files.RetiredInstances)
	isOutsider := func(key protocol.Address) bool { return r.files.FindHolder(instances, key) == nil }
	if !r.files.HasOutsideVanguards() || (len(vanguards) > 0 && !slices.ContainsFunc(vanguards, isOutsider)) {
		return false
	}
	appointsAgent := func(record protocol.GovernanceRecord) bool {
		return (record.Change != nil && haveCommonAddress(record.Change.Vanguards, r.files.Keys[agent])) ||
			(record.Revoke != nil && haveCommonAddress(record.Revoke.Vanguards, r.files.Keys[agent]))
	}
	// The newest agents of a service succeed its retired vanguards.
	excluded := r.files.GetInstances(agent.Service)
	for _, retired := range r.files.RetiredInstances {
		if retired.Service == agent.Service && haveCommonAddress(vanguards, r.files.Keys[retired]) {
			excluded = excluded[:max(len(excluded)-1, 0)]
		}
	}
	return slices.Contains(excluded, agent) && !slices.ContainsFunc(cluster.History, appointsAgent)
}

// compareInstanceKeys reports each current instance that can't act with its keys.
func (r *Reconciler) compareInstanceKeys(cluster *governance.Cluster, found *Differences) {
	withoutRole := r.listWithoutRole(new(cluster.GetFutureParameters()), cluster)
	for _, instance := range r.files.Instances {
		keys := r.listSigningKeys(instance)
		if len(keys) > 0 && len(governance.Subtract(keys, cluster.Rules.RevokedKeys)) == 0 {
			found.addf(SubjectRoles, "%s uses the revoked key %s, and needs a new one", instance.Name, keys[0])
		} else if slices.Contains(withoutRole, instance) {
			found.addf(SubjectRoles, "no key of %s has its role", instance.Name)
		}
	}
}

// checkRoles returns an error unless each instance has its role and no retired one does, once the pending changes have
// taken effect.
func (r *Reconciler) checkRoles(cluster *governance.Cluster) (failure error) {
	future := cluster.GetFutureParameters()
	if len(future.Governors) == 0 {
		return nil // Nobody can change a role.
	}
	var found Differences
	r.compareInstanceKeys(cluster, &found)
	for _, retired := range r.files.RetiredInstances {
		if index := slices.IndexFunc(r.files.Keys[retired], future.HasAddress); index >= 0 {
			found.addf(SubjectRoles, "the key %s of the retired %s has a role",
				r.files.Keys[retired][index], retired.Name)
		}
	}
	for _, difference := range found {
		failure = errors.Join(failure, errors.New(difference.Detail))
	}
	if failure != nil {
		return fmt.Errorf("%w\nto change roles, pass the signed file from governance draft --deployment", failure)
	}
	return nil
}
