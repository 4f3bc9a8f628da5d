package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func newTestAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.Save(directory))
	authority, err = LoadAuthority(directory)
	require.NoError(t, err)
	return authority
}

func issueIdentity(t *testing.T, authority *Authority, name string, role Role) *Identity {
	files, err := authority.Issue(t.TempDir(), name, role)
	require.NoError(t, err)
	identity, err := files.Load(role)
	require.NoError(t, err)
	return identity
}

// runHandshake returns the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var server errgroup.Group
	server.Go(func() error {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		defer connection.Close()
		return tls.Server(connection, serverConfig).Handshake()
	})
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err == nil {
		defer connection.Close()
	}
	return errors.Join(err, server.Wait())
}

func TestHandshakeRequiresAuthorityRoleAndName(t *testing.T) {
	authority := newTestAuthority(t)
	replica, operator := issueIdentity(
		t,
		authority,
		"node-1",
		RoleReplica,
	), issueIdentity(
		t,
		authority,
		"operator",
		RoleOperator,
	)
	foreign := issueIdentity(t, newTestAuthority(t), "node-1", RoleReplica)
	foreign.roots = replica.roots
	server := replica.NewServerConfig(RoleReplica, RoleOperator)

	assert.NoError(t, runHandshake(t, server, operator.NewClientConfig(RoleReplica, "node-1")))
	assert.NoError(t, runHandshake(t, server, operator.NewClientConfig(RoleReplica, "")))
	assert.Error(t, runHandshake(t, server, operator.NewClientConfig(RoleReplica, "node-2")), "server name")
	assert.ErrorIs(t, runHandshake(t, server, operator.NewClientConfig(RoleExecutor, "")), ErrWrongRole)
	assert.ErrorIs(t, runHandshake(t, replica.NewServerConfig(RoleReplica), operator.NewClientConfig(RoleReplica, "")),
		ErrWrongRole)
	assert.Error(t, runHandshake(t, server, foreign.NewClientConfig(RoleReplica, "")), "client of another authority")
	assert.Error(t, runHandshake(t, foreign.NewServerConfig(RoleOperator), operator.NewClientConfig(RoleReplica, "")),
		"server of another authority")
	assert.Error(t, runHandshake(t, server, &tls.Config{RootCAs: replica.roots, ServerName: "node-1"}),
		"no client certificate")
}

func TestPublicCertificateIsVerifiedByAddressAndHasNoRole(t *testing.T) {
	authority, files := newTestAuthority(t), GetFiles(t.TempDir())
	require.NoError(t, authority.SaveCertificate(string(files.CA)))
	client, err := LoadPublicClientConfig(files.CA)
	require.NoError(t, err)
	for host, isValid := range map[string]bool{"127.0.0.1": true, "node.example": false} {
		require.NoError(t, authority.IssuePublic(host, string(files.Cert), string(files.Key)))
		pair, err := LoadKeyPair(string(files.Cert), string(files.Key))
		require.NoError(t, err)
		assert.Equal(
			t,
			isValid,
			runHandshake(t, &tls.Config{Certificates: []tls.Certificate{pair}}, client) == nil,
			host,
		)
		_, err = files.Load(RoleReplica)
		assert.ErrorIs(t, err, ErrWrongRole)
	}
}

func TestPublicClientRefusesAPeerCertificateWithTheHostName(t *testing.T) {
	files, err := newTestAuthority(t).Issue(t.TempDir(), "node-1", RoleReplica)
	require.NoError(t, err)
	pair, err := LoadKeyPair(string(files.Cert), string(files.Key))
	require.NoError(t, err)
	client, err := LoadPublicClientConfig(files.CA)
	require.NoError(t, err)
	client.ServerName = "node-1"
	require.ErrorContains(t, runHandshake(t, &tls.Config{Certificates: []tls.Certificate{pair}}, client), "public API")
}
