package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// ErrRevoked means that a certificate is in the deployment's revocation list.
var ErrRevoked = errors.New("certificate revoked")

// GetSerial returns a certificate's serial number in the form of protocol.Rules.RevokedCertificates.
// Unlike a hash of the certificate, it does not change if the holder re-encodes the authority's ECDSA signature.
func GetSerial(certificate *x509.Certificate) protocol.Hash {
	return common.BigToHash(certificate.SerialNumber)
}

// CheckNotRevoked returns ErrRevoked if revokedSerials has the certificate's serial number.
func CheckNotRevoked(certificate *x509.Certificate, revokedSerials []protocol.Hash) error {
	if serial := GetSerial(certificate); slices.Contains(revokedSerials, serial) {
		return fmt.Errorf("%w: %q with serial %s", ErrRevoked, GetName(certificate), serial)
	}
	return nil
}

// CheckRevocable returns an error unless the services of the identity's deployment would refuse certificate because of
// its revocation.
func (i *Identity) CheckRevocable(certificate *x509.Certificate) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: i.roots}); err != nil {
		return fmt.Errorf("the certificate of %q is not valid in this deployment: %w", GetName(certificate), err)
	}
	if GetRole(certificate) == "" {
		return fmt.Errorf("the certificate of %q has no role, and its clients read no revocation list: "+
			"if it is a stolen %s, run arbiter init --replace-host or --remove with --compromised",
			GetName(certificate), PublicCertName)
	}
	return nil
}

// LoadCertificate reads the first certificate of a PEM file. It does not verify it.
func LoadCertificate(path string) (*x509.Certificate, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate: %w", err)
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != "CERTIFICATE" {
		return nil, fmt.Errorf("load TLS certificate: %s does not start with a PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %s: %w", path, err)
	}
	return certificate, nil
}
