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

// revokePublicCertificates revokes those of the removed replicas' hosts in every copy of the authority's certificate,
// and renews those of the replicas that remain on such a host.
func (d *Deployment) revokePublicCertificates(change *Change) error {
	authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
	if err != nil {
		return err
	}
	hasNoPublicTLS := func(instance *Instance) bool { return !instance.hasPublicTLS() }
	for _, host := range listHosts(slices.DeleteFunc(slices.Clone(change.Removed), hasNoPublicTLS)) {
		err = errors.Join(err, authority.RevokePublic(host), d.appendRevokedHost(d.Directory, host, change))
		for _, instance := range d.listDirectoryOwners() {
			err = errors.Join(err, d.appendRevokedHost(instance.Directory, host, change))
			if instance.hasPublicTLS() && instance.Host == host {
				err = errors.Join(err, authority.RenewPublic(instance.Directory))
			}
		}
	}
	return err
}

// appendRevokedHost updates the authority's certificate in directory, and lists it in change unless it is a new file.
func (d *Deployment) appendRevokedHost(directory, host string, change *Change) error {
	path := string(pki.GetFiles(directory).CA)
	name, err := filepath.Rel(d.Directory, path)
	if !pathExists(path) {
		change.Conflicts = append(change.Conflicts, name+": copy it from "+adminName+"/ca")
		return err
	}
	if !slices.ContainsFunc(change.Added, func(added *Instance) bool { return added.Directory == directory }) {
		change.Updated = append(change.Updated, name)
	}
	return errors.Join(err, pki.AppendRevokedHost(path, host))
}
