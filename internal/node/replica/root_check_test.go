package replica

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// testRollupNode maps each epoch that it has executed to a root. It has copied the correct root of any other parent.
type testRollupNode struct {
	sync.Map
	genesisRoot protocol.Hash
	// copiedEpoch is the last epoch that a snapshot has covered.
	copiedEpoch protocol.Uint64
}

func (n *testRollupNode) readRoot(_ context.Context, epoch protocol.Uint64) (certify.ComputedRoot, error) {
	if epoch > 0 && epoch <= n.copiedEpoch {
		return certify.ComputedRoot{}, opstack.ErrPruned
	}
	root, exists := n.Load(epoch)
	if !exists {
		return certify.ComputedRoot{}, errors.New("block not found")
	}
	computed := certify.ComputedRoot{ParentRoot: getCorrectRoot(epoch - 1), Root: root.(protocol.Hash)}
	if epoch == 1 {
		computed.ParentRoot = n.genesisRoot
	} else if parent, exists := n.Load(epoch - 1); exists {
		computed.ParentRoot = parent.(protocol.Hash)
	}
	return computed, nil
}

func (n *testRollupNode) executeEpochs(epochs ...protocol.Uint64) {
	for _, epoch := range epochs {
		n.Store(epoch, getCorrectRoot(epoch))
	}
}

func getCorrectRoot(epoch protocol.Uint64) protocol.Hash { return protocol.Hash{byte(epoch)} }

var wrongRoot = protocol.Hash{0xbb}

// newCheckingCluster returns three voters, each with a rollup node that has executed the epochs.
func newCheckingCluster(t *testing.T, epochs ...protocol.Uint64) (*testCluster, []*testRollupNode) {
	c := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
	var signers []protocol.Address
	for _, n := range c.nodes {
		signers = append(signers, n.member.Signer)
	}
	var rollupNodes []*testRollupNode
	for _, n := range c.nodes {
		rollupNode := &testRollupNode{genesisRoot: c.domain.GenesisRoot}
		rollupNode.executeEpochs(epochs...)
		rollupNodes = append(rollupNodes, rollupNode)
		n.settings.RootCheck = certify.CheckOptions{
			ReadRoot: rollupNode.readRoot, Signers: signers, Logger: n.settings.Logger,
			Path: filepath.Join(filepath.Dir(n.settings.DataDir), "root.json"),
		}
	}
	c.startNodes()
	return c, rollupNodes
}

// resolveRoot resolves the next epoch. A nonzero claimID replaces the claim's hash, as a faulty voter can do.
func (c *testCluster) resolveRoot(root, claimID protocol.Hash) protocol.Root {
	n := c.nodes[0]
	parent := n.readSummary()
	epoch := parent.ResolvedEpoch + 1
	n.commit(c.newDeposit())
	n.commit(protocol.Submission{Seal: &protocol.Seal{Epoch: epoch}})
	propose := &protocol.Propose{Parent: parent.ResolvedClaimID, Checkpoints: []protocol.Hash{{}, root}}
	command, err := n.newCommand(protocol.Submission{Propose: propose})
	require.NoError(c, err)
	if claimID != (protocol.Hash{}) {
		command.ClaimID = claimID
	}
	c.waitUntil(func() error {
		result := make(chan error, 1)
		n.Submit(command, func(outcome tournament.Outcome) { result <- outcome.Err })
		return <-result
	})
	require.Eventually(c, func() bool { return n.readSummary().ResolvedEpoch == epoch }, testTimeout, pollInterval)
	block := c.domain.EpochEndBlock(epoch)
	return protocol.Root{Epoch: epoch, Root: root, ClaimID: command.ClaimID, L2BlockNumber: block}
}

func (n *testNode) requireCertified(root protocol.Root) {
	n.cluster.Helper()
	roots := []protocol.Root{root}
	n.cluster.waitUntil(func() error { return n.Certify(n.cluster.Context(), roots) })
	require.NoError(n.cluster, n.cluster.domain.VerifyCertificate(roots[0], n.GetSigners()))
}

// requireUncertified waits until the voter reports the problem, and then requests a certificate.
func (n *testNode) requireUncertified(root protocol.Root, problem string) {
	n.cluster.Helper()
	n.waitForProblem(problem)
	require.ErrorIs(n.cluster, n.Certify(n.cluster.Context(), []protocol.Root{root}), certify.ErrUncertified)
}

func (n *testNode) waitForProblem(problem string) {
	n.cluster.Helper()
	require.EventuallyWithT(n.cluster, func(collect *assert.CollectT) {
		assert.Contains(collect, n.GetStatus().RootCheck.Problem, problem)
	}, testTimeout, pollInterval)
}

func (n *testNode) waitForConfirmation(epoch protocol.Uint64) {
	n.cluster.Helper()
	isConfirmed := func() bool { return n.GetStatus().RootCheck.ConfirmedEpoch == epoch }
	require.Eventually(n.cluster, isConfirmed, testTimeout, pollInterval)
}

func TestOneWrongRollupNodeCertifiesNeitherAWrongRootNorItsDescendant(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 0, 1, 2, 3)
		rollupNodes[0].Store(protocol.Uint64(2), wrongRoot)
		first := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		wrong := c.resolveRoot(wrongRoot, protocol.Hash{})
		// The ID of this claim commits to the wrong root, so its certificate would let any voter sign that root.
		descendant := c.resolveRoot(getCorrectRoot(3), protocol.Hash{})
		c.nodes[0].waitForConfirmation(3)
		c.nodes[1].requireUncertified(wrong, "but the rollup node has")
		c.nodes[2].requireUncertified(descendant, "but the rollup node has")
		c.nodes[1].requireCertified(first)
	})
}

func TestVoterDoesNotAttachItsForkToACertifiedRootOfAnother(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1)
		rollupNodes[2].Store(protocol.Uint64(1), wrongRoot)
		rollupNodes[2].executeEpochs(2)
		rollupNodes[0].executeEpochs(2) // The faulty host signs both forks.
		c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		c.nodes[2].waitForConfirmation(1)
		spliced := c.resolveRoot(getCorrectRoot(2), protocol.Hash{})
		c.nodes[0].waitForConfirmation(2)
		c.nodes[2].requireUncertified(spliced, "epoch 1 has resolved to")
	})
}

func TestVotersRecomputeTheClaimID(t *testing.T) {
	for name, roots := range map[string][2]protocol.Hash{
		"wrong root with the correct ID": {wrongRoot, getCorrectRoot(1)},
		"correct root with a wrong ID":   {getCorrectRoot(1), wrongRoot},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			c, _ := newCheckingCluster(t, 0, 1)
			claimID := protocol.ComputeClaimID(c.domain.GenesisHash, []protocol.Hash{{}, roots[1]})
			c.nodes[1].requireUncertified(c.resolveRoot(roots[0], claimID), "epoch 1 has resolved to")
		})
	}
}

func TestVoterWithoutEarlierEpochsContinuesFromTheirCertificate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t)
		rollupNodes[0].executeEpochs(1, 2, 3)
		rollupNodes[1].executeEpochs(1, 2)
		rollupNodes[2].executeEpochs(3)
		c.nodes[2].stop()
		var roots []protocol.Root
		for epoch := range protocol.Uint64(3) {
			roots = append(roots, c.resolveRoot(getCorrectRoot(epoch+1), protocol.Hash{}))
		}
		c.nodes[2].start()
		c.nodes[1].requireCertified(roots[2])
		c.nodes[1].stop()
		c.nodes[0].stop()
		c.nodes[0].start()
		c.nodes[0].requireCertified(roots[0])
	})
}

func TestVoterIgnoresCertificatesOfSignersThatOnlyTheLogNames(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1)
		voter := c.nodes[2]
		voter.stop()
		rollupNodes[2].Clear()
		voter.settings.RootCheck.Signers = []protocol.Address{c.nodes[0].member.Signer, voter.member.Signer, {1}}
		voter.start()
		voter.requireCertified(c.resolveRoot(getCorrectRoot(1), protocol.Hash{}))
		voter.waitForProblem("no root for epoch 1: the replica's log has the cause")
		require.Zero(t, voter.GetStatus().RootCheck.ConfirmedEpoch)
	})
}

func TestRootIsCertifiedOnceTheRollupNodesAreRepaired(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 0, 1)
		rollupNodes[1].Store(protocol.Uint64(1), wrongRoot)
		rollupNodes[2].Clear()
		root := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		c.nodes[1].requireUncertified(root, "but the rollup node has")
		rollupNodes[1].executeEpochs(1)
		c.nodes[2].requireCertified(root)
		isHealthy := func() bool { return c.nodes[1].GetStatus().RootCheck.Problem == "" }
		require.Eventually(t, isHealthy, testTimeout, pollInterval)
		c.nodes[2].waitForProblem("no root for epoch 1")
	})
}

func TestVotersWithoutARollupNodeSignNothing(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newStoppedCluster(t, 3, protocol.LatestRuleVersion)
		for _, n := range c.nodes {
			n.settings.RootCheck = certify.CheckOptions{}
		}
		c.startNodes()
		root := c.resolveRoot(wrongRoot, protocol.Hash{})
		c.nodes[0].requireUncertified(root, "rollup_urls is not set")
		_, err := c.nodes[0].transitions.Certify(t.Context(), root.Epoch, 1)
		require.Equal(t, protocol.ReasonNoQuorum, protocol.GetReason(err))
	})
}

func TestAllVotersRestartAfterTheirNodesHavePruned(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t, 1, 2)
		first := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		restartVoters := func(edit func(*certify.CheckOptions)) {
			for _, n := range c.nodes {
				n.stop()
				edit(&n.settings.RootCheck)
			}
			c.startNodes()
		}
		for index, n := range c.nodes {
			c.waitUntil(func() error {
				_, err := os.Stat(n.settings.RootCheck.Path)
				return err
			})
			rollupNodes[index].Delete(first.Epoch)
		}
		restartVoters(func(*certify.CheckOptions) {})
		second := c.resolveRoot(getCorrectRoot(2), protocol.Hash{})
		c.nodes[0].requireCertified(second)
		c.nodes[0].requireCertified(first)

		restartVoters(func(check *certify.CheckOptions) { require.NoError(t, os.Remove(check.Path)) })
		c.nodes[0].requireUncertified(second, "no root for epoch 1")
		restartVoters(func(check *certify.CheckOptions) { check.TrustedRoots = []protocol.Root{first} })
		c.nodes[0].requireCertified(second)
	})
}

func TestInvalidSignatureOfOneVoterSpoilsNoCertificate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, _ := newCheckingCluster(t, 1)
		claimID := protocol.ComputeClaimID(c.domain.GenesisHash, []protocol.Hash{{}, getCorrectRoot(1)})
		key := peerapi.RootKey{Epoch: 1, Root: getCorrectRoot(1), ClaimID: claimID}
		c.nodes[2].stop()
		c.nodes[0].roots.AddSignatures(c.nodes[2].member.Name, []peerapi.SignedRoot{{RootKey: key}})
		roots := []protocol.Root{c.resolveRoot(key.Root, protocol.Hash{})}
		c.waitUntil(func() error { return c.nodes[0].Certify(t.Context(), roots) })
		require.NotContains(t, roots[0].Signatures, protocol.Signature{})
	})
}
