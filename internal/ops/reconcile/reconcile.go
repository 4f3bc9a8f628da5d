// Package reconcile compares the workstation's files with the running cluster and with L1, and removes the differences.
// Draft returns those that need the governors as one action, Apply removes the others, and ListDifferences reports all.
// Each derives its work from the present state, so any of them can be interrupted and repeated.
package reconcile

import (
	"context"
	"slices"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

// Reconciler is immutable once its fields are set, and safe for concurrent use.
type Reconciler struct {
	// Contracts is nil for a deployment without an L1. Draft does not use it, and Apply finds its own.
	Contracts *l1.Contracts
	// KeysToRevoke and KeysToKeep are the operator's decisions for Draft about keys that no local file holds.
	KeysToRevoke, KeysToKeep []protocol.Address
	// RemainingSigners is optional. Draft then removes every other voter before it adds one.
	RemainingSigners []protocol.Address

	files   *deployment.Inventory
	arbiter *client.Client
}

// New reads the deployment in directory. The error wraps deployment.ErrNotFound if there is none.
func New(directory string, arbiter *client.Client) (*Reconciler, error) {
	files, err := deployment.LoadInventory(directory)
	return &Reconciler{files: files, arbiter: arbiter}, err
}

// GetDirectory returns the deployment's directory.
func (r *Reconciler) GetDirectory() string { return r.files.Directory }

// Subject is what a Difference concerns.
type Subject string

// The subjects.
const (
	SubjectSigners      Subject = "signers"
	SubjectLayout       Subject = "layout"
	SubjectRoles        Subject = "roles"
	SubjectCertificates Subject = "certificates"
	SubjectPausers      Subject = "pausers"
	SubjectGas          Subject = "gas"
)

// ListDifferences changes nothing. A pending change counts as done.
func (r *Reconciler) ListDifferences(ctx context.Context) (Differences, error) {
	cluster, err := governance.FetchCluster(ctx, r.arbiter)
	if err != nil {
		return nil, err
	}
	found := Differences{}
	if err := r.files.CheckLayout(); err != nil {
		found.addf(SubjectLayout, "%v", err)
	}
	for _, problem := range r.files.ListL1Problems() {
		found.addf(SubjectLayout, "%s", problem)
	}
	r.compareSigners(cluster, &found)
	r.compareRoles(cluster, &found)
	r.compareCertificates(cluster, &found)
	if r.Contracts != nil {
		err = r.compareL1(ctx, cluster, &found)
	}
	return found, err
}

// listSigners returns the signers of the voting replicas among instances.
func listSigners(instances []*deployment.Instance) (signers []protocol.Address) {
	for _, instance := range instances {
		if instance.Service == deployment.Node && !instance.IsNonVoting {
			signers = append(signers, instance.Signer)
		}
	}
	return signers
}

func hasName(instances []*deployment.Instance, name string) bool {
	return slices.ContainsFunc(instances, func(instance *deployment.Instance) bool { return instance.Name == name })
}

func haveCommonAddress(first, second []protocol.Address) bool {
	return len(governance.Subtract(first, second)) < len(first)
}

func selectLarger(amounts ...protocol.Amount) protocol.Amount {
	return slices.MaxFunc(amounts, protocol.Amount.Cmp)
}
