package pki

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// issuedName is the subdirectory in which a saved authority keeps a copy of each certificate with a role. The serial
// number of a certificate on a lost or stolen host is otherwise unknown, and it could not be revoked.
const issuedName = "issued"

// recordIssued writes POSITION-SERIAL.crt, unless the certificate has a file. Only POSITION tells the order of issue,
// because all certificates have the same period of validity.
func (a *Authority) recordIssued(certificate *x509.Certificate) error {
	if a.directory == "" {
		return nil
	}
	directory := filepath.Join(a.directory, issuedName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	records, err := loadIssued(directory)
	if err != nil || slices.ContainsFunc(records, func(r issuedRecord) bool { return r.Equal(certificate) }) {
		return err
	}
	position := 1
	if len(records) > 0 {
		position += records[len(records)-1].position
	}
	name := fmt.Sprintf("%d-%x.crt", position, certificate.SerialNumber)
	return saveCertificate(certificate, filepath.Join(directory, name))
}

type issuedRecord struct {
	*x509.Certificate
	// position is 0 for the SERIAL.crt of an earlier version, which modificationTime orders.
	position         int
	modificationTime time.Time
}

// loadIssued returns the records in directory, oldest first.
func loadIssued(directory string) ([]issuedRecord, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var records []issuedRecord
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		certificate, loadError := LoadCertificate(filepath.Join(directory, entry.Name()))
		info, statError := entry.Info()
		if err := cmp.Or(loadError, statError); err != nil {
			return nil, err
		}
		record := issuedRecord{Certificate: certificate, modificationTime: info.ModTime()}
		if prefix, _, hasPosition := strings.Cut(entry.Name(), "-"); hasPosition {
			record.position, _ = strconv.Atoi(prefix)
		}
		records = append(records, record)
	}
	slices.SortStableFunc(records, func(a, b issuedRecord) int {
		return cmp.Or(cmp.Compare(a.position, b.position), a.NotAfter.Compare(b.NotAfter),
			a.modificationTime.Compare(b.modificationTime))
	})
	return records, nil
}

// ListIssued returns the certificates that a saved authority has issued or renewed, oldest first. It needs no key.
func ListIssued(authorityDirectory string) (certificates []*x509.Certificate, _ error) {
	records, err := loadIssued(filepath.Join(authorityDirectory, issuedName))
	for _, record := range records {
		certificates = append(certificates, record.Certificate)
	}
	return certificates, err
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
	if err := a.RenewPublic(directory); err != nil {
		return Files{}, err
	}
	return a.issueForSubject(directory, old.Subject)
}
