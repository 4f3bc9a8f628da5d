package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
)

// The names of the public API's files in the directory of a replica or a rollup node.
const (
	PublicCertName = "rpc.crt"
	PublicKeyName  = "rpc.key"
)

// PublicFiles is the certificate of a public API.
type PublicFiles struct {
	Cert config.Path `toml:"cert" comment:"PEM certificate chain."`
	Key  config.Path `toml:"key" comment:"PEM private key."`
}

// Validate accepts the zero value, which means no TLS.
func (f PublicFiles) Validate(table string) error {
	if f == (PublicFiles{}) {
		return nil
	}
	return errors.Join(config.CheckRequired(table+".cert", f.Cert), config.CheckRequired(table+".key", f.Key))
}

// Load returns nil for the zero value.
func (f PublicFiles) Load() (*tls.Certificate, error) {
	if f == (PublicFiles{}) {
		return nil, nil
	}
	pair, err := LoadKeyPair(string(f.Cert), string(f.Key))
	return &pair, err
}

// IssuePublic writes a server certificate for a public API at host, which standard TLS clients verify by address.
// It has no role, so it grants no access to a mutual TLS link.
func (a *Authority) IssuePublic(host, certPath, keyPath string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: host},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if generation := a.revokedHosts.getGeneration(host); generation > 0 {
		template.Subject.SerialNumber = strconv.Itoa(generation)
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	pair, err := generatePair(template, &a.pair)
	if err != nil {
		return err
	}
	return savePair(pair, certPath, keyPath)
}

// RenewPublic replaces the public API's certificate in directory, if there is one from this authority.
func (a *Authority) RenewPublic(directory string) error {
	certPath := filepath.Join(directory, PublicCertName)
	old, err := LoadCertificate(certPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || old.CheckSignatureFrom(a.pair.Leaf) != nil {
		return err
	}
	return a.IssuePublic(GetName(old), certPath, filepath.Join(directory, PublicKeyName))
}

// SaveCertificate writes the authority's certificate and its revoked hosts, without its key.
func (a *Authority) SaveCertificate(path string) error {
	return atomicfile.Write(path, append(encodeCertificate(a.pair.Leaf), a.revokedHosts.encodePEM()...), 0o644)
}

// LoadPublicClientConfig returns a client configuration that trusts only the certificates in the PEM file at caPath.
// It refuses those that the file revokes, and those with a role, whose DNS name is an instance and not a host.
// For an empty caPath it trusts the system's root certificates.
func LoadPublicClientConfig(caPath config.Path) (*tls.Config, error) {
	return loadPublicClientConfig(caPath, x509.NewCertPool())
}

// LoadRollupClientConfig is LoadPublicClientConfig that always trusts the system's root certificates too, because a
// list of rollup nodes can include a provider's.
func LoadRollupClientConfig(caPath config.Path) (*tls.Config, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's root certificates: %w", err)
	}
	return loadPublicClientConfig(caPath, roots)
}

func loadPublicClientConfig(caPath config.Path, roots *x509.CertPool) (*tls.Config, error) {
	if caPath == "" {
		return &tls.Config{}, nil
	}
	rootsError := appendRoots(roots, caPath)
	hosts, hostsError := loadRevokedHosts(string(caPath))
	checkServer := func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		if role := GetRole(certificate); slices.Contains(Roles, role) {
			return fmt.Errorf("%w: %s has role %s, expected none for a public API",
				ErrWrongRole, GetName(certificate), role)
		}
		return hosts.checkGeneration(certificate)
	}
	return &tls.Config{RootCAs: roots, VerifyConnection: checkServer}, cmp.Or(rootsError, hostsError)
}

func appendRoots(roots *x509.CertPool, path config.Path) error {
	certificates, err := config.ReadText(string(path))
	if err != nil {
		return fmt.Errorf("load CA certificate: %w", err)
	}
	if !roots.AppendCertsFromPEM(certificates) {
		return fmt.Errorf("load CA certificate: %s holds no PEM certificate", path)
	}
	return nil
}
