package replica

import (
	"context"
	"encoding/json"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/adminpb"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

var errNonVoting = protocol.Errorf(protocol.ReasonNoQuorum,
	"a non-voting replica cannot change the cluster: send the request to a voter")

type adminServer struct {
	adminpb.UnimplementedAdminServer
	replica *Replica
}

func (r *Replica) registerAdmin() {
	adminpb.RegisterAdminServer(r.server.ForRole(pki.RoleOperator), adminServer{replica: r})
}

func (s adminServer) ListMembers(context.Context, *adminpb.ListMembersRequest) (*adminpb.Membership, error) {
	status, err := json.Marshal(s.replica.GetStatus())
	result := &adminpb.Membership{StatusJson: status, Addresses: map[string]string{}}
	for _, member := range s.replica.host.GetState().Members.Members {
		result.Addresses[member.Name] = member.Address
	}
	return result, err
}

func (s adminServer) AddMember(ctx context.Context, request *adminpb.Member) (*adminpb.Membership, error) {
	member := Member{Name: request.GetName(), Address: request.GetAddress(), IsNonVoting: request.GetNonVoting()}
	if size := len(request.GetSigner()); size != len(member.Signer) {
		return nil, protocol.Errorf(protocol.ReasonMalformed, "signer has %d bytes, expected 20", size)
	}
	member.Signer = protocol.Address(request.GetSigner())
	return s.editMembers(ctx, func(e memberEditor) error { return e.addMember(ctx, member) })
}

func (s adminServer) RemoveMember(ctx context.Context, request *adminpb.MemberName) (*adminpb.Membership, error) {
	var hasRevokedCertificate bool
	result, err := s.editMembers(ctx, func(e memberEditor) (err error) {
		hasRevokedCertificate, err = e.removeMember(ctx, request.GetName())
		return err
	})
	if err == nil {
		result.RevokedCertificate = hasRevokedCertificate
	}
	return result, err
}

func (s adminServer) TransferLeadership(ctx context.Context, request *adminpb.MemberName) (*adminpb.Membership, error) {
	return s.editMembers(ctx, func(e memberEditor) error {
		return e.incarnation.TransferLeadership(ctx, request.GetName())
	})
}

func (s adminServer) RevokeCertificate(ctx context.Context, request *adminpb.Certificate) (*adminpb.Membership, error) {
	serial := request.GetSerial()
	if len(serial) != len(protocol.Hash{}) || protocol.Hash(serial) == (protocol.Hash{}) {
		return nil, protocol.Errorf(protocol.ReasonMalformed, "the serial number must have 32 bytes and not be zero")
	}
	if err := s.replica.SubmitInternal(ctx, protocol.Internal{RevokeCertificate: protocol.Hash(serial)}); err != nil {
		return nil, err
	}
	return s.ListMembers(ctx, nil)
}

func (s adminServer) DownloadBackup(_ *adminpb.DownloadBackupRequest, stream adminpb.Admin_DownloadBackupServer) error {
	current, err := s.replica.host.GetIncarnation()
	if err != nil {
		return err
	}
	// A byte stream's messages have the encoding of BackupChunk.
	output := transport.NewByteStream(stream)
	return s.replica.exportBackup(stream.Context(), current, peerapi.SnapshotRequest{NeedsCommit: true}, output)
}

// editMembers runs an operation on up-to-date state, and answers with the resulting membership.
func (s adminServer) editMembers(ctx context.Context, operate func(memberEditor) error) (*adminpb.Membership, error) {
	host := s.replica.host
	if host.IsNonVoting(host.GetID()) {
		return nil, errNonVoting
	}
	current, err := host.GetReadyIncarnation()
	if err != nil {
		return nil, err
	}
	if err := current.WaitForBarrier(ctx, consensus.ScopeState); err != nil {
		return nil, err
	}
	if err := operate(memberEditor{incarnation: current, replica: s.replica}); err != nil {
		return nil, err
	}
	return s.ListMembers(ctx, nil)
}
