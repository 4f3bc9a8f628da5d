// Package pkitest issues certificates for tests.
package pkitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/pki"
)

// IssueIdentity returns a new key and its certificate from authority.
func IssueIdentity(t testing.TB, authority *pki.Authority, name string, role pki.Role) *pki.Identity {
	files, err := authority.Issue(t.TempDir(), name, role)
	require.NoError(t, err)
	identity, err := files.Load(role)
	require.NoError(t, err)
	return identity
}

// NewIdentity is IssueIdentity with a new authority.
func NewIdentity(t testing.TB, name string, role pki.Role) *pki.Identity {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return IssueIdentity(t, authority, name, role)
}
