package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// replaceMember revokes the certificate of a running replica, removes and wipes it, and adds it again as a learner.
func (i *injector) replaceMember() {
	targets, _ := i.splitReplicas(1)
	target := targets[0]
	i.approveReplacement(target)
	i.waitUntil(func(ctx context.Context) error {
		_, err := i.admin.Remove(ctx, target.Name)
		return err
	})
	i.interruptWithPowerLoss(pollInterval)
	i.holdFault()
	i.killReplica(target)
	i.wipeDisk(target)
	i.waitUntil(func(context.Context) error {
		authority, err := pki.LoadAuthority(filepath.Join(i.Directory, "admin", "ca"))
		if err != nil {
			return err
		}
		return discardResult(authority.Renew(target.Directory))
	})
	i.waitUntil(func(ctx context.Context) error {
		_, err := i.admin.Add(ctx, target.GetMember())
		return err
	})
	i.startReplica(target)
	i.interruptWithPowerLoss(400 * time.Millisecond)
	for _, observer := range i.replicas {
		i.waitUntil(func(ctx context.Context) error { return observer.checkVoter(ctx, target.Name) })
	}
	i.waitForRecovery()
}

// approveReplacement has the governors, if there are any yet, approve the signers without the target and with it.
func (i *injector) approveReplacement(target *host) {
	rules := i.getRules()
	certificate, err := pki.LoadCertificate(string(target.GetTLS().Cert))
	if err != nil || len(rules.Parameters.Governors) == 0 {
		i.abortOnError(err)
		return
	}
	signers := i.GetNetwork().Signers
	// No action approves more than two versions. A restored cluster numbers them from the same offset as its events.
	lastVersion := protocol.Uint64(i.firstEventNumber.Load()) + 2*rules.GovernanceCount
	i.submitGovernance(protocol.Governance{
		RevokeCertificates: []protocol.Hash{pki.GetSerial(certificate)},
		SignerSets: []protocol.SignerSet{
			{Version: lastVersion + 1, Signers: governance.Subtract(signers, []protocol.Address{target.Signer})},
			{Version: lastVersion + 2, Signers: signers},
		},
	})
}

func (h *host) checkVoter(ctx context.Context, name string) error {
	status, err := h.client.GetStatus(ctx)
	isVoter := func(member protocol.Member) bool { return member.Name == name && member.Voter }
	if err == nil && !slices.ContainsFunc(status.Members, isVoter) {
		return fmt.Errorf("%s does not list %s as a voter", h.Name, name)
	}
	return err
}

// transferLeadership makes each replica the leader in turn.
func (i *injector) transferLeadership() {
	for _, target := range shuffle(i.random, i.replicas) {
		i.waitUntil(func(ctx context.Context) error {
			return discardResult(i.admin.TransferLeadership(ctx, target.Name))
		})
		i.waitForProgress()
	}
	i.waitForRecovery()
}

// failNonVoter kills, wipes or isolates the non-voting replica, whose clients must get no stale answer.
func (i *injector) failNonVoter() {
	targets := i.hosts[len(i.replicas):]
	switch i.random.IntN(3) {
	case 0:
		i.restartWithChange(targets, (*injector).dropUnsyncedWrites)
	case 1:
		i.restartWithChange(targets, (*injector).wipeDisk)
	default:
		i.isolateReplicas(targets, i.replicas)
	}
}

// addNonVoter makes the last host a member, once the voters are running.
func (c *cluster) addNonVoter(ctx context.Context) error {
	for _, voter := range c.replicas {
		if err := voter.Start(); err != nil {
			return err
		}
	}
	return service.WaitUntil(ctx, retryInterval, func() error { return c.addNonVotingMember(ctx) })
}

func (c *cluster) addNonVotingMember(ctx context.Context) error {
	member := c.hosts[len(c.replicas)].GetMember()
	member.IsNonVoting = true
	return discardResult(c.admin.Add(ctx, member))
}
