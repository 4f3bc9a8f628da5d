package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

// planSignerSets leads to the files' signers. It removes several voters before it adds one only on the operator's word,
// because fewer hosts control that set, and a replica can report the signers of an earlier time.
func (r *Reconciler) planSignerSets(cluster *governance.Cluster) ([]protocol.SignerSet, error) {
	target, retired := listSigners(r.files.Instances), listSigners(r.files.RetiredInstances)
	majority := protocol.Majority(len(target))
	if remaining := r.RemainingSigners; len(remaining) > 0 {
		if len(governance.Subtract(remaining, target)) > 0 ||
			len(target)-len(governance.Subtract(target, remaining)) < majority {
			return nil, errors.New("--signers must list a majority of the deployment's signers, and no other address")
		}
		return cluster.PlanSignerSetsThrough(remaining, target, retired)
	}
	sets, err := cluster.PlanSignerSets(target, retired)
	var names, addresses []string
	for _, instance := range r.files.GetInstances(deployment.Node) {
		if slices.Contains(cluster.ListSigners(), instance.Signer) {
			names = append(names, instance.Name)
			addresses = append(addresses, instance.Signer.Hex())
		}
	}
	if errors.Is(err, governance.ErrMinorityControl) && len(names) >= majority {
		return nil, fmt.Errorf("several voters leave, so %s alone sign until the new ones vote: if exactly those "+
			"of today's voters remain, add --signers %s", strings.Join(names, ", "), strings.Join(addresses, ","))
	}
	return sets, err
}
