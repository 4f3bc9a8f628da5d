package rollup_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
)

// testGroup is several nodes of one chain, each with its own sockets and directory.
type testGroup struct {
	t         *testing.T
	authority *pki.Authority
	members   []*member
	// acknowledged holds every withdrawal that a node has acknowledged.
	acknowledged []*opstack.IncludedWithdrawal
}

type member struct {
	*rolluptest.Node
	name    string
	runtime *service.Runtime
	stop    func()
}

// newGroup returns size stopped nodes, of which first is the first.
func newGroup(t *testing.T, first *rolluptest.Node, size int) *testGroup {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	g := &testGroup{t: t, authority: authority}
	peers := map[string]string{}
	g.addNode(first, peers)
	for range size - 1 {
		g.addNode(first.Clone(t), peers)
	}
	return g
}

func startGroup(t *testing.T) (g *testGroup, a, b, c *member) {
	t.Parallel()
	g = newGroup(t, newPacedNode(t), 3)
	g.startReady(g.members...)
	return g, g.members[0], g.members[1], g.members[2]
}

func (g *testGroup) addNode(node *rolluptest.Node, peers map[string]string) *member {
	added := &member{Node: node, name: fmt.Sprintf("rollup-%d", len(g.members)+1)}
	files, err := g.authority.Issue(g.t.TempDir(), added.name, pki.RoleRollup)
	require.NoError(g.t, err)
	peers[added.name] = rolluptest.FindFreeAddress(g.t)
	node.Config.Replication = &rollup.ReplicationConfig{Listen: peers[added.name], Peers: peers, TLS: files}
	g.members = append(g.members, added)
	return added
}

// addFollower returns a stopped node that no other node's configuration lists.
func (g *testGroup) addFollower() *member {
	return g.addNode(g.members[0].Clone(g.t), maps.Clone(g.members[0].Config.Replication.Peers))
}

func (g *testGroup) startNodes(members ...*member) {
	for _, m := range members {
		require.NoError(g.t, m.Config.Validate())
		m.runtime, m.stop = rolluptest.StartService(g.t, m.Run, m.Config)
	}
}

func (g *testGroup) startReady(members ...*member) {
	g.t.Helper()
	g.startNodes(members...)
	g.waitUntilReady(members...)
}

func (g *testGroup) waitUntilReady(members ...*member) {
	g.t.Helper()
	for _, m := range members {
		waitUntil(g.t, m.runtime.CheckReadiness)
	}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), rolluptest.Timeout)
	defer cancel()
	require.NoError(t, service.WaitUntil(ctx, rolluptest.PollInterval, check))
}

func (g *testGroup) issueIdentity(role pki.Role) *pki.Identity {
	return pkitest.IssueIdentity(g.t, g.authority, "caller", role)
}

func (g *testGroup) runCommand(m *member, role pki.Role, command group.Command) ([]group.NodeInfo, error) {
	return group.RunCommand(g.t.Context(), m.Config.Replication.Listen, g.issueIdentity(role), command)
}

func (g *testGroup) promoteNode(m *member, promotion group.Promotion) {
	g.t.Helper()
	_, err := g.runCommand(m, pki.RoleOperator, group.Command{Promotion: &promotion})
	require.NoError(g.t, err)
}

func (g *testGroup) changeMembers(m *member, change group.MemberChange) {
	g.t.Helper()
	_, err := g.runCommand(m, pki.RoleOperator, group.Command{MemberChange: &change})
	require.NoError(g.t, err)
}

func (g *testGroup) withdrawAt(members ...*member) {
	for _, m := range members {
		g.acknowledged = append(g.acknowledged, startWithdrawal(g.t, m.Node))
	}
}

// requireHistory checks that each node has every acknowledged withdrawal in its block, and that their roots are equal.
func (g *testGroup) requireHistory(members ...*member) {
	g.t.Helper()
	for _, m := range members {
		for _, expected := range g.acknowledged {
			actual, err := m.Client.GetWithdrawal(g.t.Context(), expected.TransactionHash)
			require.NoError(g.t, err)
			require.Equal(g.t, expected, actual, m.name)
		}
		epoch := m.Domain.EpochOfBlock(g.acknowledged[len(g.acknowledged)-1].BlockNumber)
		_, expectedRoots := members[0].GetEpoch(g.t, epoch)
		_, actualRoots := m.GetEpoch(g.t, epoch)
		require.Equal(g.t, expectedRoots, actualRoots, m.name)
		requireProvable(g.t, m.Node, epoch)
	}
}

// requireNoService checks for several election timeouts that the node gives no answer that could be stale.
func (g *testGroup) requireNoService(m *member) {
	g.t.Helper()
	m.WaitForEpoch(g.t, 0)
	ctx, cancel := context.WithTimeout(g.t.Context(), 3*time.Second)
	defer cancel()
	connection := dialNode(g.t, m.Node)
	var calls sync.WaitGroup
	for method, arguments := range map[string][]any{
		"eth_getTransactionCount": {m.User.Address(), "latest"},
		"eth_getProof":            {m.User.Address(), []any{}, "latest"},
		"eth_getBlockByNumber":    {"0xffffff", false},
	} {
		calls.Go(func() {
			err := connection.CallContext(ctx, nil, method, arguments...)
			assert.ErrorIs(g.t, err, context.DeadlineExceeded, method)
		})
	}
	calls.Wait()
}

func copyDirectory(t *testing.T, m *member) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(string(m.Config.DataDir))))
	return directory
}

func restoreDirectory(t *testing.T, m *member, source string) {
	require.NoError(t, os.RemoveAll(string(m.Config.DataDir)))
	require.NoError(t, os.CopyFS(string(m.Config.DataDir), os.DirFS(source)))
}
