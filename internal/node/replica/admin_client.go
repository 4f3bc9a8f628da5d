package replica

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/node/replica/adminpb"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const (
	// adminCallTimeout covers a transfer of the leadership, the collection of signatures and a commit.
	adminCallTimeout = 20 * time.Second
	// connectStagger is the time after which the next address is tried beside one that has not answered.
	connectStagger = time.Second
)

// lostReplyCodes are the results of a call that was interrupted, and so may have reached the replica.
var lostReplyCodes = []codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal}

// Membership is the status of the replica that answered, with the peer addresses, which only operators see.
type Membership struct {
	protocol.Status
	Addresses map[string]string `json:"addresses"`
	// HasRevokedCertificate is set in the result of a removal that has revoked a certificate.
	HasRevokedCertificate bool `json:"-"`
}

// Admin is an operator's client. Each request goes to the first replica that can serve it.
type Admin struct {
	// Addresses are peer listeners, as host:port.
	Addresses []string
	// TLS presents an operator's certificate and accepts any replica's.
	TLS *tls.Config
	// dialer is nil for TCP.
	dialer transport.Dialer
}

// List returns one replica's view, even if the cluster has no majority.
func (a Admin) List(ctx context.Context) (Membership, error) {
	return callAdmin(ctx, a, adminpb.AdminClient.ListMembers, &adminpb.ListMembersRequest{})
}

// Add adds a learner. The leader makes it a voter once it has caught up, unless it is non-voting.
func (a Admin) Add(ctx context.Context, member Member) (Membership, error) {
	return requestChange(ctx, a, adminpb.AdminClient.AddMember, &adminpb.Member{
		Name: member.Name, Address: member.Address, Signer: member.Signer[:], NonVoting: member.IsNonVoting,
	})
}

// Remove removes a member, and revokes the TLS certificate that it has presented last to the called replica's process.
// The governors must have approved the removal of a voter.
func (a Admin) Remove(ctx context.Context, name string) (Membership, error) {
	return requestChange(ctx, a, adminpb.AdminClient.RemoveMember, &adminpb.MemberName{Name: name})
}

// RevokeCertificate makes the deployment refuse the TLS certificate with the serial number, for good.
func (a Admin) RevokeCertificate(ctx context.Context, serial protocol.Hash) error {
	_, err := requestChange(ctx, a, adminpb.AdminClient.RevokeCertificate, &adminpb.Certificate{Serial: serial[:]})
	return err
}

// TransferLeadership makes a voter the leader.
func (a Admin) TransferLeadership(ctx context.Context, name string) (Membership, error) {
	return requestChange(ctx, a, adminpb.AdminClient.TransferLeadership, &adminpb.MemberName{Name: name})
}

// Backup passes save a snapshot (see storage.ReadSnapshot) with every write acknowledged before the call.
// If save fails, it is called again with the next replica's.
func (a Admin) Backup(ctx context.Context, save func(snapshot io.Reader) error) error {
	return a.tryEach(ctx, func(connection *grpc.ClientConn) error {
		stream, err := adminpb.NewAdminClient(connection).DownloadBackup(ctx, &adminpb.DownloadBackupRequest{})
		if err != nil {
			return err
		}
		return save(transport.NewByteStream(stream))
	})
}

type adminMethod[T any] = func(adminpb.AdminClient, context.Context, T, ...grpc.CallOption) (*adminpb.Membership, error)

// requestChange is callAdmin for a request that acts. Once any replica can have executed it, each error has the reason
// outcome_unknown, also another replica's refusal of the repetition.
func requestChange[T any](ctx context.Context, a Admin, method adminMethod[T], request T) (Membership, error) {
	var mayHaveActed bool
	observeCall := func(
		client adminpb.AdminClient, ctx context.Context, request T, options ...grpc.CallOption,
	) (*adminpb.Membership, error) {
		response, err := method(client, ctx, request, options...)
		mayHaveActed = mayHaveActed || protocol.GetReason(err) == protocol.ReasonOutcomeUnknown ||
			slices.Contains(lostReplyCodes, status.Code(err))
		return response, err
	}
	result, err := callAdmin(ctx, a, observeCall, request)
	if err != nil && mayHaveActed && protocol.GetReason(err) != protocol.ReasonOutcomeUnknown {
		err = protocol.WrapUnknownOutcome(err, "a replica may have made the change")
	}
	return result, err
}

func callAdmin[T any](ctx context.Context, a Admin, method adminMethod[T], request T) (Membership, error) {
	var result Membership
	err := a.tryEach(ctx, func(connection *grpc.ClientConn) error {
		ctx, cancel := context.WithTimeout(ctx, adminCallTimeout)
		defer cancel()
		response, err := method(adminpb.NewAdminClient(connection), ctx, request)
		if err != nil {
			return err
		}
		result.Addresses = response.GetAddresses()
		result.HasRevokedCertificate = response.GetRevokedCertificate()
		return json.Unmarshal(response.GetStatusJson(), &result.Status)
	})
	return result, err
}

type adminConnection struct {
	address    string
	connection *grpc.ClientConn
	err        error
}

// tryEach makes one attempt at a time, on the replicas in the order in which they answer.
func (a Admin) tryEach(ctx context.Context, attempt func(*grpc.ClientConn) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make(chan adminConnection, len(a.Addresses))
	untried := a.Addresses
	failures := errors.New("no replica served the request")
	for failedCount := 0; failedCount < len(a.Addresses); {
		if len(untried) > 0 {
			go func(address string) { connections <- a.connect(ctx, address) }(untried[0])
			untried = untried[1:]
		}
		var next adminConnection
		select {
		case next = <-connections:
		case <-time.After(connectStagger):
			continue
		}
		err := next.err
		if err == nil {
			err = attempt(next.connection)
		}
		if reason := protocol.GetReason(err); err == nil || (reason != "" && !reason.IsRetryable()) {
			return err
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", next.address, err))
		failedCount++
	}
	return failures
}

// connect returns a connection on which the replica has answered. It is closed when ctx ends.
func (a Admin) connect(ctx context.Context, address string) adminConnection {
	connection, err := a.dialer.Dial(address, a.TLS)
	if err != nil {
		return adminConnection{address: address, err: err}
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	callContext, cancel := context.WithTimeout(ctx, adminCallTimeout)
	defer cancel()
	_, err = adminpb.NewAdminClient(connection).ListMembers(callContext, &adminpb.ListMembersRequest{})
	if status.Code(err) == codes.Unimplemented {
		err = errors.New("the replica runs an earlier version: upgrade it, or use that version's arbiter command")
	}
	return adminConnection{address, connection, err}
}
