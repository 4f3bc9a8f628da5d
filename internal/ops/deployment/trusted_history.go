package deployment

import (
	"path/filepath"
	"reflect"

	"arbiter/internal/platform/config"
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
	if err == nil && reflect.DeepEqual(current, history) {
		return false, nil
	}
	return true, config.SaveTrustedHistory(instance.Directory, d.Domain.GenesisHash, history)
}

// GetVoterURLs returns the public URL of each voting replica.
func (d *Deployment) GetVoterURLs() (urls []string) {
	for _, voter := range d.getVoters(Node) {
		urls = append(urls, voter.GetRPCURL())
	}
	return urls
}
