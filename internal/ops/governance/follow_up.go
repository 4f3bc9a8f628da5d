package governance

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// PlanFollowUps returns the actions that do after a numbered revocation what KeepPendingChanges can't add to it: the
// cancellation of each pending change that would remove an appointed key.
func (c *Cluster) PlanFollowUps(action *protocol.Governance) []*protocol.Governance {
	if action.Revoke == nil {
		return nil
	}
	followUps, remaining := planCancellations(action, c.Rules)
	if action.Change == nil {
		intended, actual := predictIntendedOutcome(action.Revoke, &c.Rules), predictOutcome(action, remaining)
		if intended.parameters.Hash() != actual.parameters.Hash() ||
			intended.requiresEndorsement != actual.requiresEndorsement {
			return nil // No change would repeat the cancelled settings.
		}
	}
	for index, followUp := range followUps {
		followUp.Number = action.Number + protocol.Uint64(index+1)
	}
	return followUps
}

// planCancellations cancels the pending changes that would remove a key which the revocation in action appoints.
// remaining is rules without those changes.
func planCancellations(
	action *protocol.Governance, rules protocol.Rules,
) (cancellations []*protocol.Governance, remaining *protocol.Rules) {
	changes := listRemainingChanges(action, &rules)
	rules.PendingChanges = nil
	for _, pending := range changes {
		withdrawsApproval := len(pending.SignerSets) > 0 && len(action.SignerSets) == 0
		if len(listRemovedAppointments(&pending, action.Revoke)) > 0 && !withdrawsApproval {
			cancellations = append(cancellations, &protocol.Governance{Cancel: pending.Number})
		} else {
			rules.PendingChanges = append(rules.PendingChanges, pending)
		}
	}
	// The oldest change takes effect first, and its rejected cancellation would block the later numbers.
	slices.Reverse(cancellations)
	return cancellations, &rules
}

// CreateFollowUpFiles writes each action beside revocationPath, and returns the paths. If that file or one of its own
// exists, it writes none.
func CreateFollowUpFiles(
	revocationPath string, domain *protocol.Domain, revocation *protocol.Governance, followUps []*protocol.Governance,
) (paths []string, err error) {
	prefix := strings.TrimSuffix(revocationPath, filepath.Ext(revocationPath))
	for _, action := range followUps {
		paths = append(paths, fmt.Sprintf("%s.action-%d.toml", prefix, action.Number))
	}
	for _, path := range append([]string{revocationPath}, paths...) {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	previous := revocation
	for index, action := range followUps {
		warning := "this action completes the revocation in " + filepath.Base(revocationPath)
		previousHash := domain.HashGovernance(previous)
		if err := createFileAfter(&previousHash, paths[index], domain, action, warning); err != nil {
			return nil, err
		}
		previous = action
	}
	return paths, nil
}

// CheckPreviousAction returns an error if the file at path has a previous_action that the cluster has not accepted.
// An accepted action never changes, so a nil result still holds at the submission.
func CheckPreviousAction(ctx context.Context, arbiter *client.Client, domain *protocol.Domain, path string) error {
	return checkPreviousAction(domain, path, func(number protocol.Uint64) ([]protocol.GovernanceRecord, error) {
		page, err := arbiter.GetGovernance(ctx, number, 1)
		if err != nil {
			return nil, fmt.Errorf("%w; it is safe to run the command again", err)
		}
		return page.Items, nil
	})
}

// CheckPreviousActionInHistory returns an error if the file at path has a previous_action that history lacks.
func CheckPreviousActionInHistory(history []protocol.GovernanceRecord, domain *protocol.Domain, path string) error {
	return checkPreviousAction(domain, path, func(protocol.Uint64) ([]protocol.GovernanceRecord, error) {
		return history, nil
	})
}

// checkPreviousAction needs a listActions whose result includes the accepted action of that number, if there is one.
func checkPreviousAction(
	domain *protocol.Domain, path string, listActions func(number protocol.Uint64) ([]protocol.GovernanceRecord, error),
) error {
	var content file
	if err := config.Decode(path, &content); err != nil || content.PreviousAction == nil {
		return err
	}
	number := protocol.Uint64(content.Number - 1)
	actions, err := listActions(number)
	index := slices.IndexFunc(actions, func(action protocol.GovernanceRecord) bool { return action.Number == number })
	switch {
	case err != nil:
		return err
	case index < 0:
		return fmt.Errorf("%s: submit action %d first", path, number)
	case domain.HashGovernance(&actions[index].Governance) != *content.PreviousAction:
		return fmt.Errorf("%s: the accepted action %d differs from previous_action: delete this file, and draft again",
			path, number)
	}
	return nil
}
