package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/inputlog"
)

const (
	// commandTimeout is the time after which a node tells the operator why a command has not succeeded.
	commandTimeout = 15 * time.Second
	// listTimeout is the time after which a node that has not answered is listed as unreachable.
	listTimeout   = time.Second
	retryInterval = 100 * time.Millisecond
)

// Command is an operator's request. With no field set it changes nothing.
type Command struct {
	// Promotion makes the called node the sequencer.
	Promotion *inputlog.Promotion `json:"promotion,omitempty"`
	// MemberChange may be sent to any node.
	MemberChange *inputlog.MemberChange `json:"memberChange,omitempty"`
}

var (
	adminMethod  = transport.Method[Command, []inputlog.NodeInfo]{Name: servicePrefix + "Admin", Role: pki.RoleOperator}
	changeMethod = method[inputlog.MemberChange, struct{}]{Name: servicePrefix + "ChangeMembers", Role: pki.RoleRollup}
)

// RunCommand sends a command to the node at address, and returns the nodes as it sees them afterward.
// operator has the operator role.
func RunCommand(
	ctx context.Context, address string, operator *pki.Identity, command Command,
) ([]inputlog.NodeInfo, error) {
	connection, err := transport.Dial(address, operator.NewClientConfig(pki.RoleRollup, ""))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	nodes, err := adminMethod.Call(ctx, connection, command)
	if err != nil {
		return nil, fmt.Errorf("rollup node at %s: %s", address, status.Convert(err).Message())
	}
	return nodes, nil
}

func (n *Network) registerAdmin(server *transport.Server, log *inputlog.Log) {
	handlePeerCall(n, server, changeMethod, func(ctx context.Context, change inputlog.MemberChange) (struct{}, error) {
		return struct{}{}, log.ChangeMembers(ctx, change)
	})
	adminMethod.HandleCall(server, func(ctx context.Context, command Command) ([]inputlog.NodeInfo, error) {
		if err := n.executeCommand(ctx, log, command); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		return log.ListNodes(ctx), nil
	})
}

func (n *Network) executeCommand(ctx context.Context, log *inputlog.Log, command Command) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if command.Promotion != nil {
		return log.Promote(ctx, *command.Promotion)
	}
	if command.MemberChange == nil {
		return nil
	}
	var cause error
	for {
		err := n.forwardChange(ctx, log, *command.MemberChange)
		if err == nil {
			return nil
		}
		if cause == nil || ctx.Err() == nil {
			cause = errors.New(status.Convert(err).Message())
		}
		if !service.Sleep(ctx, retryInterval) {
			return cause
		}
	}
}

// forwardChange returns nil once the leader has committed the change and this node has learned of it.
func (n *Network) forwardChange(ctx context.Context, log *inputlog.Log, change inputlog.MemberChange) error {
	leader, err := log.FindLeader(ctx)
	if err != nil {
		return err
	}
	if leader.Name == n.identity.Name {
		err = log.ChangeMembers(ctx, change)
	} else {
		_, err = callPeer(ctx, n, log.LocatePeer(leader.Name, &leader.Accepted), changeMethod, change)
	}
	if err == nil && log.GetView().Accepted.HasMember(change.Name) != (change.Address != "") {
		return errors.New("the change is committed, and this node has not received it yet")
	}
	return err
}
