package pki

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalCoversThePublicCertificateAndEndsWithTheAuthority(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	directory := t.TempDir()
	files, err := authority.IssueNonVoting(directory, "node-4")
	require.NoError(t, err)
	publicPath := filepath.Join(directory, PublicCertName)
	require.NoError(t, authority.IssuePublic("a.example", publicPath, filepath.Join(directory, PublicKeyName)))

	tomorrow := time.Now().Add(24 * time.Hour)
	authority.pair.Leaf.NotAfter = tomorrow
	_, err = authority.Renew(directory)
	require.NoError(t, err)
	for path, name := range map[string]string{string(files.Cert): "node-4", publicPath: "a.example"} {
		renewed, err := LoadCertificate(path)
		require.NoError(t, err)
		require.WithinDuration(t, tomorrow, renewed.NotAfter, time.Second, path)
		require.NoError(t, renewed.VerifyHostname(name))
		require.Equal(t, path != publicPath, IsNonVoting(renewed), path)
	}

	authority.pair.Leaf.NotAfter = time.Now().Add(-time.Hour)
	_, err = authority.Renew(directory)
	require.ErrorContains(t, err, "the authority expired")
}

func TestRenewalKeepsThePublicCertificateOfAnotherAuthority(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	public, err := NewAuthority()
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = authority.Issue(directory, "node-1", RoleReplica)
	require.NoError(t, err)
	publicPath := filepath.Join(directory, PublicCertName)
	require.NoError(t, public.IssuePublic("a.example", publicPath, filepath.Join(directory, PublicKeyName)))

	_, err = authority.Renew(directory)
	require.NoError(t, err)
	kept, err := LoadCertificate(publicPath)
	require.NoError(t, err)
	require.NoError(t, kept.CheckSignatureFrom(public.pair.Leaf))
}
