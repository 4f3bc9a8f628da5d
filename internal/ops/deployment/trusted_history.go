package deployment

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// SetTrustedHistory saves history in the deployment's directory, from which later instances get it too. It adds the
// files of the existing instances that it updates to change.
func (d *Deployment) SetTrustedHistory(history config.TrustedHistory, change *Change) error {
	if err := config.SaveTrustedHistory(d.Directory, d.Domain.GenesisHash, history); err != nil {
		return err
	}
	for _, instance := range d.Instances {
		isUpdated, err := d.copyTrustedHistory(instance)
		if err != nil {
			return err
		}
		name, err := filepath.Rel(d.Directory, filepath.Join(instance.Directory, config.TrustedHistoryName))
		if err != nil {
			return err
		}
		if isUpdated {
			change.Updated = append(change.Updated, name)
		}
	}
	return nil
}

// copyTrustedHistory gives a bridge the deployment's trusted history, and a voter its roots.
func (d *Deployment) copyTrustedHistory(instance *Instance) (isUpdated bool, err error) {
	if instance.Service != Bridge && !instance.isVotingReplica() {
		return false, nil
	}
	history, err := config.LoadTrustedHistory(d.Directory, d.Domain.GenesisHash)
	if err != nil || history.Version == 0 {
		return false, err
	}
	if instance.Service == Node {
		history = config.TrustedHistory{
			Version: history.Version, GenesisHash: history.GenesisHash, Roots: history.Roots,
		}
	}
	current, err := config.LoadTrustedHistory(instance.Directory, d.Domain.GenesisHash)
	if err != nil {
		return false, err
	}
	if err := addOperatorEntries(&history, current); err != nil {
		return false, fmt.Errorf("%s: %w", filepath.Join(instance.Directory, config.TrustedHistoryName), err)
	}
	if reflect.DeepEqual(current, history) {
		return false, nil
	}
	return true, config.SaveTrustedHistory(instance.Directory, d.Domain.GenesisHash, history)
}

// addOperatorEntries adds the roots and releases that only an instance's current file has. Its deposits are not kept,
// because the operator confirms the sum of those in the deployment's file.
func addOperatorEntries(history *config.TrustedHistory, current config.TrustedHistory) error {
	sharedRoots := history.Roots
	for _, root := range current.Roots {
		index := slices.IndexFunc(sharedRoots, func(shared protocol.Root) bool { return shared.Epoch == root.Epoch })
		if index < 0 {
			history.Roots = append(history.Roots, root)
		} else if shared := sharedRoots[index]; shared.Root != root.Root || shared.ClaimID != root.ClaimID {
			return fmt.Errorf("epoch %d has root %s of claim %s, but the deployment's file has %s of %s: "+
				"remove the wrong entry", root.Epoch, root.Root, root.ClaimID, shared.Root, shared.ClaimID)
		}
	}
	for _, release := range current.Releases {
		isEqual := func(other protocol.Release) bool { return reflect.DeepEqual(other, release) }
		if !slices.ContainsFunc(history.Releases, isEqual) {
			history.Releases = append(history.Releases, release)
		}
	}
	return nil
}

// GetVoterURLs returns the public URL of each voting replica.
func (d *Deployment) GetVoterURLs() (urls []string) {
	for _, voter := range d.getVoters(Node) {
		urls = append(urls, voter.GetRPCURL())
	}
	return urls
}
