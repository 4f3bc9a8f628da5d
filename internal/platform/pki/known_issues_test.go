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

func TestStolenPublicCertificateCanBeRevoked(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	operator, _ := issueCertificate(t, authority, pki.RoleOperator)
	path := filepath.Join(t.TempDir(), pki.PublicCertName)
	require.NoError(t, authority.IssuePublic("a.example", path, path+".key"))
	require.NoError(t, authority.SaveCertificate(path+".ca"))
	stolen, err := pki.LoadCertificate(path)
	require.NoError(t, err)
	clientConfig, err := pki.LoadPublicClientConfig(config.Path(path + ".ca"))
	require.NoError(t, err)
	_, err = stolen.Verify(x509.VerifyOptions{Roots: clientConfig.RootCAs, DNSName: "a.example"})
	require.NoError(t, err)

	knownissue.ExpectFailure(t, operator.CheckRevocable(stolen) != nil,
		"operations-11: clients accept a stolen rpc.crt, and it can't be revoked")
}
