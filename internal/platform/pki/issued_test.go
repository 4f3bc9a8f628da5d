package pki_test

import (
	"testing"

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
