package deployment

import (
	"crypto/x509"
	"errors"
	"path/filepath"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// ListCertificates returns those of an Inventory, and those of the current and retired replicas' public APIs.
func (d *Deployment) ListCertificates() ([]*x509.Certificate, error) {
	inventory := Inventory{Deployment: d, InstalledSerials: map[string]protocol.Hash{}}
	err := inventory.readCertificates()
	for _, instance := range slices.Concat(d.Instances, d.RetiredInstances) {
		public := pki.Files{Cert: config.Path(filepath.Join(instance.Directory, publicCertName))}
		err = errors.Join(err, inventory.readCertificate(public, false))
	}
	return inventory.Certificates, err
}
