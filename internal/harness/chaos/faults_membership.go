package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/protocol"
)

// replaceMember removes a running replica, wipes it, and adds it again as a learner.
func (i *injector) replaceMember() {
	targets, _ := i.splitReplicas(1)
	target := targets[0]
	i.waitUntil(func(ctx context.Context) error {
		_, err := i.admin.Remove(ctx, target.Name)
		return err
	})
	i.interruptWithPowerLoss(pollInterval)
	i.holdFault()
	i.killReplica(target)
	i.wipeDisk(target)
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

func (h *host) checkVoter(ctx context.Context, name string) error {
	status, err := h.client.GetStatus(ctx)
	if err == nil && !slices.ContainsFunc(status.Members, func(member protocol.Member) bool { return member.Name == name && member.Voter }) {
		return fmt.Errorf("%s does not list %s as a voter", h.Name, name)
	}
	return err
}

// transferLeadership makes each replica the leader in turn.
func (i *injector) transferLeadership() {
	for _, target := range shuffle(i.random, i.replicas) {
		i.waitUntil(func(ctx context.Context) error {
			_, err := i.admin.TransferLeadership(ctx, target.Name)
			return err
		})
		i.waitForProgress()
	}
	i.waitForRecovery()
}
