package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Role is what the holder of a certificate is authorized to do.
type Role string

// The certificate roles.
const (
	RoleReplica  Role = "replica"
	RoleOperator Role = "operator"
	RoleExecutor Role = "executor"
	RoleProver   Role = "prover"
	// RoleWorker is shared by all of a deployment's workers, which are not trusted.
	RoleWorker Role = "worker"
)

// Roles lists every role.
var Roles = []Role{RoleOperator, RoleReplica, RoleProver, RoleExecutor, RoleRollup, RoleWorker}

// nonVotingMark is the organization in a non-voting replica's certificate. It is no role, which the releases before
// rule version 3 would refuse.
const nonVotingMark = "non-voting"

// ErrWrongRole means that a valid certificate has a role other than the required ones.
var ErrWrongRole = errors.New("wrong certificate role")

// Files refers to one holder's TLS files.
type Files struct {
	CA   config.Path `toml:"ca" comment:"Certificate of the deployment's certificate authority."`
	Cert config.Path `toml:"cert" comment:"Certificate that this process presents."`
	Key  config.Path `toml:"key" comment:"Private key of the certificate."`
}

// Identity is a loaded certificate and the authority that it trusts.
type Identity struct {
	// Name is the holder's name.
	Name string
	// RevokedSerials are the certificates that NewClientConfig refuses. A service's list grows, so it checks its own.
	RevokedSerials []protocol.Hash
	pair           tls.Certificate
	roots          *x509.CertPool
}

// Validate returns an error that names the missing field of the TOML table.
func (f Files) Validate(table string) error {
	return cmp.Or(
		config.CheckRequired(table+".ca", f.CA),
		config.CheckRequired(table+".cert", f.Cert),
		config.CheckRequired(table+".key", f.Key),
	)
}

// Load reads the files, and checks that the certificate is unexpired, is from the authority and has the role.
func (f Files) Load(role Role) (*Identity, error) {
	pair, err := LoadKeyPair(string(f.Cert), string(f.Key))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	err = appendRoots(roots, f.CA)
	if err != nil {
		return nil, err
	}
	identity := &Identity{Name: GetName(pair.Leaf), pair: pair, roots: roots}
	if err := identity.verifyCertificate(pair.Leaf, "", role); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Cert, err)
	}
	return identity, nil
}

// NewServerConfig returns a configuration that accepts only clients with one of the roles.
func (i *Identity) NewServerConfig(clientRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.pair},
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ClientCAs:    i.roots,
		VerifyConnection: func(state tls.ConnectionState) error {
			return checkRole(state.PeerCertificates[0], clientRoles...)
		},
	}
}

// NewClientConfig returns a configuration that accepts only a server with the role and the name.
// An empty serverName accepts every holder of the role.
func (i *Identity) NewClientConfig(serverRole Role, serverName string) *tls.Config {
	return i.newClientConfig(serverName, serverRole)
}

// NewClientConfigForRoles returns a configuration that accepts every server with one of the roles.
func (i *Identity) NewClientConfigForRoles(serverRoles ...Role) *tls.Config {
	return i.newClientConfig("", serverRoles...)
}

func (i *Identity) newClientConfig(serverName string, serverRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{i.pair},
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection verifies the chain, the role and the name.
		VerifyConnection: func(state tls.ConnectionState) error {
			server := state.PeerCertificates[0]
			err := i.verifyCertificate(server, serverName, serverRoles...)
			return cmp.Or(err, CheckNotRevoked(server, i.RevokedSerials))
		},
	}
}

// GetName returns the name of a certificate's holder.
func GetName(certificate *x509.Certificate) string { return certificate.Subject.CommonName }

// GetRole returns the role of a certificate's holder, or "" if it has none.
func GetRole(certificate *x509.Certificate) Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Role(units[0])
	}
	return ""
}

// IsNonVoting reports whether a certificate is from Authority.IssueNonVoting.
func IsNonVoting(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.Subject.Organization, nonVotingMark)
}

func (i *Identity) verifyCertificate(certificate *x509.Certificate, name string, roles ...Role) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: i.roots, DNSName: name}); err != nil {
		return err
	}
	return checkRole(certificate, roles...)
}

func checkRole(certificate *x509.Certificate, roles ...Role) error {
	if role := GetRole(certificate); !slices.Contains(roles, role) {
		return fmt.Errorf("%w: %q has role %q, expected %q", ErrWrongRole, GetName(certificate), role, roles)
	}
	return nil
}
