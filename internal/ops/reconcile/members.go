package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// rollupCommandTimeout bounds one command to a rollup node, which may be paused.
const rollupCommandTimeout = 30 * time.Second

// changeMembers removes only what the files list as retired, never a member that they do not know.
func (a *application) changeMembers(ctx context.Context) error {
	changeGroups := func(ctx context.Context) error {
		replicaError := a.changeReplicas(ctx)
		// A rollup node that hangs must not delay the other holders' revocations. The second call repeats a failure.
		_ = a.revokeCertificates(ctx)
		rollupError := a.changeRollupNodes(ctx)
		return errors.Join(replicaError, rollupError, a.revokeCertificates(ctx))
	}
	a.mayBeMember = map[string]bool{}
	for _, instance := range a.files.RetiredInstances {
		a.mayBeMember[instance.Name] = instance.Service == deployment.Node || instance.Service == deployment.Rollup
	}
	return a.repeatUntilDone(ctx, changeGroups)
}

// newAdmin addresses the voters that the run leaves alone.
func (a *application) newAdmin() replica.Admin {
	admin := replica.Admin{TLS: a.operator.NewClientConfig(pki.RoleReplica, "")}
	for _, instance := range a.files.GetInstances(deployment.Node) {
		if slices.Contains(a.cluster.ListSigners(), instance.Signer) {
			admin.Addresses = append(admin.Addresses, instance.PeerAddress)
		}
	}
	return admin
}

// changeReplicas requests every outstanding change. The voters accept those that are next in the approved order.
func (a *application) changeReplicas(ctx context.Context) error {
	admin := a.newAdmin()
	current, err := admin.List(ctx)
	if err != nil {
		return err
	}
	var failures []error
	a.markRetiredAsRemoved(deployment.Node)
	for _, member := range current.Members {
		if hasName(a.files.RetiredInstances, member.Name) {
			_, err := admin.Remove(ctx, member.Name)
			a.mayBeMember[member.Name] = err != nil
			failures = append(failures, a.reportSuccess(err, "removed "+member.Name))
		}
	}
	for _, instance := range a.files.GetInstances(deployment.Node) {
		index := slices.IndexFunc(current.Members, func(m protocol.Member) bool { return m.Name == instance.Name })
		if index < 0 {
			member := instance.GetMember()
			member.IsNonVoting = instance.IsNonVoting
			_, err := admin.Add(ctx, member)
			failures = append(failures, a.reportSuccess(err, "added "+instance.Name))
		}
		if !instance.IsNonVoting && (index < 0 || !current.Members[index].Voter) {
			failures = append(failures, fmt.Errorf(
				"%s must run and catch up before it votes, also in its root check: see arbiter status", instance.Name))
		}
	}
	return errors.Join(failures...)
}

func (a *application) changeRollupNodes(ctx context.Context) (failures error) {
	for _, instance := range a.files.GetInstances(deployment.Rollup) {
		if instance.PeerAddress == "" {
			continue
		}
		err := a.changeRollupNodesThrough(ctx, instance.PeerAddress, rollupCommandTimeout)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// changeRollupNodesThrough applies timeout to each command separately. A node retries a refused removal for all of it,
// and that removal may need the vote of a successor that a later command adds.
func (a *application) changeRollupNodesThrough(ctx context.Context, address string, timeout time.Duration) error {
	sendCommand := func(command group.Command) ([]group.NodeInfo, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return group.RunCommand(ctx, address, a.operator, command)
	}
	nodes, err := sendCommand(group.Command{})
	if err != nil {
		return err
	}
	var failures []error
	runCommand := func(command group.Command, report string) (hasSucceeded bool) {
		_, err := sendCommand(command)
		failures = append(failures, a.reportSuccess(err, report))
		return err == nil
	}
	a.markRetiredAsRemoved(deployment.Rollup)
	byName := map[string]group.NodeInfo{}
	for _, node := range nodes {
		byName[node.Name] = node
		if !node.IsMember || !hasName(a.files.RetiredInstances, node.Name) {
			continue
		}
		if node.IsSequencer {
			runCommand(group.Command{Promotion: &group.Promotion{}}, "moved the sequencer off "+node.Name)
		}
		removal := group.Command{MemberChange: &group.MemberChange{Name: node.Name}}
		a.mayBeMember[node.Name] = !runCommand(removal, "removed "+node.Name)
	}
	for _, instance := range a.files.GetInstances(deployment.Rollup) {
		if !byName[instance.Name].IsMember {
			addition := &group.MemberChange{Name: instance.Name, Address: instance.PeerAddress}
			runCommand(group.Command{MemberChange: addition}, "added "+instance.Name)
		}
		// A voter that is down has joined already, so no change waits for it.
		if node := byName[instance.Name]; !node.IsVoting && (node.IsReachable || !node.IsListedVoter) {
			failures = append(failures, fmt.Errorf("%s must run and catch up before it votes", instance.Name))
		}
	}
	return errors.Join(failures...)
}

// markRetiredAsRemoved precedes the pass over a group's members, which marks those that remain.
func (a *application) markRetiredAsRemoved(service deployment.Service) {
	for _, instance := range a.files.RetiredInstances {
		if instance.Service == service {
			a.mayBeMember[instance.Name] = false
		}
	}
}

// revokeCertificates omits those of members, because a group of two needs a member's vote in order to remove it.
func (a *application) revokeCertificates(ctx context.Context) error {
	due := governance.Subtract(a.listCertificatesToRevoke(a.cluster), a.revokedSerials)
	for _, certificate := range a.files.Certificates {
		serial := pki.GetSerial(certificate)
		if !slices.Contains(due, serial) || a.mayBeMember[pki.GetName(certificate)] {
			continue
		}
		err := a.newAdmin().RevokeCertificate(ctx, serial)
		if err := a.reportSuccess(err, "revoked certificate "+serial.Hex()); err != nil {
			return err
		}
		a.revokedSerials = append(a.revokedSerials, serial)
	}
	return nil
}
