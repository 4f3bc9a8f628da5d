package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// issuedName is the subdirectory in which a saved authority keeps a copy of each certificate with a role. The serial
// number of a certificate on a lost or stolen host is otherwise unknown, and it could not be revoked.
const issuedName = "issued"

func (a *Authority) recordIssued(certificate *x509.Certificate) error {
	if a.directory == "" {
		return nil
	}
	directory := filepath.Join(a.directory, issuedName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return saveCertificate(certificate, filepath.Join(directory, fmt.Sprintf("%x.crt", certificate.SerialNumber)))
}

// ListIssued returns the certificates that a saved authority has issued or renewed, by expiry. It needs no key.
func ListIssued(authorityDirectory string) ([]*x509.Certificate, error) {
	directory := filepath.Join(authorityDirectory, issuedName)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var certificates []*x509.Certificate
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		certificate, err := LoadCertificate(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	slices.SortStableFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return certificates, nil
}

// Renew replaces the key and the certificate in directory by new ones with the same name and role. The old certificate
// may have expired. If not, it stays valid until it is revoked. The certificate of a public API is renewed too.
func (a *Authority) Renew(directory string) (Files, error) {
	path := string(GetFiles(directory).Cert)
	old, err := LoadCertificate(path)
	if err != nil {
		return Files{}, err
	}
	if err := old.CheckSignatureFrom(a.pair.Leaf); err != nil {
		return Files{}, fmt.Errorf("%s is not from this authority: %w", path, err)
	}
	if err := checkRole(old, Roles...); err != nil {
		return Files{}, fmt.Errorf("%s: %w", path, err)
	}
	if err := a.recordIssued(old); err != nil {
		return Files{}, err
	}
	if err := a.renewPublic(directory); err != nil {
		return Files{}, err
	}
	return a.issueForSubject(directory, old.Subject)
}
