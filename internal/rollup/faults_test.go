package rollup_test

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// newSealingGroup returns three stopped nodes, and the proxy through which each reaches the replica.
func newSealingGroup(t *testing.T) (*testGroup, *nodetest.Server, []*tcpproxy.Proxy) {
	t.Parallel()
	first := newPacedNode(t)
	first.Config.RetainedEpochs = first.Config.EpochLimit
	genesis := first.Domain.Genesis
	genesis.RuleVersion = protocol.LatestRuleVersion
	first.SetGenesis(t, genesis)
	server := attachArbiter(t, first)
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	g := newGroup(t, first, 3)
	var proxies []*tcpproxy.Proxy
	for _, m := range g.members {
		proxy, err := tcpproxy.Listen("127.0.0.1:0", address.Host)
		require.NoError(t, err)
		t.Cleanup(func() { _ = proxy.Close() })
		proxies = append(proxies, proxy)
		endpoint := strings.Replace(server.URL, address.Host, proxy.Address(), 1)
		m.Config.Sequencer = &rollup.SequencerConfig{Endpoints: []string{endpoint}, Key: m.Config.Sequencer.Key}
	}
	return g, server, proxies
}

func startSealingGroup(t *testing.T) (*testGroup, *nodetest.Server, []*tcpproxy.Proxy) {
	g, server, proxies := newSealingGroup(t)
	g.startReady(g.members...)
	return g, server, proxies
}

func TestSequencerThatReachesNoReplicaTransfersItsRole(t *testing.T) {
	g, _, proxies := startSealingGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	a.stop()
	restoreDirectory(t, a, t.TempDir())
	proxies[0].SetBlocked(true)
	g.startNodes(a)
	waitForGauge(t, a, "arbiter_rollup_voting")
	// A node can vote before it has caught up. Until then it campaigns only if a replica or every member answers.
	waitUntil(t, func() error {
		if err := a.runtime.CheckReadiness(); err != nil && strings.Contains(err.Error(), "has not caught up") {
			return err
		}
		return nil
	})
	// With c stopped, a is the only node to which b can hand over.
	g.promoteNode(b, group.Promotion{})
	c.stop()
	g.withdrawAt(b)
	b.stop()
	g.startNodes(c)
	waitForGauge(t, a, "arbiter_rollup_sequencer")

	head := callMethod[protocol.Uint64](t, dialNode(t, a.Node), "eth_blockNumber")
	a.WaitForEpoch(t, a.Domain.EpochOfBlock(head)+3)
	g.withdrawAt(a)
	g.requireHistory(a, c)
}

func waitForGauge(t *testing.T, m *member, name string) {
	t.Helper()
	isSet := func() bool { return sumGauges(t, m.runtime, name) == 1 }
	require.Eventually(t, isSet, rolluptest.Timeout, rolluptest.PollInterval)
}

func TestRevokedOperatorChangesNothingAfterARestartWithoutReplicas(t *testing.T) {
	g, server, proxies := startSealingGroup(t)
	informed, uninformed := g.members[0], g.members[1]
	files, err := g.authority.Issue(t.TempDir(), "revoked", pki.RoleOperator)
	require.NoError(t, err)
	operator, err := files.Load(pki.RoleOperator)
	require.NoError(t, err)
	runAsRevoked := func(m *member, command group.Command) error {
		_, err := group.RunCommand(t.Context(), m.Config.Replication.Listen, operator, command)
		return err
	}
	require.NoError(t, runAsRevoked(informed, group.Command{}))
	uninformed.stop()
	revokeCertificate(t, server, files)
	require.Eventually(t, func() bool { return runAsRevoked(informed, group.Command{}) != nil },
		rolluptest.Timeout, rolluptest.PollInterval)

	informed.stop()
	for _, proxy := range proxies {
		proxy.SetBlocked(true)
	}
	g.startNodes(informed, uninformed)
	waitForGauge(t, informed, "arbiter_rollup_voting")
	waitForGauge(t, uninformed, "arbiter_rollup_voting")
	require.ErrorContains(t, runAsRevoked(informed, group.Command{}), "unauthorized")
	promotion := group.Command{Promotion: &group.Promotion{}}
	require.ErrorContains(t, runAsRevoked(uninformed, promotion), "no replica confirms")
}

func TestEmptyNodeCatchesUpAcrossTheLossOfTheSequencer(t *testing.T) {
	g, a, b, c := startGroup(t)
	g.promoteNode(a, group.Promotion{})
	c.stop()
	g.withdrawAt(a)
	follower := g.addFollower()
	g.startNodes(follower)
	follower.WaitForEpoch(t, 0)
	a.stop()
	g.startReady(c)
	g.waitUntilReady(follower)
	g.withdrawAt(follower)
	g.requireHistory(b, c, follower)
}

// overwriteFiles writes the files under source over those under destination, which keep their identities. It skips a
// file that a running node has just deleted. In reverse order, a log's bounds are never newer than its segments.
func overwriteFiles(t *testing.T, destination, source string) {
	require.NoError(t, os.MkdirAll(destination, 0o700))
	entries, _ := os.ReadDir(source)
	for _, entry := range slices.Backward(entries) {
		destinationPath, sourcePath := filepath.Join(destination, entry.Name()), filepath.Join(source, entry.Name())
		if entry.IsDir() {
			overwriteFiles(t, destinationPath, sourcePath)
		} else if content, err := os.ReadFile(sourcePath); err == nil {
			require.NoError(t, os.WriteFile(destinationPath, content, 0o600))
		}
	}
}

// frozenManifestFS keeps a node from replacing its manifest and marker, as a crash before the next replacement does.
type frozenManifestFS struct {
	vfs.FS
	isFrozen atomic.Bool
}

func (f *frozenManifestFS) Rename(source, destination string) error {
	if f.isFrozen.Load() && filepath.Base(destination) == "manifest" {
		return nil
	}
	return f.FS.Rename(source, destination)
}

func (f *frozenManifestFS) RemoveAll(path string) error {
	if f.isFrozen.Load() {
		return nil
	}
	return f.FS.RemoveAll(path)
}

// Only a and b have the withdrawal, and c has seen nothing of b that is newer than the copy.
func TestRecentCopyWrittenOverACrashedNodeCountsTowardNoMajority(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newPacedNode(t), 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	logFS := &frozenManifestFS{FS: vfs.Default}
	b.Run = func(ctx context.Context, settings rollup.Config, runtime *service.Runtime) error {
		return rollup.RunNode(ctx, &settings, runtime, vfs.Default, logFS)
	}
	g.startReady(a, b, c)
	g.withdrawAt(b, c)
	c.stop()
	logFS.isFrozen.Store(true)
	backup := t.TempDir()
	overwriteFiles(t, backup, string(b.Config.DataDir))
	g.withdrawAt(a)
	a.stop()
	b.stop()
	overwriteFiles(t, string(b.Config.DataDir), backup)
	logFS.isFrozen.Store(false)

	g.startNodes(b, c)
	g.requireNoService(c)
	require.ErrorContains(t, b.runtime.CheckReadiness(), "is a copy")
	g.startReady(a)
	g.waitUntilReady(b, c)
	g.requireHistory(a, b, c)
}

// A copy that is written over a node's files leaves a mixture of old and new ones, which need not be a valid store.
func TestMemberWithADamagedChainStoreExecutesTheChainAgain(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newPacedNode(t), 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.startReady(a, b, c)
	g.withdrawAt(b)
	b.stop()
	paths, err := filepath.Glob(filepath.Join(string(b.Config.DataDir), "chain", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	g.startReady(b)
	g.requireHistory(a, b, c)
	require.DirExists(t, filepath.Join(string(b.Config.DataDir), "chain.damaged"))
}
