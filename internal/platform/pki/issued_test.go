package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func TestRenewalKeepsTheHolderAndBothSerialsAreKnown(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	holderDirectory, authorityDirectory := t.TempDir(), t.TempDir()
	files, err := authority.Issue(holderDirectory, "prover-1", pki.RoleProver)
	require.NoError(t, err)
	old, err := pki.LoadCertificate(string(files.Cert))
	require.NoError(t, err)

	require.NoError(t, authority.Save(authorityDirectory))
	authority, err = pki.LoadAuthority(authorityDirectory)
	require.NoError(t, err)
	_, err = authority.Renew(holderDirectory)
	require.NoError(t, err)
	identity, err := files.Load(pki.RoleProver)
	require.NoError(t, err)
	require.Equal(t, "prover-1", identity.Name)

	renewed, err := pki.LoadCertificate(string(files.Cert))
	require.NoError(t, err)
	require.NotEqual(t, old.PublicKey, renewed.PublicKey)
	revoked := []protocol.Hash{pki.GetSerial(old)}
	require.ErrorIs(t, pki.CheckNotRevoked(old, revoked), pki.ErrRevoked)
	require.NoError(t, pki.CheckNotRevoked(renewed, revoked))
	issued, err := pki.ListIssued(authorityDirectory)
	require.NoError(t, err)
	require.ElementsMatch(t, []any{old, renewed}, issued)

	other, err := pki.NewAuthority()
	require.NoError(t, err)
	_, err = other.Renew(holderDirectory)
	require.ErrorContains(t, err, "not from this authority")
	_, err = pki.LoadCertificate(string(files.Key))
	require.ErrorContains(t, err, "does not start with a PEM certificate")
}

func issueCertificate(t *testing.T, authority *pki.Authority, role pki.Role) (*pki.Identity, *x509.Certificate) {
	files, err := authority.Issue(t.TempDir(), "holder", role)
	require.NoError(t, err)
	identity, err := files.Load(role)
	require.NoError(t, err)
	certificate, err := pki.LoadCertificate(string(files.Cert))
	require.NoError(t, err)
	return identity, certificate
}

func TestIssuedCertificatesAreListedOldestFirst(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.Save(directory))
	var expected []*x509.Certificate
	for index := range int64(20) {
		_, certificate := issueCertificate(t, authority, pki.RoleProver)
		expected = append(expected, certificate)
		earlierName := fmt.Sprintf("%x.crt", certificate.SerialNumber)
		paths, _ := filepath.Glob(filepath.Join(directory, "issued", "*"+earlierName))
		require.Len(t, paths, 1)
		if index < 8 { // These are the files of an earlier version.
			require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Unix(100+index, 0)))
			require.NoError(t, os.Rename(paths[0], filepath.Join(directory, "issued", earlierName)))
		} else { // A copy of the directory has changed the times.
			require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Unix(100-index, 0)))
		}
	}
	issued, err := pki.ListIssued(directory)
	require.NoError(t, err)
	require.Equal(t, expected, issued)
}

func TestClientConfigRefusesARevokedServer(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	operator, _ := issueCertificate(t, authority, pki.RoleOperator)
	_, server := issueCertificate(t, authority, pki.RoleReplica)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{server}}
	require.NoError(t, operator.NewClientConfig(pki.RoleReplica, "").VerifyConnection(state))
	operator.RevokedSerials = []protocol.Hash{pki.GetSerial(server)}
	require.ErrorIs(t, operator.NewClientConfig(pki.RoleReplica, "").VerifyConnection(state), pki.ErrRevoked)
}

func TestRevocationWithoutEffectIsRefused(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	operator, own := issueCertificate(t, authority, pki.RoleOperator)
	require.NoError(t, operator.CheckRevocable(own))

	other, err := pki.NewAuthority()
	require.NoError(t, err)
	_, foreign := issueCertificate(t, other, pki.RoleProver)
	require.ErrorContains(t, operator.CheckRevocable(foreign), "not valid in this deployment")

	path := filepath.Join(t.TempDir(), pki.PublicCertName)
	require.NoError(t, authority.IssuePublic("a.example", path, path+".key"))
	public, err := pki.LoadCertificate(path)
	require.NoError(t, err)
	require.ErrorContains(t, operator.CheckRevocable(public), "has no role")
}
