package replica

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestReturningVoterContinuesFromTheSavedCertificateOfOnePeer(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1, 2)
		returning, lost, restarted := c.nodes[2], c.nodes[1], c.nodes[0]
		returning.stop()
		rollupNodes[2].Delete(protocol.Uint64(1))
		first := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		require.Eventually(t, func() bool {
			saved, _ := os.ReadFile(restarted.settings.RootCheck.Path)
			return strings.Contains(string(saved), `"certificate"`)
		}, testTimeout, pollInterval)
		lost.stop()
		restarted.stop()
		restarted.start()
		returning.start()
		c.waitUntilReady(restarted, returning)
		returning.requireCertified(c.resolveRoot(getCorrectRoot(2), protocol.Hash{}))
		returning.requireCertified(first)
	})
}

func TestLearnerVotesOnlyOnceTheNewMajorityCanSign(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, _ := newCheckingCluster(t, 1, 2)
		voter := c.nodes[0]
		c.nodes[2].stop()
		first := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		voter.requireCertified(first)

		rollupNode := &testRollupNode{copiedEpoch: 1}
		rollupNode.executeEpochs(2)
		var snapshotRoot atomic.Pointer[protocol.Root]
		snapshotRoot.Store(new(protocol.Root))
		learner := c.addNode()
		learner.settings.RootCheck = certify.CheckOptions{
			ReadRoot:         rollupNode.readRoot,
			ReadSnapshotRoot: func(context.Context) (protocol.Root, error) { return *snapshotRoot.Load(), nil },
			Signers:          append(slices.Clone(voter.GetSigners()), learner.member.Signer),
			Path:             filepath.Join(t.TempDir(), "root.json"), Logger: learner.settings.Logger,
		}
		c.joinNode(learner)
		promotion := membership.Change{Kind: raftpb.ConfChangeAddNode, Member: learner.member}
		require.Eventually(t, func() bool {
			editor := memberEditor{incarnation: voter.getIncarnation(), replica: voter.Replica}
			err := editor.commitChange(t.Context(), promotion)
			return err != nil && strings.Contains(err.Error(), "no majority of the new voters signs")
		}, testTimeout, pollInterval)
		require.Len(t, voter.GetSigners(), 3)

		snapshotRoot.Store(&first)
		require.Eventually(t, func() bool { return len(voter.GetSigners()) == 4 }, testTimeout, pollInterval)
		voter.requireCertified(c.resolveRoot(getCorrectRoot(2), protocol.Hash{}))
	})
}

func TestCachedSignatureOfAStoppedVoterPromotesNoLearner(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, _ := newCheckingCluster(t, 1)
		voter := c.nodes[0]
		roots := []protocol.Root{c.resolveRoot(getCorrectRoot(1), protocol.Hash{})}
		hasAllSignatures := func() bool {
			return voter.Certify(t.Context(), roots) == nil && len(roots[0].Signatures) == 3
		}
		require.Eventually(t, hasAllSignatures, testTimeout, pollInterval)
		c.nodes[2].stop()

		members := []Member{c.nodes[0].member, c.nodes[1].member, c.nodes[2].member, c.addNode().member}
		changed, err := membership.New(protocol.Hash{1}, members)
		require.NoError(t, err)
		require.ErrorContains(t, voter.roots.CheckSigningMajority(t.Context(), changed),
			"no majority of the new voters")
	})
}

func TestVoterWithoutAWorkingRollupNodePromotesNoLearner(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1)
		root := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		var members []Member
		for _, n := range c.nodes {
			n.waitForConfirmation(root.Epoch)
			members = append(members, n.member)
		}
		rollupNodes[0].Clear()
		changed, err := membership.New(protocol.Hash{1}, append(members, c.addNode().member))
		require.NoError(t, err)
		var checks sync.WaitGroup
		for _, n := range c.nodes[:2] {
			checks.Go(func() {
				assert.ErrorContains(t, n.roots.CheckSigningMajority(t.Context(), changed),
					"no majority of the new voters")
			})
		}
		checks.Wait()
	})
}

// checkPromotionOfAStoppedNode returns the first voter's decision about a fourth one that signs nothing.
func (c *testCluster) checkPromotionOfAStoppedNode(t *testing.T) error {
	members := []Member{c.nodes[0].member, c.nodes[1].member, c.nodes[2].member, c.addNode().member}
	changed, err := membership.New(protocol.Hash{1}, members)
	require.NoError(t, err)
	return c.nodes[0].roots.CheckSigningMajority(t.Context(), changed)
}

func TestPromotionBeforeTheFirstRootNeedsASigningMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t)
		for _, rollupNode := range rollupNodes {
			rollupNode.Store(protocol.Uint64(0), c.domain.GenesisRoot)
		}
		c.nodes[2].stop()
		require.ErrorContains(t, c.checkPromotionOfAStoppedNode(t), "no majority of the new voters")
	})
}

func TestRollupOutagePromotesNoLearnerThatCannotSign(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1)
		c.nodes[0].waitForConfirmation(c.resolveRoot(getCorrectRoot(1), protocol.Hash{}).Epoch)
		for _, rollupNode := range rollupNodes {
			rollupNode.Clear()
		}
		require.ErrorContains(t, c.checkPromotionOfAStoppedNode(t), "no majority of the new voters")
	})
}

func TestLearnerWithoutAWorkingRollupNodeSignsNoAdoptedRoot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, _ := newCheckingCluster(t, 1)
		c.nodes[2].stop()
		root := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		c.nodes[0].requireCertified(root)
		learner := c.addNode()
		learner.settings.RootCheck = certify.CheckOptions{
			ReadRoot: new(testRollupNode).readRoot, TrustedRoots: []protocol.Root{root},
			Path: filepath.Join(t.TempDir(), "root.json"), Logger: learner.settings.Logger,
		}
		c.joinNode(learner)
		learner.waitForConfirmation(root.Epoch)
		_, err := learner.roots.SignRoots(t.Context(), c.nodes[0].member.Name, []peerapi.RootKey{{Epoch: root.Epoch}})
		require.ErrorContains(t, err, "the rollup node gives no root")
	})
}

func TestLearnerWithASlowRollupNodeIsPromoted(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, _ := newCheckingCluster(t, 1)
		c.nodes[2].stop()
		c.nodes[0].requireCertified(c.resolveRoot(getCorrectRoot(1), protocol.Hash{}))
		rollupNode := new(testRollupNode)
		rollupNode.executeEpochs(1)
		learner := c.addNode()
		learner.settings.RootCheck = certify.CheckOptions{
			ReadRoot: func(ctx context.Context, epoch protocol.Uint64) (certify.ComputedRoot, error) {
				time.Sleep(1500 * time.Millisecond)
				return rollupNode.readRoot(ctx, epoch)
			},
			Path: filepath.Join(t.TempDir(), "root.json"), Logger: learner.settings.Logger,
		}
		c.joinNode(learner)
		require.Eventually(t, func() bool { return len(c.nodes[0].GetSigners()) == 4 }, testTimeout, pollInterval)
	})
}
