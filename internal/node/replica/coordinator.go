package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/replica/peerapi"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const coordinationInterval = 100 * time.Millisecond

// coordinator is the goroutine with which a leader acts on what its peers report: it promotes learners, raises the
// rule version and appoints the first governors.
type coordinator struct {
	resources  *resources
	supervisor *supervisor
	replica    *Replica
}

func (c *coordinator) run(ctx context.Context) {
	var logged string
	for service.Sleep(ctx, coordinationInterval) {
		current, err := c.supervisor.getReadyIncarnation()
		if err != nil || !current.isLeader() {
			continue
		}
		err = errors.Join(c.raiseRuleVersion(current), c.appointGovernors(current), c.promoteLearners(current))
		if err != nil && err.Error() != logged {
			logged = err.Error()
			c.resources.options.Logger.Warn("cannot change the cluster yet", "cause", err)
		}
	}
}

// raiseRuleVersion commits the highest version that every member supports. An unreachable member supports none.
func (c *coordinator) raiseRuleVersion(current *incarnation) error {
	applied := current.applier.getState()
	version := c.resources.options.MaxRuleVersion.Get()
	for _, id := range applied.members.IDs {
		if status := c.resources.peers.GetStatus(id); status != nil {
			version = min(version, status.MaxRuleVersion.Get())
		} else if id != c.resources.id {
			return nil
		}
	}
	if version <= applied.rules.RuleVersion {
		return nil
	}
	if err := current.submitInternal(current.ctx, protocol.Internal{RuleVersion: version}); err != nil {
		return fmt.Errorf("raise the rule version: %w", err)
	}
	c.resources.options.Logger.Info("rule version raised", "rule_version", uint64(version))
	return nil
}

// appointGovernors commits the governors that every member's configuration names, if the deployment has none.
func (c *coordinator) appointGovernors(current *incarnation) error {
	applied := current.applier.getState()
	configured := c.resources.options.FirstGovernors
	rules := applied.rules
	if rules.RuleVersion < protocol.RuleVersion2 || len(rules.Parameters.Governors) > 0 || rules.GovernanceCount > 0 {
		return nil
	}
	for index, id := range applied.members.IDs {
		switch status := c.resources.peers.GetStatus(id); {
		case id == c.resources.id:
		case status == nil:
			return nil
		case status.GovernorsHash != hashGovernors(configured):
			return fmt.Errorf("the configurations of %q and %q have different governors or governor_threshold",
				c.resources.options.Name, applied.members.Members[index].Name)
		}
	}
	if len(configured.Governors) == 0 {
		return nil
	}
	if err := current.submitInternal(current.ctx, protocol.Internal{FirstGovernors: &configured}); err != nil {
		return fmt.Errorf("appoint the first governors: %w", err)
	}
	c.resources.options.Logger.Info("first governors appointed", "governors", configured.Governors)
	return nil
}

// promoteLearners gives a vote to each learner that has caught up, has its key and has the governors' approval.
func (c *coordinator) promoteLearners(current *incarnation) (refusals error) {
	members := current.applier.getState().members
	for index, member := range members.Members {
		id := members.IDs[index]
		if member.IsLearner && !c.resources.isNonVoting(id) && c.resources.peers.IsReady(id) {
			change := membership.Change{Kind: raftpb.ConfChangeAddNode, Member: member}
			refusals = errors.Join(refusals, memberEditor{current, c.replica}.commitChange(current.ctx, change))
		}
	}
	return refusals
}

// hashGovernors does not depend on the order of the governors. It is zero if there are none.
func hashGovernors(configured protocol.FirstGovernors) protocol.Hash {
	if len(configured.Governors) == 0 {
		return protocol.Hash{}
	}
	sorted := slices.SortedFunc(slices.Values(configured.Governors), protocol.Address.Cmp)
	return sha256.Sum256(fmt.Appendf(nil, "%d of %x", uint64(configured.Threshold), sorted))
}

// checkPeerVersion refuses a peer whose release lacks the rule version in force.
func (r *resources) checkPeerVersion(name string, supported peerapi.MaxRuleVersion) error {
	return checkRuleVersion(name, supported, r.publisher.getState().rules.RuleVersion)
}

func checkRuleVersion(name string, supported peerapi.MaxRuleVersion, required protocol.Uint64) error {
	if supported.Get() < required {
		return protocol.Errorf(protocol.ReasonRuleVersion,
			"the cluster is at rule version %d, but the release of %q supports only version %d: upgrade it",
			required, name, supported.Get())
	}
	return nil
}

func newUpgradeError(feature string, version protocol.Uint64) error {
	return protocol.Errorf(protocol.ReasonRuleVersion,
		"%s is not available at rule version %d, which rises once every replica has been upgraded", feature, version)
}
