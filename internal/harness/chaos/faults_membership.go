package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/platform/service"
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
			_, err := i.admin.TransferLeadership(ctx, target.Name)
			return err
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
	member := c.hosts[len(c.replicas)].GetMember()
	member.IsNonVoting = true
	return service.WaitUntil(ctx, retryInterval, func() error {
		return discardResult(c.admin.Add(ctx, member))
	})
}
