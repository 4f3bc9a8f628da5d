package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// settleEpoch resolves epoch 1.
func (n *testNode) settleEpoch() {
	n.commit(n.cluster.newDeposit())
	n.commit(protocol.Submission{Seal: &protocol.Seal{Epoch: 1}})
	n.commit(protocol.Submission{Propose: &protocol.Propose{Parent: n.Domain().GenesisHash, Checkpoints: []protocol.Hash{{1}, {2}}}})
	require.Eventually(n.cluster, func() bool { return n.readSummary().ResolvedEpoch == 1 }, testTimeout, pollInterval)
}

func (n *testNode) readCertifiedRoots() (roots []protocol.Root) {
	n.readSummary()
	require.NoError(n.cluster, n.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(0, 0).Items }))
	n.cluster.waitUntil(func() error { return n.Certify(n.cluster.Context(), roots) })
	return roots
}

func TestTimeAloneResolvesARootThatEveryReplicaCertifies(t *testing.T) {
	cluster := newTestCluster(t, 5)
	cluster.nodes[0].settleEpoch()
	for _, n := range cluster.nodes {
		root := n.readCertifiedRoots()[1]
		require.Equal(t, protocol.Hash{2}, root.Root)
		require.NoError(t, cluster.domain.VerifyCertificate(root, n.GetSigners()))
	}
	for _, unresolved := range []protocol.Root{{Epoch: 1, Root: protocol.Hash{3}}, {Epoch: 2}} {
		require.ErrorIs(t, cluster.nodes[0].Certify(t.Context(), []protocol.Root{unresolved}), certify.ErrUncertified)
	}
}

func TestMinorityRefusesWritesAndReads(t *testing.T) {
	cluster := newTestCluster(t, 3)
	leader, others := cluster.findLeader()
	others[0].stop()
	others[1].stop()
	require.ErrorIs(t, leader.WaitForReadIndex(t.Context()), errNoQuorum)
	require.ErrorIs(t, leader.submit(cluster.newDeposit()).Err, errNoQuorum)
	others[0].start()
	require.Zero(t, leader.readSummary().DepositCount)
}

func TestRootBarrierSkipsOnlyEntriesThatCannotResolveAnEpoch(t *testing.T) {
	t.Parallel()
	for name, isProof := range map[string]bool{"proof": true, "deadline": false} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			leader, others := cluster.findLeader()
			follower := others[0]
			leader.commit(cluster.newDeposit())
			follower.readSummary()
			require.NoError(t, follower.ViewMachine(func(*tournament.Machine) { // The follower applies nothing meanwhile.
				if result := leader.commit(cluster.newDeposit()); uint64(result.TimeMs) < follower.resources.publisher.getState().earliestResolutionMs {
					require.NoError(t, follower.WaitForRootIndex(t.Context()))
				}
				if isProof {
					leader.submit(protocol.Submission{ProveFault: new(protocol.ProveFault)})
				} else {
					leader.settleEpoch()
				}
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				require.Error(t, follower.WaitForRootIndex(ctx))
			}))
		})
	}
}

func TestClockLosesTimePastItsCap(t *testing.T) {
	const ms = time.Millisecond
	c := newClock(0, 5000*ms)
	for _, step := range []struct{ uptime, committed, expected time.Duration }{
		{300 * ms, 5000 * ms, 5300 * ms},
		{time.Hour, 5300 * ms, 6000 * ms}, // The commit arrives after a pause.
		{time.Hour + 100*ms, 5300 * ms, 6100 * ms},
		{2 * time.Hour, 5300 * ms, 6300 * ms},
	} {
		c.advance(step.uptime, step.committed)
		require.Equal(t, step.expected, c.now)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	encoded, _ := (&protocol.Submission{Seal: &protocol.Seal{Epoch: 1}}).AppendBinary(nil)
	f.Add((&entry{nowMs: 1, commands: []tournament.Command{{Encoded: encoded}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeEntry(data); err == nil {
			require.Equal(t, data, decoded.encode())
		}
	})
}
