package replica

import (
	"context"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

var errNonVoting = protocol.Errorf(protocol.ReasonNoQuorum,
	"a non-voting replica cannot change the cluster: send the request to a voter")

func (r *Replica) registerAdmin() {
	server := r.server
	listMethod.HandleCall(server, func(context.Context, struct{}) (Membership, error) { return r.getMembership(), nil })
	addMethod.HandleCall(server, newAdminHandler(r, memberEditor.addMember))
	addNonVotingMethod.HandleCall(server, newAdminHandler(r, memberEditor.addMember))
	removeMethod.HandleCall(server, newAdminHandler(r, memberEditor.removeMember))
	transferMethod.HandleCall(server, newAdminHandler(r, func(e memberEditor, ctx context.Context, name string) error {
		return e.incarnation.TransferLeadership(ctx, name)
	}))
	revokeMethod.HandleCall(server, func(ctx context.Context, serial protocol.Hash) (Membership, error) {
		if serial == (protocol.Hash{}) {
			return Membership{}, protocol.Errorf(protocol.ReasonMalformed, "the serial number must not be zero")
		}
		return Membership{}, r.SubmitInternal(ctx, protocol.Internal{RevokeCertificate: serial})
	})
	backupMethod.HandleStream(server, func(request peerapi.SnapshotRequest, stream transport.Stream) error {
		current, err := r.host.GetIncarnation()
		if err != nil {
			return err
		}
		return current.ExportSnapshot(stream.Context(), request, transport.NewByteStream(stream))
	})
}

// newAdminHandler runs an operation on up-to-date state, and answers with the resulting membership.
func newAdminHandler[T any](
	r *Replica, operate func(memberEditor, context.Context, T) error,
) func(context.Context, T) (Membership, error) {
	return func(ctx context.Context, request T) (Membership, error) {
		if r.host.IsNonVoting(r.host.GetID()) {
			return Membership{}, errNonVoting
		}
		current, err := r.host.GetReadyIncarnation()
		if err != nil {
			return Membership{}, err
		}
		if err := current.WaitForBarrier(ctx, consensus.ScopeState); err != nil {
			return Membership{}, err
		}
		err = operate(memberEditor{current, r}, ctx, request)
		return r.getMembership(), err
	}
}

func (r *Replica) getMembership() Membership {
	result := Membership{Status: r.GetStatus(), Addresses: map[string]string{}}
	for _, member := range r.host.GetState().Members.Members {
		result.Addresses[member.Name] = member.Address
	}
	return result
}
