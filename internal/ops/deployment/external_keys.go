package deployment

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// ExternalKeys maps the name of an instance or an admin key to the external key that it gets in place of a generated
// one. A zero Reference selects a generated one explicitly.
type ExternalKeys map[string]keys.Reference

// keyPlan selects the kind of each new key. Its zero value generates all of them.
type keyPlan struct {
	requested ExternalKeys
	// externalServices had an external key before the change, so a new key of theirs must be in requested.
	externalServices map[Service]bool

	mutex sync.Mutex
	// created maps the name of each new key to its service, which is "" for most admin keys.
	created map[string]Service
}

// SetExternalKeys applies to the keys that the next change creates. CheckExternalKeys must follow that change.
func (d *Deployment) SetExternalKeys(requested ExternalKeys) error {
	owners := map[protocol.Address]string{}
	adminEntries, _ := os.ReadDir(filepath.Join(d.Directory, adminName)) // The admin keys may be kept elsewhere.
	for _, entry := range adminEntries {
		if name, isKey := strings.CutSuffix(entry.Name(), ".json"); isKey {
			if address, err := readKeystoreAddress(string(d.GetAdminKey(name).Keystore)); err == nil {
				owners[address] = name
			}
		}
	}
	for _, instance := range slices.Concat(d.Instances, d.RetiredInstances) {
		addresses, _ := instance.listKeys() // A change that depends on an unreadable keystore reports it.
		for _, address := range slices.Concat(addresses, instance.FormerSigners, instance.ReplacedSigners) {
			owners[address] = instance.Name
		}
	}
	for _, name := range slices.Sorted(maps.Keys(requested)) {
		address := requested[name].Address
		if owner, isUsed := owners[address]; isUsed && requested[name].URL != "" {
			return fmt.Errorf("the external key %s of %s is or was that of %s, expected a new key",
				address, name, owner)
		}
		owners[address] = name
	}
	d.keyPlan = &keyPlan{requested: requested, externalServices: map[Service]bool{}, created: map[string]Service{}}
	for _, instance := range d.Instances {
		settings, _ := readKeySettings(instance.GetConfigPath())
		if instance.GetKey().IsExternal() || settings.Key.URL != "" || settings.Sequencer.Key.URL != "" {
			d.keyPlan.externalServices[instance.Service] = true
		}
	}
	return nil
}

// CheckExternalKeys returns an error if an external key is unused, if a service with external keys has got a key on
// disk that was not requested, or if a new monitor leaves all monitors with one signer.
func (d *Deployment) CheckExternalKeys() (err error) {
	plan := d.keyPlan
	createdNames := slices.Sorted(maps.Keys(plan.created))
	for _, name := range slices.Sorted(maps.Keys(plan.requested)) {
		if _, isCreated := plan.created[name]; !isCreated {
			err = errors.Join(err, fmt.Errorf("--external-key names %s, but the new keys are %v", name, createdNames))
		}
	}
	for _, name := range createdNames {
		if _, isRequested := plan.requested[name]; !isRequested && plan.externalServices[plan.created[name]] {
			err = errors.Join(err, fmt.Errorf("a %s has an external key, and %[2]s needs a new key: "+
				"add --external-key %[2]s=URL, or --external-key %[2]s=none for a keystore", plan.created[name], name))
		}
	}
	if slices.Contains(slices.Collect(maps.Values(plan.created)), Monitor) {
		err = errors.Join(err, d.checkMonitorSigners())
	}
	return err
}

// checkMonitorSigners returns an error if the outage of one KMS would keep all of several monitors from pausing.
func (d *Deployment) checkMonitorSigners() error {
	monitors := d.GetInstances(Monitor)
	services := map[string]bool{}
	var service string
	for _, monitor := range monitors {
		reference, _ := keys.ReadReference(monitor.GetKey().Keystore)
		service = keys.GetSharedService(reference.URL)
		services[service] = true
	}
	if len(monitors) < 2 || len(services) > 1 || service == "" {
		return nil
	}
	return fmt.Errorf("the keys of all monitors are in the KMS of %s, so none could pause during its outage: "+
		"give one a key in another region or in a token, or a keystore with --external-key NAME=none", service)
}

// createKey writes the new key with a name to file, and sets address. It is safe for concurrent use.
func (d *Deployment) createKey(name string, service Service, file keys.File, address *protocol.Address) error {
	if plan := d.keyPlan; plan != nil {
		plan.mutex.Lock()
		plan.created[name] = service
		plan.mutex.Unlock()
		if reference := plan.requested[name]; reference.URL != "" {
			*address = reference.Address
			return reference.CreateFile(file.Keystore)
		}
	}
	signer := protocol.GenerateSigner()
	*address = signer.Address()
	return file.Create(signer)
}

// copyKey returns the key's address. The copy of a keystore gets its own password.
func copyKey(source, target keys.File) (protocol.Address, error) {
	if reference, isReference := keys.ReadReference(source.Keystore); isReference {
		return reference.Address, reference.CreateFile(target.Keystore)
	}
	signer, err := source.Load()
	if err != nil {
		return protocol.Address{}, err
	}
	return signer.Address(), target.Create(signer)
}
