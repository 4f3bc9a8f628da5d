package deployment

import (
	"errors"
	"fmt"
	"io/fs"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// addedKeys lists the top-level configuration keys that this release generates and the first release did not.
var addedKeys = map[Service][]string{
	Node:     {"dashboard"},
	Executor: {"arbiter_urls", "arbiter_ca", "cache_dir"},
	Monitor:  {"data_dir", "key"},
	Bridge:   {"key"},
}

// Upgrade gives each instance the listeners, keys and certificates that this release generates for its service. A
// deployment that began on rule version 1 also gets a guardian, and governors unless a replica's configuration names
// some.
func (d *Deployment) Upgrade() (*Change, error) {
	if err := d.checkConfigsPresent(); err != nil {
		return nil, err
	}
	if err := d.copySequencerKey(); err != nil {
		return nil, err
	}
	previous := d.clone()
	if err := d.generateMissingResources(); err != nil {
		return nil, err
	}
	change, err := d.applyChange(previous, &Change{isUpgrade: true})
	if err != nil || d.Domain.RuleVersion >= protocol.RuleVersion2 {
		return change, err
	}
	change.lacksRoles = true
	if _, err := d.ensureAdminKey(GuardianKey); err != nil {
		return nil, err
	}
	return change, d.nameFirstGovernors()
}

func (d *Deployment) checkConfigsPresent() error {
	var failures []error
	for _, instance := range d.Instances {
		_, err := loadTemplates(instance)
		if errors.Is(err, errConfigAbsent) {
			err = fmt.Errorf("%s is absent: copy it back from %s", instance.GetConfigPath(), instance.Host)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// copySequencerKey puts the first rollup node's key into the admin directory, unless that already has one or the node's
// key is only on its host.
func (d *Deployment) copySequencerKey() error {
	if _, err := d.GetAdminKey(SequencerKey).Load(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sequencer, err := d.GetInstances(getSealingService(d.Chain))[0].GetKey().Load()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return d.GetAdminKey(SequencerKey).Create(sequencer)
}

func (d *Deployment) generateMissingResources() error {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return err
	}
	for _, instance := range d.Instances {
		required := serviceResources[instance.Service]
		if required.peerListener && instance.PeerAddress == "" {
			if _, err := authority.Issue(instance.Directory, instance.Name, required.role); err != nil {
				return err
			}
		}
		if err := markNonVotingCertificate(instance, authority); err != nil {
			return err
		}
		d.assignPorts(instance)
		if required.key && !instance.HasKey() {
			if err := d.generateInstanceKey(instance); err != nil {
				return err
			}
		}
	}
	return nil
}

// markNonVotingCertificate replaces the certificate of a non-voting replica if it could also be a voter's.
func markNonVotingCertificate(instance *Instance, authority *pki.Authority) error {
	if !instance.IsNonVoting {
		return nil
	}
	certificate, err := pki.LoadCertificate(string(instance.GetTLS().Cert))
	if err == nil && !pki.IsNonVoting(certificate) {
		_, err = authority.IssueNonVoting(instance.Directory, instance.Name)
	}
	return err
}

// ensureAdminKey returns the address of a key in the admin directory, after generating the key if it is absent.
func (d *Deployment) ensureAdminKey(name string) (address protocol.Address, err error) {
	signer, err := d.GetAdminKey(name).Load()
	if errors.Is(err, fs.ErrNotExist) {
		err = generateKey(d.GetAdminKey(name), &address)
		return address, err
	}
	if err != nil {
		return address, err
	}
	return signer.Address(), nil
}

func (d *Deployment) nameFirstGovernors() (err error) {
	replicas := d.GetInstances(Node)
	configs := make([]Templates, len(replicas))
	for index, instance := range replicas {
		configs[index], err = loadTemplates(instance)
		if err != nil || len(configs[index].Node.Governors) > 0 {
			return err
		}
	}
	governors := make([]protocol.Address, defaultGovernorCount)
	for index := range governors {
		governors[index], err = d.ensureAdminKey(GetGovernorKeyName(index + 1))
		if err != nil {
			return err
		}
	}
	for index, instance := range replicas {
		config := &configs[index].Node
		config.Governors = governors
		config.GovernorThreshold = defaultGovernorThreshold
		err = errors.Join(err, instance.saveConfig(config))
	}
	return err
}
