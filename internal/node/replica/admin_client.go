package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const adminCallTimeout = 2 * proposalTimeout

var (
	listMethod     = transport.Method[struct{}, Membership]{Name: "/arbiter.Admin/List", Role: pki.RoleOperator}
	addMethod      = transport.Method[Member, Membership]{Name: "/arbiter.Admin/Add", Role: pki.RoleOperator}
	removeMethod   = transport.Method[string, Membership]{Name: "/arbiter.Admin/Remove", Role: pki.RoleOperator}
	transferMethod = transport.Method[string, Membership]{Name: "/arbiter.Admin/Transfer", Role: pki.RoleOperator}
	backupMethod   = transport.Method[snapshotRequest, struct{}]{Name: "/arbiter.Admin/Backup", Role: pki.RoleOperator}
)

// Membership is the status of the replica that answered, with the peer addresses, which only operators see.
type Membership struct {
	protocol.Status
	Addresses map[string]string `json:"addresses"`
}

// Admin is an operator's client. Each request goes to the first replica that can serve it.
type Admin struct {
	// Addresses are peer listeners, as host:port.
	Addresses []string
	// TLS presents an operator's certificate and accepts any replica's.
	TLS *tls.Config
}

// List returns one replica's view, even if the cluster has no majority.
func (a Admin) List(ctx context.Context) (Membership, error) {
	return callAdmin(ctx, a, listMethod, struct{}{})
}

// Add adds a learner. The leader makes it a voter once it has caught up.
func (a Admin) Add(ctx context.Context, member Member) (Membership, error) {
	return callAdmin(ctx, a, addMethod, member)
}

// Remove removes a member, unless the remaining ready voters would be no majority.
func (a Admin) Remove(ctx context.Context, name string) (Membership, error) {
	return callAdmin(ctx, a, removeMethod, name)
}

// TransferLeadership makes a voter the leader.
func (a Admin) TransferLeadership(ctx context.Context, name string) (Membership, error) {
	return callAdmin(ctx, a, transferMethod, name)
}

// Backup passes save a snapshot (see storage.ReadSnapshot) with every write acknowledged before the call.
// If save fails, it is called again with the next replica's.
func (a Admin) Backup(ctx context.Context, save func(snapshot io.Reader) error) error {
	return a.tryEach(func(connection *grpc.ClientConn) error {
		stream, err := backupMethod.Open(ctx, connection, snapshotRequest{NeedsCommit: true})
		if err != nil {
			return err
		}
		return save(transport.NewByteStream(stream))
	})
}

func callAdmin[T any](ctx context.Context, a Admin, method transport.Method[T, Membership], request T) (Membership, error) {
	var membership Membership
	err := a.tryEach(func(connection *grpc.ClientConn) (err error) {
		ctx, cancel := context.WithTimeout(ctx, adminCallTimeout)
		defer cancel()
		membership, err = method.Call(ctx, connection, request)
		return err
	})
	return membership, err
}

func (a Admin) tryEach(attempt func(*grpc.ClientConn) error) error {
	failures := errors.New("no replica served the request")
	for _, address := range a.Addresses {
		connection, err := transport.Dial(address, a.TLS)
		if err == nil {
			err = errors.Join(attempt(connection), connection.Close())
		}
		if reason := protocol.GetReason(err); err == nil || (reason != "" && !reason.IsRetryable()) {
			return err
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
	}
	return failures
}
