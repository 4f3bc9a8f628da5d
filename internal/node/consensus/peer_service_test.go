package consensus

import (
	"context"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func TestNameIsNonVotingUntilItsCertificateIsRevoked(t *testing.T) {
	const name = "member"
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	loadCertificate := func(files pki.Files, err error) *x509.Certificate {
		require.NoError(t, err)
		certificate, err := pki.LoadCertificate(string(files.Cert))
		require.NoError(t, err)
		return certificate
	}
	nonVoting := loadCertificate(authority.IssueNonVoting(t.TempDir(), name))
	voting := loadCertificate(authority.Issue(t.TempDir(), name, pki.RoleReplica))
	var revoked []protocol.Hash
	options := Options{GetRevokedCertificates: func() []protocol.Hash { return revoked }}
	host := &Host{dependencies: &dependencies{options: options, publisher: newPublisher()}}
	require.NoError(t, host.CheckCertificate(nonVoting))
	require.NoError(t, host.CheckCertificate(voting))
	require.True(t, host.IsNonVoting(membership.ComputeID(name)))

	revoked = append(revoked, pki.GetSerial(nonVoting))
	require.NoError(t, host.CheckCertificate(voting))
	require.Error(t, host.CheckCertificate(nonVoting))
	require.False(t, host.IsNonVoting(membership.ComputeID(name)))
}

// A stream that stayed open would discard its next message, such as a proposal once its receiver is the leader.
func TestIdleStreamEndsWithTheIncarnationOfItsReceiver(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		sender, receiver := cluster.nodes[0], cluster.nodes[1]
		client, err := sender.GetPeers().Find(receiver.GetID()).Dial()
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		stream, _, err := client.OpenRaftStream(ctx, sender.getIncarnation().router.sender.Handshake)
		require.NoError(t, err)
		require.NoError(t, receiver.Rebuild(ctx, func(*storage.Directory) error { return nil }))
		require.ErrorContains(t, stream.WaitForEnd(), ErrIncarnationEnded.Error())
	})
}
