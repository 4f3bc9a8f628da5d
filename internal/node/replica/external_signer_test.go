package replica

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func newClusterWithFaultySigners(t *testing.T, size int) (*testCluster, []*protocoltest.FaultySigner) {
	cluster := newStoppedCluster(t, size, protocol.LatestRuleVersion)
	var signers []*protocoltest.FaultySigner
	for _, n := range cluster.nodes {
		signer := protocoltest.NewFaultySigner(n.settings.Signer.(*protocol.Signer))
		n.settings.Signer = signer
		signers = append(signers, signer)
	}
	cluster.startNodes()
	return cluster, signers
}

// blockSigner makes each request wait until release is called, and then fail.
func blockSigner(signer *protocoltest.FaultySigner) (release func()) {
	released := make(chan struct{})
	signer.SetHook(func(context.Context) error {
		<-released
		return errors.New("the signer has timed out")
	})
	return func() {
		signer.SetError(nil)
		close(released)
	}
}

func TestHungSignersStopOnlyCertificates(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, signers := newClusterWithFaultySigners(t, 3)
		first := cluster.nodes[0]
		releaseFirst := blockSigner(signers[0])
		first.requireCertified(cluster.resolveRoot(getCorrectRoot(1), protocol.Hash{}))

		releaseSecond := blockSigner(signers[1])
		defer blockSigner(signers[2])()
		cluster.resolveRoot(getCorrectRoot(2), protocol.Hash{})
		root := cluster.resolveRoot(getCorrectRoot(3), protocol.Hash{})
		require.ErrorIs(t, first.Certify(t.Context(), []protocol.Root{root}), certify.ErrUncertified)
		cluster.waitUntilReady(cluster.nodes...)

		releaseFirst()
		releaseSecond()
		cluster.nodes[2].requireCertified(root)
	})
}

func TestRequestsForOldRootsLeaveSignerCapacityForNewOnes(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const oldRootCount = 4 * protocol.SigningConcurrency
		cluster, signers := newClusterWithFaultySigners(t, 1)
		n := cluster.nodes[0]
		signers[0].SetError(errors.New("the signer is down"))
		var keys []peerapi.RootKey
		for epoch := protocol.Uint64(1); epoch <= oldRootCount; epoch++ {
			root := cluster.resolveRoot(getCorrectRoot(epoch), protocol.Hash{})
			keys = append(keys, peerapi.RootKey{Epoch: epoch, Root: root.Root, ClaimID: root.ClaimID})
		}
		synctest.Wait()
		requests := make(chan struct{}, 4*oldRootCount)
		released := make(chan struct{})
		signers[0].SetHook(func(context.Context) error {
			requests <- struct{}{}
			<-released
			return nil
		})
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				signed, err := n.roots.SignRoots(t.Context(), n.member.Name, keys)
				assert.NoError(t, err)
				assert.Len(t, signed, oldRootCount)
			})
		}
		synctest.Wait()
		assert.Len(t, requests, 2*protocol.SigningConcurrency)
		signers[0].SetError(nil)
		n.requireCertified(cluster.resolveRoot(getCorrectRoot(oldRootCount+1), protocol.Hash{}))
		close(released)
		readers.Wait()
	})
}

func TestVoterProofNeverWaitsForAnExternalSigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := protocol.GenerateSigner()
		signer := protocoltest.NewFaultySigner(key)
		signer.SetHook(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		var names nameSigner
		startTime, digest := time.Now(), protocol.Hash{1}
		_, isSigned := names.findSignature(signer, digest)
		require.False(t, isSigned)
		require.Zero(t, time.Since(startTime))
		time.Sleep(nameSignatureTimeout + time.Second)

		signer.SetError(nil)
		names.findSignature(signer, digest)
		synctest.Wait()
		signature, isSigned := names.findSignature(signer, digest)
		require.True(t, isSigned)
		require.Equal(t, key.SignDigest(digest), signature)
	})
}
