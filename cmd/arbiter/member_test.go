package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// startAdminServer returns a client of implementation, and the directory with that client's certificate.
func startAdminServer(t *testing.T, implementation adminpb.AdminServer) (admin replica.Admin, tlsDirectory string) {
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
	adminpb.RegisterAdminServer(server.ForRole(pki.RoleOperator), implementation)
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
	admin, tlsDirectory := startAdminServer(t, staleAdminServer{})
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
	admin, _ := startAdminServer(t, staleAdminServer{})
	remaining, err := new(members.Removal).Commit(t.Context(), admin, "node-4", true)
	require.NoError(t, err)
	require.Empty(t, remaining.Members)
	_, err = new(members.Removal).Commit(t.Context(), admin, "misspelled", false)
	require.True(t, membership.IsAbsenceError(err), err)
}

// lossyAdminServer loses its reply to the first change, and refuses each later one.
type lossyAdminServer struct {
	staleAdminServer
	hasLostReply atomic.Bool
}

func (s *lossyAdminServer) answerChange() (*adminpb.Membership, error) {
	if !s.hasLostReply.Swap(true) {
		return nil, status.Error(codes.Unavailable, "error reading from server: EOF")
	}
	return nil, protocol.Errorf(protocol.ReasonMalformed, "the change is not valid any more")
}

func (s *lossyAdminServer) AddMember(context.Context, *adminpb.Member) (*adminpb.Membership, error) {
	return s.answerChange()
}

func (s *lossyAdminServer) RemoveMember(context.Context, *adminpb.MemberName) (*adminpb.Membership, error) {
	return s.answerChange()
}

func (s *lossyAdminServer) TransferLeadership(context.Context, *adminpb.MemberName) (*adminpb.Membership, error) {
	return s.answerChange()
}

func (s *lossyAdminServer) RevokeCertificate(context.Context, *adminpb.Certificate) (*adminpb.Membership, error) {
	return s.answerChange()
}

func TestAdminCommandWhoseReplyIsLostFailsOnlyWithOutcomeUnknown(t *testing.T) {
	server := new(lossyAdminServer)
	admin, tlsDirectory := startAdminServer(t, server)
	t.Chdir(t.TempDir())
	runCommand := func(line string) error {
		command := newRootCommand()
		command.Writer, command.ErrWriter = io.Discard, io.Discard
		return command.Run(t.Context(), append(strings.Fields(line), "--tls-dir", tlsDirectory))
	}
	for _, line := range []string{
		"arbiter member add --name node-5 --address 127.0.0.1:7401 --signer " + protocol.Address{1}.Hex(),
		"arbiter member remove --name node-4",
		"arbiter member transfer --name node-4",
		"arbiter certificate revoke --serial " + protocol.Hash{1}.Hex(),
	} {
		for _, peerCount := range []int{1, 2} { // With two, the same attempt gets the refusal.
			server.hasLostReply.Store(false)
			line := line + strings.Repeat(" --peer "+admin.Addresses[0], peerCount)
			err := runCommand(line)
			assert.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err), "%s: %v", line, err)
			err = runCommand(line)
			assert.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err), "%s: %v", line, err)
		}
	}
}
