package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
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

func TestExternalSignerIsAskedDuringTheWindowOnlyForAComputedRoot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := newCheckingCluster(t, 1, 2)
		n := cluster.nodes[2]
		signer := &recordingSigner{DigestSigner: n.settings.Signer, node: n}
		n.restartWith(func(options *Options) { options.Signer = signer })
		cluster.waitUntilReady(n)
		correct := cluster.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		n.requireCertified(correct)
		resolvedEpoch, _ := signer.resolvedEpochs.Load(cluster.domain.HashRoot(correct))
		require.Equal(t, protocol.Uint64(0), resolvedEpoch)

		wrong := cluster.resolveRoot(protocol.Hash{0xff}, protocol.Hash{})
		require.ErrorIs(t, n.Certify(t.Context(), []protocol.Root{wrong}), certify.ErrUncertified)
		_, isRequested := signer.resolvedEpochs.Load(cluster.domain.HashRoot(wrong))
		require.False(t, isRequested)
	})
}

func TestSignatureThatIsRequestedDuringTheWindowIsServedToNobody(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := newCheckingCluster(t, 1, 2)
		n := cluster.nodes[2]
		signer := &recordingSigner{DigestSigner: n.settings.Signer, node: n}
		n.restartWith(func(options *Options) { options.Signer = signer })
		cluster.waitUntilReady(n)
		pending := protocol.Root{Epoch: 1, Root: getCorrectRoot(1), L2BlockNumber: cluster.domain.EpochEndBlock(1)}
		pending.ClaimID = protocol.ComputeClaimID(cluster.domain.GenesisHash, []protocol.Hash{{}, pending.Root})
		key := peerapi.RootKey{Epoch: 1, Root: pending.Root, ClaimID: pending.ClaimID}
		var proposer sync.WaitGroup
		defer proposer.Wait()
		proposer.Go(func() { cluster.resolveRoot(pending.Root, protocol.Hash{}) })
		require.Eventually(t, func() bool {
			_, isRequested := signer.resolvedEpochs.Load(cluster.domain.HashRoot(pending))
			return isRequested
		}, testTimeout, time.Millisecond)

		// The second list starts with a confirmed epoch, so the voter does not wait for the pending one.
		for _, keys := range [][]peerapi.RootKey{{key}, {{Root: protocol.Hash{1}}, key}, nil} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			signed, _ := n.roots.SignRoots(ctx, cluster.nodes[0].member.Name, keys)
			cancel()
			for _, root := range signed {
				require.Zero(t, root.Epoch)
			}
		}
		require.Zero(t, n.readSummary().ResolvedEpoch, "the window has ended too early")
	})
}

// recordingSigner maps each digest to the resolved epoch of node at its first request.
type recordingSigner struct {
	protocol.DigestSigner
	node           *testNode
	resolvedEpochs sync.Map
}

func (s *recordingSigner) SignDigestContext(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	summary, _ := s.node.Watch()
	s.resolvedEpochs.LoadOrStore(digest, summary.ResolvedEpoch)
	return s.DigestSigner.SignDigestContext(ctx, digest)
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
		assert.Len(t, requests, protocol.SigningConcurrency)
		signers[0].SetError(nil)
		n.requireCertified(cluster.resolveRoot(getCorrectRoot(oldRootCount+1), protocol.Hash{}))
		close(released)
		readers.Wait()
	})
}

func TestVoterProofNeverWaitsForAnExternalSigner(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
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

func countRequests(signer *protocoltest.FaultySigner) *atomic.Int64 {
	var requestCount atomic.Int64
	signer.SetHook(func(context.Context) error {
		requestCount.Add(1)
		return nil
	})
	return &requestCount
}

func TestExternalSignerSignsEachRootAndTransitionOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, signers := newClusterWithFaultySigners(t, 1)
		n := cluster.nodes[0]
		var roots []protocol.Root
		for epoch := range protocol.Uint64(3) {
			roots = append(roots, cluster.resolveRoot(getCorrectRoot(epoch+1), protocol.Hash{}))
		}
		// countAfterRestart returns the requests that a read of the history costs once the caches are empty.
		countAfterRestart := func(damage func(path string)) int64 {
			n.stop()
			for _, name := range []string{"root-signatures", "transition-signatures"} {
				damage(filepath.Join(n.settings.DataDir, name))
			}
			requestCount := countRequests(signers[0])
			n.start()
			cluster.waitUntilReady(n)
			synctest.Wait()
			for _, root := range roots {
				n.requireCertified(root)
			}
			transitions, err := n.transitions.Certify(t.Context(), 1, len(roots))
			require.NoError(t, err)
			require.Len(t, transitions, len(roots))
			return requestCount.Load()
		}
		countAfterRestart(func(string) {})
		require.Zero(t, countAfterRestart(func(string) {}))
		require.EqualValues(t, 2, countAfterRestart(func(path string) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)-10]++
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}))
		require.EqualValues(t, 2, countAfterRestart(func(path string) {
			require.NoError(t, os.Truncate(path, int64(4*len(protocol.Signature{})-1)))
		}))
		require.Zero(t, countAfterRestart(func(string) {}))
		require.Positive(t, countAfterRestart(func(path string) {
			require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
		}))
	})
}

func TestStatementsReachAnExternalSignerAtALimitedRate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const burstCount, requestsPerSecond = 200, 20
		cluster, signers := newClusterWithFaultySigners(t, 1)
		n := cluster.nodes[0]
		n.restartWith(func(*Options) {
			n.checkStatement = func(context.Context, []byte) (protocol.Hash, error) { return protocol.Hash{1}, nil }
		})
		requestCount, startTime := countRequests(signers[0]), time.Now()
		for range burstCount + 3*requestsPerSecond {
			_, err := n.CollectSignatures(t.Context(), "test", nil)
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, requestCount.Load(), int64(burstCount+3*requestsPerSecond))
		require.InDelta(t, 3, time.Since(startTime).Seconds(), 0.01)
	})
}

func TestVoterWithADeadSignerSavesTheLastCertificate(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := newCheckingCluster(t, 1, 2)
		n := cluster.nodes[2]
		signer := protocoltest.NewFaultySigner(n.settings.Signer.(*protocol.Signer))
		signer.SetError(errors.New("the signer is down"))
		var warnings warningCounter
		n.restartWith(func(options *Options) {
			options.Signer, options.RootCheck.Logger = signer, slog.New(slog.NewTextHandler(&warnings, nil))
			options.RootCheck.Path = filepath.Join(options.DataDir, certify.ConfirmedRootName)
		})
		cluster.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		n.requireCertified(cluster.resolveRoot(getCorrectRoot(2), protocol.Hash{}))
		time.Sleep(10 * time.Second)
		assert.EqualValues(t, 2, certify.ReadLastCertificate(n.settings.DataDir).Epoch)
		assert.EqualValues(t, 1, warnings.count.Load())

		signer.SetError(nil)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 2, certify.ReadConfirmedRoot(n.settings.DataDir).Epoch)
	})
}

// warningCounter is the output of a logger. It counts the warnings about the confirmed root.
type warningCounter struct{ count atomic.Int64 }

func (w *warningCounter) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte("cannot save the confirmed root")) {
		w.count.Add(1)
	}
	return len(record), nil
}
