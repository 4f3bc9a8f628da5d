package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// ErrNothingToApprove means that the governors have already approved everything in the files.
var ErrNothingToApprove = errors.New("the cluster already has the deployment's signers and roles")

// Draft returns the unnumbered action that approves the files' signers, revokes the retired instances' keys, and gives
// the other instances their roles. isCompromised means that someone else may have the retired instances' files.
func (r *Reconciler) Draft(cluster *governance.Cluster, isCompromised bool) (*protocol.Governance, error) {
	sets, err := r.planSignerSets(cluster)
	if err != nil {
		return nil, err
	}
	isCompromised = isCompromised || r.hasStolenKeys(cluster)
	if isCompromised {
		if err := r.checkKeysAreKnown(cluster); err != nil {
			return nil, err
		}
	}
	action := &protocol.Governance{SignerSets: sets}
	future := cluster.GetFutureParameters()
	revocation := &protocol.Revocation{Keys: r.listKeysToRevoke(cluster, isCompromised), Compromised: isCompromised}
	changed := revocation.ApplyTo(&future)
	if err := r.assignRoles(&changed, cluster); err != nil {
		return nil, err
	}
	if isCompromised {
		// Apply revokes a certificate only after the removal of its member, which an attacker could obstruct.
		action.RevokeCertificates = r.listCertificatesToRevoke(cluster)
	}
	if len(revocation.Keys) > 0 {
		action.Revoke = revocation
	}
	if len(revocation.Keys) > 0 && isCompromised {
		revocation.Executors = governance.Subtract(changed.Executors, future.Executors)
		revocation.Vanguards = governance.Subtract(changed.Vanguards, future.Vanguards)
	}
	if revoked := revocation.ApplyTo(&future); changed.Hash() != revoked.Hash() {
		action.Change = &changed
	}
	cluster.KeepPendingChanges(action)
	if action.Change == nil && action.Revoke == nil && !action.IsCombined() {
		return nil, ErrNothingToApprove
	}
	return action, nil
}

// listKeysToRevoke spares the sequencer's key of a host that is merely lost. Other hosts have the same key, and keep
// sealing with it until its successor takes effect.
func (r *Reconciler) listKeysToRevoke(cluster *governance.Cluster, isCompromised bool) (keys []protocol.Address) {
	for _, instance := range r.files.RetiredInstances {
		if isCompromised || instance.FindRole(new(protocol.Parameters)) != nil {
			keys = protocol.AppendMissing(keys, r.files.Keys[instance]...)
		}
	}
	return governance.Subtract(protocol.AppendMissing(keys, r.KeysToRevoke...), cluster.Rules.RevokedKeys)
}

func (r *Reconciler) listCertificatesToRevoke(cluster *governance.Cluster) (serials []protocol.Hash) {
	for _, certificate := range r.files.Certificates {
		if hasName(r.files.RetiredInstances, pki.GetName(certificate)) {
			serials = append(serials, pki.GetSerial(certificate))
		}
	}
	return governance.Subtract(serials, cluster.Rules.RevokedCertificates)
}

// assignRoles adds a key of each instance that lacks its role, and replaces a sequencer whose key is retired.
func (r *Reconciler) assignRoles(parameters *protocol.Parameters, cluster *governance.Cluster) error {
	revokedKeys := cluster.Rules.RevokedKeys
	for _, instance := range r.listWithoutRole(parameters, cluster) {
		// An instance whose keys are all revoked must not delay an urgent action. ListDifferences reports it.
		if usable := governance.Subtract(r.listSigningKeys(instance), revokedKeys); len(usable) > 0 {
			role := instance.FindRole(parameters)
			*role = append(*role, usable[0])
		}
	}
	isUsable := func(key protocol.Address) bool {
		isRetired := r.files.FindHolder(r.files.RetiredInstances, key) != nil
		return key != protocol.Address{} && !isRetired && !slices.Contains(revokedKeys, key)
	}
	if !isUsable(parameters.Sequencer) {
		parameters.Sequencer = r.files.Sequencer
	}
	if !isUsable(parameters.Sequencer) {
		return fmt.Errorf("the sequencer needs a new key, but %s is absent, revoked or held by a retired instance",
			r.files.GetAdminKey(deployment.SequencerKey).Keystore)
	}
	return nil
}

// listWithoutRole returns the instances none of whose keys has the role that their service needs.
func (r *Reconciler) listWithoutRole(
	parameters *protocol.Parameters, cluster *governance.Cluster,
) (instances []*deployment.Instance) {
	for _, instance := range r.files.Instances {
		role := instance.FindRole(parameters)
		isAgent := role == &parameters.Vanguards
		if role == nil || (isAgent && (!expectsVanguards(cluster) || r.isExcludedFromVanguards(instance, cluster))) {
			continue
		}
		if !haveCommonAddress(*role, r.listSigningKeys(instance)) {
			instances = append(instances, instance)
		}
	}
	return instances
}

// expectsVanguards is false if the genesis or the governors chose to have none. A genesis of version 1 had no choice.
func expectsVanguards(cluster *governance.Cluster) bool {
	givesUpVanguards := func(record protocol.GovernanceRecord) bool {
		return record.WithoutVanguards && record.Status != protocol.GovernanceCancelled
	}
	if len(cluster.GetFutureParameters().Vanguards) > 0 {
		return true
	}
	if cluster.Rules.RequiresEndorsement() {
		return !slices.ContainsFunc(cluster.Rules.PendingChanges, givesUpVanguards)
	}
	return cluster.Domain.RuleVersion < protocol.RuleVersion2 && !slices.ContainsFunc(cluster.History, givesUpVanguards)
}
