package reconcile

import (
	"context"
	"errors"
	"slices"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// RemoveLostVoters removes those of Cluster.ListLostVoters, and returns once the rule version admits action.
func (r *Reconciler) RemoveLostVoters(ctx context.Context, action *protocol.Governance, options ApplyOptions) error {
	if summary, err := r.arbiter.GetSummary(ctx); err != nil || summary.RuleVersion != protocol.RuleVersion2 {
		return err
	}
	cluster, err := governance.FetchCluster(ctx, r.arbiter)
	if err != nil || len(cluster.ListLostVoters(action)) == 0 {
		return err
	}
	a := &application{Reconciler: r, ApplyOptions: options, cluster: cluster}
	if a.operator, err = r.files.GetOperatorTLS().Load(pki.RoleOperator); err != nil {
		return err
	}
	a.operator.RevokedSerials = cluster.Rules.RevokedCertificates
	return a.repeatUntilDone(ctx, func(ctx context.Context) error {
		current, err := governance.FetchCluster(ctx, r.arbiter)
		if err != nil || current.Rules.RuleVersion > protocol.RuleVersion2 {
			return err
		}
		failures := errors.New("the rule version rises once every remaining replica is upgraded and reachable")
		for _, name := range current.ListLostVoters(action) {
			_, err := a.newAdmin().RemoveWithApproval(ctx, name, action)
			failures = errors.Join(failures, a.reportSuccess(err, "removed "+name))
		}
		// A member without a vote holds the version back too, and its removal needs no approval.
		for _, member := range current.Members {
			hasName := func(instance *deployment.Instance) bool { return instance.Name == member.Name }
			if !member.Voter && slices.ContainsFunc(r.files.RetiredInstances, hasName) {
				_, err := a.newAdmin().Remove(ctx, member.Name)
				failures = errors.Join(failures, a.reportSuccess(err, "removed "+member.Name))
			}
		}
		return failures
	})
}
