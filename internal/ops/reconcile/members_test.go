package reconcile

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/group/grouppb"
)

// degradedGroup is a rollup group of three with one member down. Like a node, it retries the removal of a running
// member until the call ends, unless a successor votes.
type degradedGroup struct {
	grouppb.UnimplementedAdminServer
	isAdded, isRemoved atomic.Bool
}

func (g *degradedGroup) ListNodes(context.Context, *grouppb.Empty) (*grouppb.NodeList, error) {
	describeNode := func(name string, isMember bool) *grouppb.ListedNode {
		status := &grouppb.Status{Voting: isMember}
		return &grouppb.ListedNode{Name: name, Member: isMember, Voter: isMember, Status: status}
	}
	return &grouppb.NodeList{Nodes: []*grouppb.ListedNode{
		describeNode("retired", !g.isRemoved.Load()), describeNode("successor", g.isAdded.Load()),
		describeNode("running", true), {Name: "stopped", Member: true, Voter: true},
	}}, nil
}

func (g *degradedGroup) ChangeMember(ctx context.Context, member *grouppb.Member) (*grouppb.NodeList, error) {
	switch {
	case member.GetAddress() != "":
		g.isAdded.Store(true)
	case g.isAdded.Load():
		g.isRemoved.Store(true)
	default:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return g.ListNodes(ctx, nil)
}

func serveRollupAdmin(t *testing.T, admin grouppb.AdminServer) (address string, operator *pki.Identity) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	tlsConfig := pkitest.IssueIdentity(t, authority, "running", pki.RoleRollup).NewServerConfig(pki.RoleOperator)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer()
	grouppb.RegisterAdminServer(server.ForRole(pki.RoleOperator), admin)
	result := make(chan error, 1)
	go func() { result <- server.Serve(t.Context(), listener, tlsConfig) }()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	return listener.Addr().String(), pkitest.IssueIdentity(t, authority, "operator", pki.RoleOperator)
}

func TestRollupSuccessorIsAddedAfterARemovalTimesOut(t *testing.T) {
	nodes := new(degradedGroup)
	address, operator := serveRollupAdmin(t, nodes)
	newInstance := func(name string) *deployment.Instance {
		return &deployment.Instance{Service: deployment.Rollup, Name: name, PeerAddress: address}
	}
	files := &deployment.Deployment{
		Instances: []*deployment.Instance{
			newInstance("running"), newInstance("stopped"), newInstance("successor"),
		},
		RetiredInstances: []*deployment.Instance{newInstance("retired")},
	}
	reconciler := &Reconciler{files: &deployment.Inventory{Deployment: files}}
	run := application{Reconciler: reconciler, operator: operator, mayBeMember: map[string]bool{}}
	run.ReportProgress = func(line string) { t.Log(line) }

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, run.repeatUntilDone(ctx, func(ctx context.Context) error {
		return run.changeRollupNodesThrough(ctx, address, time.Second)
	}))
	require.True(t, nodes.isAdded.Load())
	require.True(t, nodes.isRemoved.Load())
	require.False(t, run.mayBeMember["retired"])
}
