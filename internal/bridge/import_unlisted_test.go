package bridge

import (
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// newArbiterWithReleases lists the withdrawals of epoch 1 that have these numbers.
func newArbiterWithReleases(t *testing.T, numbers ...uint64) *fakeArbiter {
	arbiter := newArbiter()
	arbiter.resolveEpoch(t)
	for _, number := range numbers {
		arbiter.listRelease(newClaim(t, 1, number).toRelease())
	}
	return arbiter
}

func newRetiredArbiter(t *testing.T, numbers ...uint64) *fakeArbiter {
	arbiter := newArbiterWithReleases(t, numbers...)
	arbiter.control.DeniedEpoch = 1
	return arbiter
}

func recordReleases(t *testing.T, s *store, hold time.Duration, numbers ...uint64) *follower {
	f := newTestFollower(newArbiterWithReleases(t, numbers...), s)
	f.hold = hold
	require.NoError(t, f.synchronizeControl(t.Context()))
	require.NoError(t, f.fetchRoots(t.Context()))
	require.NoError(t, f.copyReleases(t.Context()))
	require.EqualValues(t, len(numbers), s.getHeader().getSpentCount())
	return f
}

// serveRecord serves the API of f, which follows no arbiter.
func serveRecord(t *testing.T, f *follower) config.Network {
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("bridge", &rpcService{follower: f}))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return config.Network{BridgeURL: server.URL}
}

func listImportedHashes(t *testing.T, source ReleaseSource) (hashes []protocol.Hash, err error) {
	err = source(t.Context(), newTestDomain(), func(releases []Release) error {
		for _, release := range releases {
			require.Nil(t, release.Proof)
			hashes = append(hashes, release.WithdrawalHash)
		}
		return nil
	})
	return hashes, err
}

func TestImportComparesTheReleasesOfAHaltedBridgeWithTheList(t *testing.T) {
	paying := recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 2, 3, 4)
	payingURL := serveRecord(t, paying).BridgeURL
	for _, hold := range []time.Duration{0, time.Hour} {
		importBesideHaltedBridge := func(numbers ...uint64) ([]protocol.Hash, error) {
			halted := recordReleases(t, openTestStore(t, vfs.NewMem()), hold, numbers...)
			require.NoError(t, halted.setHaltCause("root 2 is recorded"))
			network := serveRecord(t, halted)
			network.BridgeURLs = []string{payingURL}
			return listImportedHashes(t, NewDeploymentSource(newRetiredArbiter(t, 2, 3, 4), network))
		}
		for _, numbers := range [][]uint64{{1}, {2, 1}, {1, 3, 4}} {
			_, err := importBesideHaltedBridge(numbers...)
			require.ErrorContains(t, err, "releases that its arbiter lacks", "%v", numbers)
		}
		for _, numbers := range [][]uint64{{}, {2}, {4, 2}} {
			hashes, err := importBesideHaltedBridge(numbers...)
			require.NoError(t, err, "%v", numbers)
			require.Len(t, hashes, 3)
		}
	}
}

func TestImportComparesARecordThatHasGrownSinceItsStatus(t *testing.T) {
	list, earlier := newReleaseSource(newRetiredArbiter(t, 2, 3), 0), Status{Totals: Totals{ReleaseCount: 1}}
	for number, isListed := range map[uint64]bool{1: false, 3: true} {
		f := recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 2, number)
		require.NoError(t, f.setHaltCause("root 2 is recorded"))
		err := checkNothingUnlisted(t.Context(), serveRecord(t, f).BridgeURL, earlier, list, 2)
		require.Equal(t, isListed, err == nil, "%v", err)
	}
}

func TestImportRefusesAnUnlistedReleaseOfADisconnectedBridge(t *testing.T) {
	network := serveRecord(t, recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 1))
	_, err := listImportedHashes(t, NewDeploymentSource(newRetiredArbiter(t, 2), network))
	require.ErrorContains(t, err, "releases that its arbiter lacks")
}

func TestImportFromARestoredDeploymentAddsTheRecordsOfItsStoppedBridges(t *testing.T) {
	restored := newRestoredArbiter(t, 1, 3)
	running := recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 1, 3)
	setRecordSigner(t, running.store, runningSigner)
	network := serveRecord(t, running)
	unavailable := httptest.NewServer(rpc.NewServer())
	t.Cleanup(unavailable.Close)
	network.BridgeURLs = []string{unavailable.URL}
	_, err := listImportedHashes(t, NewDeploymentSource(restored, network))
	require.ErrorContains(t, err, unavailable.URL)

	var expected []protocol.Hash
	for number := range uint64(3) {
		expected = append(expected, newClaim(t, 1, number+1).Withdrawal.Hash())
	}
	holding := createStoppedRecord(t, stoppedSigner, time.Hour, 1, 2)
	paid := createStoppedRecord(t, stoppedSigner, 0, 1, 2)
	_, err = listImportedHashes(t, NewDeploymentSource(restored, network, holding))
	require.ErrorContains(t, err, "has not credited the withdrawals ["+expected[1].Hex()+"]")
	hashes, err := listImportedHashes(t, NewDeploymentSource(restored, network, paid, holding))
	require.NoError(t, err)
	require.ElementsMatch(t, expected, hashes)
}

func TestImportComparesMoreReleasesThanFitInOneBatch(t *testing.T) {
	const releaseCount = 2*maxBatchSize + 1
	arbiter := newRetiredArbiter(t)
	for index := range releaseCount {
		arbiter.listRelease(protocol.Release{WithdrawalHash: protocol.Hash{1, byte(index)}, Imported: true})
	}
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	require.NoError(t, f.copyReleases(t.Context()))
	server, err := newServer(&rpcService{follower: f})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error { return server.Serve(t.Context(), listener) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	network := config.Network{BridgeURL: "http://" + listener.Addr().String()}
	hashes, err := listImportedHashes(t, NewDeploymentSource(arbiter, network))
	require.NoError(t, err)
	require.Len(t, hashes, releaseCount)
}
