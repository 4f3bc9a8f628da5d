package governance

import (
	"cmp"
	"errors"
	"fmt"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Draft describes the files that CreateDraft has written beside that of the action.
type Draft struct {
	// FollowUps are the further actions that a revocation needs, and FollowUpPaths their files.
	FollowUps     []*protocol.Governance
	FollowUpPaths []string
	// Warnings are also in the action's file.
	Warnings []string
}

// CheckCanDraft returns an error unless the cluster has governors that agree with network.
func (c *Cluster) CheckCanDraft(network config.Network) error {
	if len(c.Rules.Parameters.Governors) == 0 {
		return errors.New("the deployment has no governors yet: name them in every replica's configuration")
	}
	return c.CheckFirstGovernors(network)
}

// CreateDraft numbers action, checks it and writes it to path. Unless omitsFollowUps is set, it also writes the
// actions that repeat the pending changes which a revocation cancels.
func (c *Cluster) CreateDraft(path string, action *protocol.Governance, omitsFollowUps bool) (draft Draft, err error) {
	action.Number = c.Rules.GovernanceCount + 1
	if err := cmp.Or(action.Validate(&c.Domain.Genesis), c.CheckAction(action)); err != nil {
		return draft, err
	}
	if action.Revoke != nil && !omitsFollowUps {
		draft.FollowUps = c.PlanFollowUps(action)
	}
	if draft.FollowUpPaths, err = CreateFollowUpFiles(path, c.Domain, action, draft.FollowUps); err != nil {
		return draft, err
	}
	draft.Warnings = c.ListWarnings(action)
	for index, followUpPath := range draft.FollowUpPaths {
		draft.Warnings = append(draft.Warnings,
			fmt.Sprintf("sign %s too, and submit it after action %d", followUpPath, draft.FollowUps[index].Number-1))
	}
	return draft, CreateFile(path, c.Domain, action, draft.Warnings...)
}
