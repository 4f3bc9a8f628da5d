package deployment

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Change describes the files that an edit of a deployment wrote. No edit affects a running process.
type Change struct {
	// Added instances have a new directory, with an empty data directory.
	Added []*Instance
	// Removed instances move to the directory of retired instances, unless they are running in their own.
	Removed []*Instance
	// Updated lists the files whose addresses have changed, relative to the deployment's directory.
	Updated []string
	// Conflicts describes each setting that needs an update but was left alone, because an operator had changed it or
	// its file is absent.
	Conflicts []string
	// Steps is for the caller of Edit to set, so that the repetition of an interrupted edit returns them too.
	Steps []Step

	isUpgrade bool
}

// AddNode generates the directory of a further replica. Its data directory is empty, so the replica takes its state
// from the cluster once an operator has added it as a member. No other instance's files change, because a pinned signer
// that is not yet a voter would raise the majority that bridges demand.
func (d *Deployment) AddNode(host string) (*Instance, error) {
	return getAddedInstance(d.AddUnlistedNode(host, false))
}

// AddNonVotingNode is AddNode for a replica that only serves public traffic, and is no signer.
func (d *Deployment) AddNonVotingNode(host string) (*Instance, error) {
	return getAddedInstance(d.AddUnlistedNode(host, true))
}

// AddUnlistedNode is AddNode or AddNonVotingNode, and also returns the settings that need an edit.
func (d *Deployment) AddUnlistedNode(host string, isNonVoting bool) (*Change, error) {
	if err := d.checkNewHost(host, true); err != nil {
		return nil, err
	}
	previous := d.clone()
	instance := d.appendInstance(Node, host)
	instance.IsNonVoting = isNonVoting
	instance.IsUnlisted = true
	if err := d.checkChainSupports(instance); err != nil {
		return nil, err
	}
	change := &Change{Added: []*Instance{instance}}
	if err := d.generateInstances(previous, change); err != nil {
		return nil, err
	}
	return change, d.saveManifest()
}

func getAddedInstance(change *Change, err error) (*Instance, error) {
	if err != nil {
		return nil, err
	}
	return change.Added[0], nil
}

// AddInstance generates a further instance of a service, and adds it to the configuration of those that call it.
func (d *Deployment) AddInstance(service Service, host string) (*Change, error) {
	if err := d.checkNewHost(host, service == Node); err != nil {
		return nil, err
	}
	previous := d.clone()
	instance := d.appendInstance(service, host)
	if err := d.checkRoleSize(instance); err != nil {
		return nil, err
	}
	instance.IsUnpinned = service == Node
	return d.applyChange(previous, &Change{Added: []*Instance{instance}})
}

// HasUnpinnedSigners reports whether PinSigners would change a file.
func (d *Deployment) HasUnpinnedSigners() bool {
	return slices.ContainsFunc(d.Instances, func(instance *Instance) bool {
		return instance.IsUnpinned || instance.Predecessor != ""
	})
}

// PinSigners pins the signer of every voting replica in every file. All of them must vote in the cluster.
// It is idempotent, and so needs no Edit.
func (d *Deployment) PinSigners() (*Change, error) {
	previous := d.clone()
	for _, instance := range d.Instances {
		instance.IsUnpinned = false
		instance.Predecessor = ""
	}
	change := new(Change)
	if err := d.updateConfigs(previous, change); err != nil {
		return nil, err
	}
	return change, d.saveManifest()
}

// pinSignersWithinMajority pins each new signer that does not raise the number of signatures that a verifier demands.
func (d *Deployment) pinSignersWithinMajority() {
	for _, voter := range d.getVoters(Node) {
		if count := len(d.GetNetwork().Signers); protocol.Majority(count+1) == protocol.Majority(count) {
			voter.IsUnpinned = false
		}
	}
}

// MarkCompromised records that someone else may have the files of the instances that change has removed.
func (d *Deployment) MarkCompromised(change *Change) error {
	for _, instance := range change.Removed {
		instance.IsCompromised = true
	}
	if err := d.revokePublicCertificates(change); err != nil {
		return err
	}
	return d.saveManifest()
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
	if err := d.checkNewHost(newHost, d.hasReplicaOn(oldHost)); err != nil {
		return nil, err
	}
	previous := d.clone()
	var added []*Instance
	for _, removed := range d.retireInstances(func(instance *Instance) bool { return instance.Host == oldHost }) {
		successor := d.appendInstance(removed.Service, newHost)
		successor.IsNonVoting = removed.IsNonVoting
		successor.IsUnpinned = removed.IsUnpinned
		successor.Predecessor = removed.Name
		added = append(added, successor)
	}
	if len(added) == 0 {
		return nil, fmt.Errorf("the deployment has no instance on host %q", oldHost)
	}
	if err := d.checkMajorities(); err != nil && previous.checkMajorities() == nil {
		return nil, fmt.Errorf("after this change, %w: choose another host", err)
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
	for _, instance := range change.Added {
		if err := d.checkChainSupports(instance); err != nil {
			return nil, err
		}
	}
	if err := d.checkLayoutChange(previous); err != nil {
		return nil, err
	}
	d.pinSignersWithinMajority()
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
	if err := d.generateInstances(previous, change); err != nil {
		return nil, err
	}
	if err := d.updateConfigs(previous, change); err != nil {
		return nil, err
	}
	if err := errors.Join(d.saveRetiredNames(), d.moveRetiredDirectories()); err != nil {
		return nil, err
	}
	return change, d.saveManifest()
}

// generateInstances writes the directories of the instances that change has appended.
func (d *Deployment) generateInstances(previous *Deployment, change *Change) error {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return err
	}
	d.assignPrivateAddresses(change.Added)
	if change.isUpgrade || previous.HasWorkerDirectory() {
		d.assignWorkerAddresses()
	}
	for _, instance := range change.Added {
		if err := d.checkSequencerKey(instance, previous, change); err != nil {
			return err
		}
		if err := d.generateInstanceCredentials(instance, authority); err != nil {
			return err
		}
	}
	for _, instance := range change.Added {
		if err := d.writeInheritedConfig(instance, previous, change); err != nil {
			return err
		}
	}
	return nil
}
