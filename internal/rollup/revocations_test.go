package rollup_test

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func revokeCertificate(t *testing.T, server *nodetest.Server, files pki.Files) {
	pair, err := tls.LoadX509KeyPair(string(files.Cert), string(files.Key))
	require.NoError(t, err)
	revocation := protocol.Internal{RevokeCertificate: pki.GetSerial(pair.Leaf)}
	require.NoError(t, server.Replica.SubmitInternal(t.Context(), revocation))
}

// waitForRevocations revokes a new certificate, and returns once m refuses it, and therefore all earlier ones.
func (g *testGroup) waitForRevocations(server *nodetest.Server, m *member) {
	files, err := g.authority.Issue(g.t.TempDir(), "revoked", pki.RoleOperator)
	require.NoError(g.t, err)
	operator, err := files.Load(pki.RoleOperator)
	require.NoError(g.t, err)
	revokeCertificate(g.t, server, files)
	require.Eventually(g.t, func() bool {
		_, err := group.RunCommand(g.t.Context(), m.Config.Replication.Listen, operator, group.Command{})
		return err != nil && strings.Contains(err.Error(), "unauthorized")
	}, rolluptest.Timeout, 50*time.Millisecond)
}

func TestEmptyNodeWithoutASequencerLearnsRevocations(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	genesis := node.Domain.Genesis
	genesis.RuleVersion = protocol.LatestRuleVersion
	node.SetGenesis(t, genesis)
	server := attachArbiter(t, node)
	seal := protocol.Seal{Epoch: 1, InputsRoot: protocol.Hash{1}}
	submitSigned(t, server, node.Sequencer, protocol.Submission{Seal: &seal})
	g := newGroup(t, node, 3)
	g.startNodes(g.members[0])
	g.waitForRevocations(server, g.members[0])
}

func TestEmptyNodeCopiesNoLogFromARevokedPeer(t *testing.T) {
	requireNoLogFromARevokedPeer(t, func(*keys.File) {})
}

func TestEmptyNodeWithAHungSignerCopiesNoLogFromARevokedPeer(t *testing.T) {
	kms := keystest.StartKMS(t)
	reference, err := keys.NewReference(t.Context(), kms.CreateKey())
	require.NoError(t, err)
	kms.IsSilent.Store(true)
	file := keys.NewFile(filepath.Join(t.TempDir(), "key.json"))
	require.NoError(t, reference.CreateFile(file.Keystore))
	// Only a subtest can be parallel, because StartKMS sets environment variables.
	t.Run("group", func(t *testing.T) { requireNoLogFromARevokedPeer(t, func(key *keys.File) { *key = file }) })
}

// The revoked peer is ready with a log of its own, and is nearer than the replica.
func requireNoLogFromARevokedPeer(t *testing.T, editKey func(*keys.File)) {
	g, server, proxies := newSealingGroup(t)
	empty, revoked := g.members[0], g.members[1]
	editKey(&empty.Config.Sequencer.Key)
	replication := revoked.Config.Replication
	replication.Peers = map[string]string{revoked.name: replication.Listen}
	revoked.Config.Sequencer = nil
	g.startReady(revoked)
	g.withdrawAt(revoked)
	revokeCertificate(t, server, replication.TLS)

	proxies[0].SetDelay(50 * time.Millisecond)
	g.startNodes(empty)
	g.waitForRevocations(server, empty)
	require.Zero(t, callMethod[protocol.Uint64](t, dialNode(t, empty.Node), "eth_blockNumber"))
}
