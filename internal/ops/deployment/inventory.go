package deployment

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// Inventory is a deployment with the public parts of the keys and certificates in its directory.
type Inventory struct {
	*Deployment
	// Keys has the addresses of each current and retired instance. The configured key is the first.
	Keys map[*Instance][]protocol.Address
	// Sequencer and Guardian are the addresses of those admin keys, or zero if the key is absent.
	Sequencer, Guardian protocol.Address
	// Pins maps the path of each file that pins signers to those signers.
	Pins map[string][]protocol.Address
	// Certificates are those that the authority has recorded or that a directory holds.
	Certificates []*x509.Certificate
	// InstalledSerials maps the name of each current instance, the operator and the workers to the certificate in use.
	InstalledSerials map[string]protocol.Hash
}

// LoadInventory is Load for an Inventory. It decrypts nothing.
func LoadInventory(directory string) (*Inventory, error) {
	d, err := Load(directory)
	if err != nil {
		return nil, err
	}
	if err := checkNoInterruptedEdit(d.Directory); err != nil {
		return nil, err
	}
	i := &Inventory{
		Deployment: d, Keys: map[*Instance][]protocol.Address{}, Pins: map[string][]protocol.Address{},
		InstalledSerials: map[string]protocol.Hash{},
	}
	return i, errors.Join(i.readKeys(), i.readPins(), i.readCertificates())
}

// FindHolder returns the first of instances that has a key, or nil.
func (i *Inventory) FindHolder(instances []*Instance, key protocol.Address) *Instance {
	for _, instance := range instances {
		if slices.Contains(i.Keys[instance], key) {
			return instance
		}
	}
	return nil
}

func (i *Inventory) readKeys() (err error) {
	for _, instance := range slices.Concat(i.Instances, i.RetiredInstances) {
		i.Keys[instance], err = instance.listKeys()
		if err != nil {
			return err
		}
	}
	for _, instance := range i.RetiredInstances {
		for _, key := range instance.FormerSigners {
			if instance.IsCompromised || i.FindHolder(i.Instances, key) == nil {
				i.Keys[instance] = protocol.AppendMissing(i.Keys[instance], key)
			}
		}
	}
	var guardianError error
	i.Sequencer, err = i.findAdminAddress(SequencerKey)
	i.Guardian, guardianError = i.findAdminAddress(GuardianKey)
	return errors.Join(err, guardianError)
}

func (i *Inventory) readPins() error {
	paths := []string{i.GetNetworkPath()}
	for _, instance := range i.Instances {
		paths = append(paths, instance.GetConfigPath())
	}
	for _, path := range paths {
		settings, err := readKeySettings(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, err)
		}
		if name, err := filepath.Rel(i.Directory, path); err == nil && len(settings.Signers) > 0 {
			i.Pins[name] = settings.Signers
		}
	}
	return nil
}

func (i *Inventory) readCertificates() (err error) {
	i.Certificates, err = pki.ListIssued(i.getAuthorityDirectory())
	failures := []error{
		err, i.readCertificate(i.GetOperatorTLS(), true), i.readCertificate(i.GetWorker().GetTLS(), true),
	}
	for _, instance := range slices.Concat(i.Instances, i.RetiredInstances) {
		failures = append(failures, i.readCertificate(instance.GetTLS(), slices.Contains(i.Instances, instance)))
	}
	return errors.Join(failures...)
}

func (i *Inventory) readCertificate(files pki.Files, isInstalled bool) error {
	certificate, err := pki.LoadCertificate(string(files.Cert))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !slices.ContainsFunc(i.Certificates, certificate.Equal) {
		i.Certificates = append(i.Certificates, certificate)
	}
	if isInstalled {
		i.InstalledSerials[pki.GetName(certificate)] = pki.GetSerial(certificate)
	}
	return nil
}
