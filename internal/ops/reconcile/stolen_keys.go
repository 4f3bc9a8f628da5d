package reconcile

import (
	"fmt"
	"slices"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

// hasStolenKeys reports whether init has retired an instance as compromised whose keys are not all revoked.
func (r *Reconciler) hasStolenKeys(cluster *governance.Cluster) bool {
	return slices.ContainsFunc(r.files.RetiredInstances, func(instance *deployment.Instance) bool {
		return instance.HasStolenRole() && r.hasUnrevokedKey(instance, cluster)
	})
}

func (r *Reconciler) hasUnrevokedKey(instance *deployment.Instance, cluster *governance.Cluster) bool {
	return len(governance.Subtract(r.files.Keys[instance], cluster.Rules.RevokedKeys)) > 0
}

// checkKeysAreKnown returns an error if a role of an instance that is being revoked has a key that no local file holds,
// because that key may have been created on the stolen host. The operator decides: a revocation is permanent, and both
// an outsider's key and the report of a faulty replica look the same.
func (r *Reconciler) checkKeysAreKnown(cluster *governance.Cluster) error {
	var unknown []protocol.Address
	for _, instance := range r.files.RetiredInstances {
		for _, parameters := range []protocol.Parameters{cluster.Rules.Parameters, cluster.GetFutureParameters()} {
			switch role := instance.FindRole(&parameters); {
			case !r.hasUnrevokedKey(instance, cluster):
			case role != nil:
				unknown = protocol.AppendMissing(unknown, *role...)
			case instance.Service == deployment.Rollup || instance.Service == deployment.Sealer:
				unknown = protocol.AppendMissing(unknown, parameters.Sequencer)
			}
		}
	}
	known := slices.Concat(cluster.Rules.RevokedKeys, r.KeysToRevoke, r.KeysToKeep, []protocol.Address{{}})
	for instance, keys := range r.files.Keys {
		known = slices.Concat(known, keys, instance.FormerSigners)
	}
	// The manifest has the first key of each agent, so any other vanguard of the genesis is an outsider.
	if unknown = governance.Subtract(unknown, slices.Concat(known, cluster.Domain.Vanguards)); len(unknown) > 0 {
		return fmt.Errorf("no local file holds the keys %v, which have a role of the stolen instances: repeat this "+
			"command with --revoke for those that their host may have had, and with --keep for the others", unknown)
	}
	return nil
}
