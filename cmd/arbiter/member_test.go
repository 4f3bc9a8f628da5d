package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/replica/adminpb"
	"arbiter/internal/ops/members"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// staleAdminServer lists node-4, as a replica that lags does, and refuses each removal, as a current one then does.
type staleAdminServer struct {
	adminpb.UnimplementedAdminServer
}

func (staleAdminServer) ListMembers(context.Context, *adminpb.ListMembersRequest) (*adminpb.Membership, error) {
	encoded, err := json.Marshal(protocol.Status{Members: []protocol.Member{{Name: "node-4"}}})
	return &adminpb.Membership{StatusJson: encoded}, err
}

func (staleAdminServer) RemoveMember(_ context.Context, request *adminpb.MemberName) (*adminpb.Membership, error) {
	removal := membership.Change{Kind: raftpb.ConfChangeRemoveNode, Member: membership.Member{Name: request.GetName()}}
	_, err := new(membership.Record).Preview(removal)
	return nil, err
}

func (staleAdminServer) RevokeCertificate(context.Context, *adminpb.Certificate) (*adminpb.Membership, error) {
	return &adminpb.Membership{StatusJson: []byte("{}")}, nil
}

// startAdminServer returns a client of a staleAdminServer, and the directory with that client's certificate.
func startAdminServer(t *testing.T) (admin replica.Admin, tlsDirectory string) {
	directory := t.TempDir()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	issueIdentity := func(role pki.Role) *pki.Identity {
		files, err := authority.Issue(filepath.Join(directory, string(role)), string(role), role)
		require.NoError(t, err)
		identity, err := files.Load(role)
		require.NoError(t, err)
		return identity
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer()
	adminpb.RegisterAdminServer(server.ForRole(pki.RoleOperator), staleAdminServer{})
	serverConfig := issueIdentity(pki.RoleReplica).NewServerConfig(pki.RoleOperator)
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener, serverConfig)) })
	admin = replica.Admin{
		Addresses: []string{listener.Addr().String()},
		TLS:       issueIdentity(pki.RoleOperator).NewClientConfig(pki.RoleReplica, ""),
	}
	return admin, filepath.Join(directory, string(pki.RoleOperator))
}

func TestAdminCommandThatHasActedFailsOnlyWithOutcomeUnknown(t *testing.T) {
	admin, tlsDirectory := startAdminServer(t)
	t.Chdir(t.TempDir())
	require.NoError(t, config.SaveGenesis("genesis.toml", nodetest.NewDeployment(t).Domain.Genesis))
	require.NoError(t, os.WriteFile("deployment.json", []byte("damaged"), 0o600))
	for _, arguments := range [][]string{
		{"arbiter", "member", "remove", "--name", "node-4"},
		{"arbiter", "certificate", "revoke", "--serial", protocol.Hash{1}.Hex()},
	} {
		command := newRootCommand()
		command.Writer, command.ErrWriter = io.Discard, io.Discard
		err := command.Run(t.Context(), append(arguments, "--peer", admin.Addresses[0], "--tls-dir", tlsDirectory))
		require.ErrorContains(t, err, "the cluster keeps this command's changes")
		require.NotErrorIs(t, err, context.DeadlineExceeded)
		assert.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err), "%v: %v", arguments, err)
	}
}

func TestRepeatedRemovalSucceedsAlthoughAStaleReplicaListsTheMember(t *testing.T) {
	admin, _ := startAdminServer(t)
	remaining, err := new(members.Removal).Commit(t.Context(), admin, "node-4", true)
	require.NoError(t, err)
	require.Empty(t, remaining.Members)
	_, err = new(members.Removal).Commit(t.Context(), admin, "misspelled", false)
	require.True(t, membership.IsAbsenceError(err), err)
}
