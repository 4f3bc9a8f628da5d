package pki_test

import (
	"crypto/x509"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
)

// Known issue operations-11.
func TestStandardClientRefusesARevokedPublicCertificate(t *testing.T) {
	directory := t.TempDir()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, authority.Save(directory))
	path := filepath.Join(directory, pki.PublicCertName)
	require.NoError(t, authority.IssuePublic("a.example", path, path+".key"))
	require.NoError(t, authority.RevokePublic("a.example"))
	stolen, err := pki.LoadCertificate(path)
	require.NoError(t, err)
	text, err := config.ReadText(string(pki.GetFiles(directory).CA))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(text))

	_, err = stolen.Verify(x509.VerifyOptions{Roots: roots, DNSName: "a.example"})
	knownissue.ExpectFailure(t, err == nil, "a standard TLS client accepts a revoked rpc.crt")
}

// Known issue leads-3.
func TestStandardClientRefusesAPeerCertificateForAHostOfItsName(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	files, err := authority.Issue(t.TempDir(), "node-1", pki.RoleReplica)
	require.NoError(t, err)
	peer, err := pki.LoadCertificate(string(files.Cert))
	require.NoError(t, err)
	client, err := pki.LoadPublicClientConfig(files.CA)
	require.NoError(t, err)

	_, err = peer.Verify(x509.VerifyOptions{Roots: client.RootCAs, DNSName: "node-1"})
	knownissue.ExpectFailure(t, err == nil, "a standard TLS client accepts a peer certificate for a host of its name")
}
