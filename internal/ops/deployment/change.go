package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"arbiter/internal/platform/pki"
)

// Change describes the files that an edit of a deployment wrote. No edit affects a running process.
type Change struct {
	// Added instances have a new directory, with an empty data directory.
	Added []*Instance
	// Removed instances have moved to the directory of retired instances.
	Removed []*Instance
	// IsCompromised is for the caller to set, if someone else may have the files of the removed instances.
	IsCompromised bool
	// Updated lists the files whose addresses have changed, relative to the deployment's directory.
	Updated []string
	// Conflicts describes each setting that needs an update but was left alone, because an operator had changed it or
	// its file is absent.
	Conflicts []string

	isUpgrade bool
}

// AddNode generates the directory of a further replica. Its data directory is empty, so the replica takes its state
// from the cluster once an operator has added it as a member. No other instance's files change, because a pinned signer
// that is not yet a voter would raise the majority that bridges demand.
func (d *Deployment) AddNode(host string) (*Instance, error) { return d.addNode(host, false) }

// AddNonVotingNode is AddNode for a replica that only serves public traffic, and is no signer.
func (d *Deployment) AddNonVotingNode(host string) (*Instance, error) { return d.addNode(host, true) }

func (d *Deployment) addNode(host string, isNonVoting bool) (*Instance, error) {
	if err := checkHost(host); err != nil {
		return nil, err
	}
	instance := d.appendInstance(Node, host)
	instance.IsNonVoting = isNonVoting
	instance.IsUnlisted = true
	if err := d.generateInstances([]*Instance{instance}); err != nil {
		return nil, err
	}
	return instance, d.saveManifest()
}

// AddInstance generates a further instance of a service, and adds it to the configuration of those that call it.
func (d *Deployment) AddInstance(service Service, host string) (*Change, error) {
	if err := checkHost(host); err != nil {
		return nil, err
	}
	previous := d.clone()
	return d.applyChange(previous, &Change{Added: []*Instance{d.appendInstance(service, host)}})
}

// RemoveInstance removes an instance from the configuration of all others.
func (d *Deployment) RemoveInstance(name string) (*Change, error) {
	previous := d.clone()
	removed := d.retireInstances(func(instance *Instance) bool { return instance.Name == name })
	if len(removed) == 0 {
		return nil, fmt.Errorf("the deployment has no instance %q", name)
	}
	service := removed[0].Service
	required := []Service{Node, getSealingService(d.Chain), Executor}
	if len(d.GetInstances(service)) == 0 && slices.Contains(required, service) {
		return nil, fmt.Errorf("%s is the last %s instance, which the deployment needs", name, service)
	}
	return d.applyChange(previous, &Change{})
}

// ReplaceHost generates a successor on newHost, with new keys, for each instance on oldHost. The two may be equal.
func (d *Deployment) ReplaceHost(oldHost, newHost string) (*Change, error) {
	if err := checkHost(newHost); err != nil {
		return nil, err
	}
	previous := d.clone()
	var added []*Instance
	for _, removed := range d.retireInstances(func(instance *Instance) bool { return instance.Host == oldHost }) {
		successor := d.appendInstance(removed.Service, newHost)
		successor.IsNonVoting = removed.IsNonVoting
		added = append(added, successor)
	}
	if len(added) == 0 {
		return nil, fmt.Errorf("the deployment has no instance on host %q", oldHost)
	}
	if err := d.checkMajorities(); err != nil && previous.checkMajorities() == nil {
		return nil, err
	}
	d.ReplacedHostCount++
	return d.applyChange(previous, &Change{Added: added})
}

func (d *Deployment) clone() *Deployment {
	cloned := *d
	cloned.Instances = nil
	for _, instance := range d.Instances {
		cloned.Instances = append(cloned.Instances, new(*instance))
	}
	return &cloned
}

func (d *Deployment) retireInstances(isSelected func(*Instance) bool) (retired []*Instance) {
	for _, instance := range d.Instances {
		if isSelected(instance) {
			retired = append(retired, new(*instance))
		}
	}
	d.Instances = slices.DeleteFunc(d.Instances, isSelected)
	d.RetiredInstances = append(d.RetiredInstances, retired...)
	return retired
}

// applyChange writes the files for the difference between previous and d, and completes change.
// The manifest is written last.
func (d *Deployment) applyChange(previous *Deployment, change *Change) (*Change, error) {
	// A file that cannot be read must fail the change before anything is written.
	for _, instance := range previous.Instances {
		if _, err := loadTemplates(instance); err != nil && !errors.Is(err, errConfigAbsent) {
			return nil, err
		}
	}
	change.Removed = d.RetiredInstances[len(previous.RetiredInstances):]
	if err := d.rotateSequencerKey(change); err != nil {
		return nil, err
	}
	if err := d.generateInstances(change.Added); err != nil {
		return nil, err
	}
	if err := d.updateConfigs(previous, change); err != nil {
		return nil, err
	}
	for _, instance := range d.Instances {
		instance.IsUnlisted = false
	}
	for _, instance := range change.Removed {
		if err := d.moveRetiredDirectory(instance); err != nil {
			return nil, err
		}
	}
	return change, d.saveManifest()
}

// moveRetiredDirectory takes an instance out of its host's directory, so that it is never installed again.
func (d *Deployment) moveRetiredDirectory(instance *Instance) error {
	source := instance.Directory
	instance.Directory = filepath.Join(d.Directory, retiredName, instance.Name)
	if err := os.MkdirAll(filepath.Dir(instance.Directory), 0o700); err != nil {
		return err
	}
	if err := os.Rename(source, instance.Directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// generateInstances writes the directories of instances that have just been appended.
func (d *Deployment) generateInstances(added []*Instance) error {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return err
	}
	d.assignPrivateAddresses(added)
	templates := make([]Templates, len(added))
	for index, instance := range added {
		if err := d.checkChainSupports(instance); err != nil {
			return err
		}
		templates[index], err = d.findTemplates(instance.Service)
		if err != nil {
			return err
		}
	}
	for _, instance := range added {
		if err := d.generateInstanceCredentials(instance, authority); err != nil {
			return err
		}
	}
	for index, instance := range added {
		if err := d.writeConfig(instance, templates[index]); err != nil {
			return err
		}
	}
	return nil
}

// findTemplates returns the settings of the newest instance of a service whose configuration file is present.
func (d *Deployment) findTemplates(service Service) (Templates, error) {
	if service == Rollup {
		if d.isFromFirstRelease() {
			return Templates{}, errFirstRelease
		}
		if _, err := d.GetAdminKey(SequencerKey).Load(); err != nil {
			return Templates{}, fmt.Errorf("copy a rollup node's key.json and key.password to %s/%s.json and "+
				".password: %w", adminName, SequencerKey, err)
		}
	}
	for _, instance := range slices.Backward(slices.Concat(d.RetiredInstances, d.Instances)) {
		if instance.Service != service {
			continue
		}
		if templates, err := loadTemplates(instance); !errors.Is(err, errConfigAbsent) {
			return templates, err
		}
	}
	if service != Node && d.countInstances(service) > 1 {
		return Templates{}, fmt.Errorf("a new %s takes its settings from an existing one: copy that %s back into "+
			"its directory under %s", service, configName, d.Directory)
	}
	return newTemplates(), nil
}
