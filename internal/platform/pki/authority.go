// Package pki issues and verifies the certificates of a deployment's mutual TLS links.
//
// A certificate holds a role in its organizational unit and a name as its DNS name. Peers are verified by role and
// name, never by network address, so a host can move or sit behind a TCP proxy without a new certificate.
package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
)

const (
	validityYears = 10

	authorityName     = "arbiter CA"
	authorityCertName = "ca.crt"
	authorityKeyName  = "ca.key"
)

// Authority is the certificate authority of one deployment.
type Authority struct {
	pair tls.Certificate
	// directory is where the authority is saved, or "" if it is only in memory.
	directory string
	// revokedHosts is in each file that has the authority's certificate.
	revokedHosts revokedHosts
}

// NewAuthority generates an authority in memory.
func NewAuthority() (*Authority, error) {
	pair, err := generatePair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityName},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	return &Authority{pair: pair}, err
}

// LoadAuthority reads the authority that Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	certPath := filepath.Join(directory, authorityCertName)
	pair, pairError := LoadKeyPair(certPath, filepath.Join(directory, authorityKeyName))
	hosts, hostsError := loadRevokedHosts(certPath)
	return &Authority{pair: pair, directory: directory, revokedHosts: hosts}, cmp.Or(pairError, hostsError)
}

// Save writes the authority's certificate and private key to directory.
func (a *Authority) Save(directory string) error {
	a.directory = directory
	return savePair(a.pair, filepath.Join(directory, authorityCertName), filepath.Join(directory, authorityKeyName))
}

// Issue writes a new certificate for name and role to directory, with its key and the authority's certificate.
func (a *Authority) Issue(directory, name string, role Role) (Files, error) {
	return a.issueForSubject(directory, newSubject(name, role))
}

// IssueNonVoting is Issue for a replica that the others never accept as a voter.
func (a *Authority) IssueNonVoting(directory, name string) (Files, error) {
	subject := newSubject(name, RoleReplica)
	subject.Organization = []string{nonVotingMark}
	return a.issueForSubject(directory, subject)
}

func newSubject(name string, role Role) pkix.Name {
	return pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}}
}

func (a *Authority) issueForSubject(directory string, subject pkix.Name) (Files, error) {
	template := &x509.Certificate{
		Subject:     subject,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// Without a DNS name, no standard TLS client accepts an untrusted machine's certificate for any host.
	if !slices.Contains(subject.OrganizationalUnit, string(RoleWorker)) {
		template.DNSNames = []string{subject.CommonName}
	}
	pair, err := generatePair(template, &a.pair)
	if err != nil {
		return Files{}, err
	}
	if err := a.recordIssued(pair.Leaf); err != nil {
		return Files{}, err
	}
	files := GetFiles(directory)
	if err := savePair(pair, string(files.Cert), string(files.Key)); err != nil {
		return Files{}, err
	}
	return files, a.SaveCertificate(string(files.CA))
}

// GetFiles returns the paths that Issue writes in directory.
func GetFiles(directory string) Files {
	return Files{
		CA:   config.Path(filepath.Join(directory, authorityCertName)),
		Cert: config.Path(filepath.Join(directory, "tls.crt")),
		Key:  config.Path(filepath.Join(directory, "tls.key")),
	}
}

// generatePair generates a key and its certificate, which is self-signed if issuer is nil.
func generatePair(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	// Validity starts in 1970, so that a wall clock that jumps back does not disconnect a replica.
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Now().AddDate(validityYears, 0, 0)
	switch {
	case issuer == nil:
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	case issuer.Leaf.NotAfter.Before(time.Now()):
		return tls.Certificate{}, fmt.Errorf("the authority expired at %s", issuer.Leaf.NotAfter.Format(time.RFC3339))
	case issuer.Leaf.NotAfter.Before(template.NotAfter):
		template.NotAfter = issuer.Leaf.NotAfter // No verifier accepts the certificate for longer.
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue certificate for %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, Leaf: leaf, PrivateKey: key}, err
}

func savePair(pair tls.Certificate, certPath, keyPath string) error {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(keyPath), 0o700)); err != nil {
		return err
	}
	encoded := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	if err := atomicfile.Write(keyPath, encoded, 0o600); err != nil {
		return err
	}
	return saveCertificate(pair.Leaf, certPath)
}

func saveCertificate(certificate *x509.Certificate, path string) error {
	return atomicfile.Write(path, encodeCertificate(certificate), 0o644)
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// LoadKeyPair reads a PEM certificate and its private key. It refuses a key file that every user can access.
func LoadKeyPair(certPath, keyPath string) (tls.Certificate, error) {
	certificate, certError := config.ReadText(certPath)
	key, keyError := config.ReadSecret(keyPath)
	if err := errors.Join(certError, keyError); err != nil {
		return tls.Certificate{}, fmt.Errorf("load TLS certificate: %w", err)
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return pair, fmt.Errorf("load TLS certificate %s with key %s: %w", certPath, keyPath, err)
	}
	return pair, nil
}
