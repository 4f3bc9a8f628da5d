package group

import (
	"context"
	"fmt"

	"google.golang.org/grpc/status"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// Command is an operator's request. With no field set it changes nothing.
type Command struct {
	// Promotion makes the called node the sequencer.
	Promotion *Promotion
	// MemberChange may be sent to any node.
	MemberChange *MemberChange
}

// Promotion is an operator's request that a node become the sequencer.
type Promotion struct {
	// AcceptsDataLoss is for the loss of a majority's directories.
	AcceptsDataLoss bool
}

// MemberChange adds the named node at Address, or removes it if Address is empty.
type MemberChange struct {
	Name    string
	Address string
}

// NodeInfo describes a node to an operator. The fields after IsReachable are zero if it is false.
type NodeInfo struct {
	Name          string          `json:"name"`
	Address       string          `json:"address"`
	IsMember      bool            `json:"member"`
	IsListedVoter bool            `json:"-"` // By the called node's record of the members.
	IsReachable   bool            `json:"reachable"`
	IsSequencer   bool            `json:"sequencer"`
	IsVoting      bool            `json:"voting"`
	Term          protocol.Uint64 `json:"term"`
	ExecutedBlock protocol.Uint64 `json:"executedBlock"`
}

func decodeNode(node *grouppb.ListedNode) NodeInfo {
	reported := node.GetStatus()
	return NodeInfo{
		Name: node.GetName(), Address: node.GetAddress(), IsMember: node.GetMember(), IsReachable: reported != nil,
		IsSequencer: reported.GetSequencer(), IsVoting: reported.GetVoting(), IsListedVoter: node.GetVoter(),
		Term: protocol.Uint64(reported.GetTerm()), ExecutedBlock: protocol.Uint64(reported.GetExecutedBlock()),
	}
}

// RunCommand sends a command to the node at address, and returns the nodes as it sees them afterward.
// operator has the operator role.
func RunCommand(ctx context.Context, address string, operator *pki.Identity, command Command) ([]NodeInfo, error) {
	connection, err := transport.Dial(address, operator.NewClientConfig(pki.RoleRollup, ""))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	client := grouppb.NewAdminClient(connection)
	var list *grouppb.NodeList
	switch change := command.MemberChange; {
	case command.Promotion != nil:
		list, err = client.PromoteNode(ctx, &grouppb.Promotion{AcceptDataLoss: command.Promotion.AcceptsDataLoss})
	case change != nil:
		list, err = client.ChangeMember(ctx, &grouppb.Member{Name: change.Name, Address: change.Address})
	default:
		list, err = client.ListNodes(ctx, &grouppb.Empty{})
	}
	if err != nil {
		return nil, fmt.Errorf("rollup node at %s: %s", address, status.Convert(err).Message())
	}
	var nodes []NodeInfo
	for _, node := range list.GetNodes() {
		nodes = append(nodes, decodeNode(node))
	}
	return nodes, nil
}
