package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const coordinationInterval = 100 * time.Millisecond

// coordinator is the goroutine with which a leader acts on what its peers report: it promotes learners, raises the
// rule version and appoints the first governors.
type coordinator struct{ *Replica }

func (c coordinator) run(ctx context.Context) error {
	var logged string
	for service.Sleep(ctx, coordinationInterval) {
		current, err := c.host.GetReadyIncarnation()
		if err != nil || !current.IsLeader() {
			continue
		}
		err = errors.Join(c.raiseRuleVersion(current), c.appointGovernors(current), c.promoteLearners(current))
		if err != nil && err.Error() != logged {
			logged = err.Error()
			c.options.Logger.Warn("cannot change the cluster yet", "cause", err)
		}
	}
	return nil
}

// raiseRuleVersion commits the highest version that every member supports. No member can take part without
// MinPeerRuleVersion, so an unreachable or older one does not keep the cluster below it, where a lost voter's removal
// could not be approved. Version 1 needs no such approval, and waits for every member, as the first governors do.
func (c coordinator) raiseRuleVersion(current *consensus.Incarnation) error {
	applied := current.GetState()
	version := c.options.MaxRuleVersion.Get()
	for _, id := range applied.Members.IDs {
		if status := c.host.GetPeers().GetStatus(id); status != nil {
			version = min(version, status.MaxRuleVersion.Get())
		} else if id != c.host.GetID() {
			version = 0
		}
	}
	if applied.RuleVersion >= protocol.RuleVersion2 {
		version = max(version, c.options.MinPeerRuleVersion)
	} else if version < c.options.MinPeerRuleVersion {
		return nil
	}
	if version <= applied.RuleVersion {
		return nil
	}
	if err := c.SubmitInternal(current.GetContext(), protocol.Internal{RuleVersion: version}); err != nil {
		return fmt.Errorf("raise the rule version: %w", err)
	}
	c.options.Logger.Info("rule version raised", "rule_version", uint64(version))
	return nil
}

// appointGovernors commits the governors that every member's configuration names, if the deployment has none.
func (c coordinator) appointGovernors(current *consensus.Incarnation) error {
	applied := current.GetState()
	configured := c.options.FirstGovernors
	rules := getTournament(applied).rules
	if rules.RuleVersion < protocol.RuleVersion2 || len(rules.Parameters.Governors) > 0 || rules.GovernanceCount > 0 {
		return nil
	}
	for index, id := range applied.Members.IDs {
		switch status := c.host.GetPeers().GetStatus(id); {
		case id == c.host.GetID():
		case status == nil:
			return nil
		case status.GovernorsHash != hashGovernors(configured):
			return fmt.Errorf("the configurations of %q and %q have different governors or governor_threshold",
				c.options.Name, applied.Members.Members[index].Name)
		}
	}
	if len(configured.Governors) == 0 {
		return nil
	}
	if err := c.SubmitInternal(current.GetContext(), protocol.Internal{FirstGovernors: &configured}); err != nil {
		return fmt.Errorf("appoint the first governors: %w", err)
	}
	c.options.Logger.Info("first governors appointed", "governors", configured.Governors)
	return nil
}

// promoteLearners gives a vote to each learner that has caught up, has its key and has the governors' approval.
func (c coordinator) promoteLearners(current *consensus.Incarnation) (refusals error) {
	members := current.GetState().Members
	for index, member := range members.Members {
		id := members.IDs[index]
		if member.IsLearner && !c.host.IsNonVoting(id) && c.host.GetPeers().IsReady(id) {
			change := membership.Change{Kind: raftpb.ConfChangeAddNode, Member: member}
			editor := memberEditor{incarnation: current, replica: c.Replica}
			refusals = errors.Join(refusals, editor.commitChange(current.GetContext(), change))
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

func newUpgradeError(feature string, version protocol.Uint64) error {
	return protocol.Errorf(protocol.ReasonRuleVersion,
		"%s is not available at rule version %d, which rises once every replica has been upgraded", feature, version)
}
