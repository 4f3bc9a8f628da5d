package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/node/consensus"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// settleEpoch resolves epoch 1.
func (n *testNode) settleEpoch() {
	n.commit(n.cluster.newDeposit())
	n.commit(protocol.Submission{Seal: &protocol.Seal{Epoch: 1}})
	n.commit(protocol.Submission{
		Propose: &protocol.Propose{Parent: n.Domain().GenesisHash, Checkpoints: []protocol.Hash{{1}, {2}}},
	})
	require.Eventually(n.cluster, func() bool { return n.readSummary().ResolvedEpoch == 1 }, testTimeout, pollInterval)
}

func (n *testNode) readCertifiedRoots() (roots []protocol.Root) {
	n.readSummary()
	require.NoError(n.cluster, n.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(0, 0).Items }))
	n.cluster.waitUntil(func() error { return n.Certify(n.cluster.Context(), roots) })
	return roots
}

func TestTimeAloneResolvesARootThatEveryReplicaCertifies(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 5)
		cluster.nodes[0].settleEpoch()
		for _, n := range cluster.nodes {
			root := n.readCertifiedRoots()[1]
			require.Equal(t, protocol.Hash{2}, root.Root)
			require.NoError(t, cluster.domain.VerifyCertificate(root, n.GetSigners()))
		}
		for _, unresolved := range []protocol.Root{{Epoch: 1, Root: protocol.Hash{3}}, {Epoch: 2}} {
			require.ErrorIs(t, cluster.nodes[0].Certify(t.Context(), []protocol.Root{unresolved}),
				certify.ErrUncertified)
		}
	})
}

func TestMinorityRefusesWritesAndReads(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		others[0].stop()
		others[1].stop()
		require.ErrorIs(t, leader.WaitForReadIndex(t.Context()), consensus.ErrNoQuorum)
		require.ErrorIs(t, leader.submit(cluster.newDeposit()).Err, consensus.ErrNoQuorum)
		others[0].start()
		require.Zero(t, leader.readSummary().DepositCount)
	})
}

func TestRootBarrierSkipsOnlyEntriesThatCannotResolveAnEpoch(t *testing.T) {
	for name, isProof := range map[string]bool{"proof": true, "deadline": false} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			leader, others := cluster.findLeader()
			follower := others[0]
			leader.commit(cluster.newDeposit())
			follower.readSummary()
			follower.disk.SetConditions(faultfs.Conditions{Stalled: true}) // It applies only what it has stored.
			result := leader.commit(cluster.newDeposit())
			require.Less(t, uint64(result.TimeMs), getTournament(follower.host.GetState()).earliestResolutionMs)
			require.NoError(t, follower.WaitForRootIndex(t.Context()))
			if isProof {
				leader.submit(protocol.Submission{ProveFault: new(protocol.ProveFault)})
			} else {
				leader.settleEpoch()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			require.ErrorIs(t, follower.WaitForRootIndex(ctx), context.DeadlineExceeded)
		})
	}
}

// An endorsement after the deadline resolves the epoch without any advance of time.
func TestRootReadWaitsForAnEndorsement(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		vanguard, outsider := cluster.operator, protocol.GenerateSigner()
		deposit := cluster.newDeposit()
		deposit.Deposit.Account = outsider.Address()
		leader.commit(deposit)
		leader.commit(cluster.newDeposit())
		leader.commit(protocol.Submission{Seal: &protocol.Seal{Epoch: 1}})
		propose := &protocol.Propose{Parent: cluster.domain.GenesisHash, Checkpoints: []protocol.Hash{{1}, {2}}}
		cluster.operator = outsider
		deadlineMs := leader.commit(protocol.Submission{Propose: propose}).DeadlineMs
		cluster.operator = vanguard
		require.Eventually(t, func() bool { return others[0].readSummary().NowMs > deadlineMs }, testTimeout,
			pollInterval)
		others[0].disk.SetConditions(faultfs.Conditions{Stalled: true}) // It applies only what it has stored.
		leader.commit(protocol.Submission{Propose: propose})
		require.EqualValues(t, 1, leader.readSummary().ResolvedEpoch)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, others[0].WaitForRootIndex(ctx), context.DeadlineExceeded)
	})
}

func TestNonVotingReplicaServesCertifiedRootsAndIsNeverNeeded(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		voter, first, second := cluster.nodes[0], cluster.addMember(true), cluster.addMember(true)
		first.settleEpoch()
		signers := []protocol.Address{voter.member.Signer}
		require.NoError(t, cluster.domain.VerifyCertificate(second.readCertifiedRoots()[1], signers))
		require.Never(t, func() bool { return len(voter.GetSigners()) > 1 }, 5*coordinationInterval, pollInterval)
		first.stop()
		second.disk.SetConditions(faultfs.Conditions{Stalled: true})
		voter.commit(cluster.newDeposit())
		require.EqualValues(t, 2, voter.readSummary().DepositCount)
	})
}

func TestNonVotingReplicaBoundsItsReadRequests(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).addMember(true)
		start, readCount := time.Now(), 0
		for ; time.Since(start) < 500*time.Millisecond; readCount++ {
			n.readSummary()
		}
		require.LessOrEqual(t, readCount, 2+int(time.Since(start)/consensus.NonVoterReadInterval))
	})
}

func TestStatementNeedsAMajorityOfChecks(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
		for index, n := range cluster.nodes {
			n.checkStatement = func(_ context.Context, payload []byte) (protocol.Hash, error) {
				if index >= int(payload[0]) {
					return protocol.Hash{}, errors.New("not observed")
				}
				return protocol.Hash{payload[0]}, nil
			}
		}
		cluster.startNodes()
		_, err := cluster.nodes[0].CollectSignatures(t.Context(), "test", []byte{1})
		require.ErrorContains(t, err, "not observed")
		var signatures []protocol.Signature
		cluster.waitUntil(func() error {
			signatures, err = cluster.nodes[0].CollectSignatures(t.Context(), "test", []byte{2})
			return err
		})
		sign := func(n *testNode) protocol.Signature { return n.signDigest(protocol.Hash{2}) }
		require.ElementsMatch(t, []protocol.Signature{sign(cluster.nodes[0]), sign(cluster.nodes[1])}, signatures)
	})
}

func FuzzDecodeEntry(f *testing.F) {
	encoded, _ := (&protocol.Submission{Seal: &protocol.Seal{Epoch: 1}}).AppendBinary(nil)
	f.Add((&entry{
		EntryHeader: consensus.EntryHeader{NowMs: 1}, commands: []tournament.Command{{Encoded: encoded}},
	}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeEntry(data); err == nil {
			require.Equal(t, data, decoded.encode())
		}
	})
}
