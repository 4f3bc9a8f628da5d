package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
)

// revokedHostType is the type of a PEM block that follows the authority's certificate, and holds a host name. Other
// readers of that file skip it.
const revokedHostType = "ARBITER REVOKED HOST"

// revokedHosts has one element for each revocation of a host's public certificates. A client can't ask the server for
// this list, so it is part of the file by which the client trusts the authority.
//
// The subject of a public certificate has the generation of its host at the time of issue. A revocation therefore also
// covers the certificates that a renewal has overwritten.
type revokedHosts []string

func loadRevokedHosts(caPath string) (hosts revokedHosts, err error) {
	text, err := config.ReadText(caPath)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == revokedHostType {
			hosts = append(hosts, string(block.Bytes))
		}
	}
	return hosts, err
}

func (r revokedHosts) encodePEM() (text []byte) {
	for _, host := range r {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: revokedHostType, Bytes: []byte(host)})...)
	}
	return text
}

// getGeneration returns the number of the host's revocations.
func (r revokedHosts) getGeneration(host string) (generation int) {
	for _, revoked := range r {
		if strings.EqualFold(revoked, host) {
			generation++
		}
	}
	return generation
}

// checkGeneration returns ErrRevoked if the authority issued certificate before the last revocation of its host.
func (r revokedHosts) checkGeneration(certificate *x509.Certificate) error {
	generation, _ := strconv.Atoi(certificate.Subject.SerialNumber) // It is absent in generation 0.
	if certificate.Issuer.CommonName == authorityName && generation < r.getGeneration(GetName(certificate)) {
		return fmt.Errorf("%w: %q has a certificate from before its compromise", ErrRevoked, GetName(certificate))
	}
	return nil
}

// RevokePublic revokes every certificate that IssuePublic has written for host. A client refuses them once its file is
// from SaveCertificate or AppendRevokedHost.
func (a *Authority) RevokePublic(host string) error {
	a.revokedHosts = append(a.revokedHosts, host)
	return a.SaveCertificate(filepath.Join(a.directory, authorityCertName))
}

// AppendRevokedHost adds a revocation to an existing copy of the authority's file, which may have other certificates.
func AppendRevokedHost(caPath, host string) error {
	text, err := config.ReadText(caPath)
	if err != nil {
		return err
	}
	return atomicfile.Write(caPath, fmt.Appendf(text, "\n%s", revokedHosts{host}.encodePEM()), 0o644)
}
