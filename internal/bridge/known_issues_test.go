package bridge

import (
	"context"
	"errors"
	"iter"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// polledReplica streams no roots, because fakeArbiter.StreamRoots takes a step for each simulated nanosecond.
type polledReplica struct{ *fakeArbiter }

func (polledReplica) StreamRoots(ctx context.Context, _ protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(func(protocol.Root, error) bool) { <-ctx.Done() }
}

func newPolledReplicas(arbiters ...*fakeArbiter) (replicas []replicaClient) {
	for _, arbiter := range arbiters {
		replicas = append(replicas, polledReplica{arbiter})
	}
	return replicas
}

// Known issue KD6.
func TestOldBridgeOfAReplacedClusterPaysNothing(t *testing.T) {
	var err error
	clocktest.RunTest(t, func(t *testing.T) {
		replaced, oldStore := newArbiter(), openTestStore(t, vfs.NewMem())
		replaced.resolveEpoch(t)
		_, stop := startFollower(t, replaced, oldStore, newPolledReplicas(replaced)...)
		stop()

		restored, claim := newArbiter(), newClaim(t, 1, 1)
		restored.resolveEpoch(t)
		restored.control.Version = 1 << 50
		currentBridge, _ := startFollower(t, restored, openTestStore(t, vfs.NewMem()), newPolledReplicas(restored)...)
		requireOutcome(t, currentBridge, claim, 0, "")

		oldBridge, _ := startFollower(t, replaced, oldStore, newPolledReplicas(replaced)...)
		_, err = oldBridge.releaseWithdrawal(t.Context(), claim, 0)
	})
	knownissue.ExpectFailure(t, err == nil, "a bridge that returns with a replaced cluster pays a withdrawal again")
}

// Known issue KJ1.
func TestDisconnectedBridgesOfTwoCertifiedForksPayAWithdrawalOnce(t *testing.T) {
	signer := protocol.GenerateSigner()
	reasons := claimOnTwoForks(t, [2]*protocol.Signer{signer, signer}, false)
	knownissue.ExpectFailure(t, reasons == [2]protocol.Reason{},
		"two bridges that are disconnected for a whole hold pay one withdrawal against two roots of epoch 1")
}

// Known issue KJ26.
func TestHoldDoesNotEndWhileNoMonitorRuns(t *testing.T) {
	var err error
	clocktest.RunTest(t, func(t *testing.T) {
		const hold = time.Minute
		arbiter, claim := newArbiter(), newClaim(t, 1, 1)
		arbiter.resolveEpoch(t)
		f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
		requireOutcome(t, f, claim, hold, ReasonHoldActive)
		advanceClock(2 * hold)
		_, err = f.releaseWithdrawal(t.Context(), claim, hold)
	})
	knownissue.ExpectFailure(t, err == nil, "a bridge pays against a root that no monitor has checked")
}

// Known issue KJ8.
func TestForgedPayoutWithinTheDepositsIsNotCredited(t *testing.T) {
	forged := newArbiter()
	forged.listDeposit(signDeposit(custodian, 1, 10))
	forged.listPayout(10)
	f := newTestFollower(forged, openTestStore(t, vfs.NewMem()))
	err := f.custody.synchronizeLists(t.Context())
	recorded := f.store.getHeader()
	knownissue.ExpectFailure(t, err == nil && recorded.PayoutCount == 1 && recorded.UncreditedPayoutCount == 0,
		"a bridge credits a payout that no account has signed and no proof has caused")
}

// Known issue KJ27.
func TestImportRefusesARolledBackRecordOfArbiter1(t *testing.T) {
	paid := []Release{{Number: 1}, {Number: 2}}
	rolledBack := header{Totals: Totals{ReleaseCount: 1}}
	err := checkRecordIsComplete(rolledBack, paid[:1], newTestDomain(), newTestDomain())
	knownissue.ExpectFailure(t, err == nil, "an import opens the list with a record that lacks a paid release")
}

// Known issue consumers-2.
func TestEmptyBridgeDerivesAPaidBalanceAfterADenial(t *testing.T) {
	var heldCount protocol.Uint64
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		arbiter.listRelease(newClaim(t, 1, 1).toRelease())
		lost := newHoldingFollower(t, arbiter)
		stop := runFollower(t, lost)
		advanceClock(2 * testHold)
		requireBalance(t, lost.store, withdrawalWei)
		stop()
		arbiter.control.DeniedEpoch = 1
		f := newHoldingFollower(t, arbiter)
		runFollower(t, f)
		advanceClock(2 * testHold)
		heldCount = f.store.getHeader().HeldCount
	})
	knownissue.ExpectFailure(t, heldCount > 0, "an empty bridge holds a paid release for good after a denial")
}

// Known issue withdrawals-6.
func TestDamagedRecordWithoutAWatermarkIsReplaced(t *testing.T) {
	dataDir := createDamagedRecord(t, "MANIFEST-*", Totals{})
	require.NoError(t, os.Remove(filepath.Join(dataDir, watermarkName)))
	err := withRepairedStore(t.Context(), vfs.Default, dataDir, protocol.Hash{},
		func(context.Context, *store) error { return nil })
	knownissue.ExpectFailure(t, errors.Is(err, errDamaged), "a bridge without its record and its watermark exits")
}

// Known issue payouts-peer.
func TestBridgeThatWasStoppedForAHoldIgnoresAFalsePeer(t *testing.T) {
	var recorded header
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiter()
		arbiter.resolveEpoch(t)
		arbiter.listRelease(newClaim(t, 1, 1).toRelease())
		arbiter.control.DeniedEpoch = 1
		f := newHoldingFollower(t, arbiter)
		f.replicas, f.peers = newPolledReplicas(arbiter), []*peer{{peerClient: clearingPeer{arbiter}}}
		advanceClock(testHold)
		runFollower(t, f)
		advanceClock(2 * testHold)
		recorded = f.store.getHeader()
	})
	knownissue.ExpectFailure(t, recorded.ReleaseCount == 1 && recorded.HeldCount == 0,
		"a bridge that has not observed the denial credits a denied release on one peer's status")
}

// Known issue holds-4.
func TestPeerClearsADeniedRootThatResolvesAgainAfterTheRestoresPause(t *testing.T) {
	var heldCount protocol.Uint64
	clocktest.RunTest(t, func(t *testing.T) {
		lost, restored, s := newArbiter(), newArbiter(), openTestStore(t, vfs.NewMem())
		stop := runFollowerWithClearingPeer(t, lost, s)
		advanceClock(testHold)
		stop()
		payer := newHoldingFollower(t, lost)
		lost.resolveEpoch(t)
		stop = runFollower(t, payer)
		advanceClock(2 * testHold)
		requireOutcome(t, payer, newClaim(t, 1, 1), testHold, "")
		stop()

		restored.control.Version = minRestoredVersion
		f := newTestFollower(restored, s, newPolledReplicas(restored)...)
		f.hold = testHold
		addPeer(f, payer)
		runFollower(t, f)
		advanceClock(testHold)
		restored.resolveEpoch(t)
		restored.applyChange(func(a *fakeArbiter) {
			a.listRelease(newClaim(t, 1, 1).toRelease())
			a.control.DeniedEpoch = 1
			a.control.Version++
		})
		advanceClock(2 * testHold)
		require.True(t, f.hasPeerCleared(1))
		heldCount = s.getHeader().HeldCount
	})
	knownissue.ExpectFailure(t, heldCount > 0, "a bridge holds a denied release that its peer paid before a restore")
}

// Known issue successors-1.
func TestTwoCopiesOfARecordOfAnEarlierVersionCountOnce(t *testing.T) {
	dataDir, copyDirectory := createStoppedRecord(t, protocol.Address{}, 0, 1), t.TempDir()
	require.NoError(t, copyDataDirectory(dataDir, copyDirectory))
	var bridgeCount int
	require.NoError(t, withStoppedRecords(newTestDomain(), []string{dataDir, copyDirectory},
		func(records stoppedRecords) error {
			bridgeCount = records.countDistinctBridges(nil, nil)
			return nil
		}))
	knownissue.ExpectFailure(t, bridgeCount == 2, "one record counts for two bridges")
}

// serveBesideASilentBridge returns the network of a bridge that has paid release 1, and of one that does not answer.
func serveBesideASilentBridge(t *testing.T) config.Network {
	unavailable := httptest.NewServer(rpc.NewServer())
	t.Cleanup(unavailable.Close)
	running := recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 1)
	setRecordSigner(t, running.store, runningSigner)
	network := serveRecord(t, running)
	network.BridgeURLs = []string{unavailable.URL}
	return network
}

// The silent bridge can have paid a release that a rollback has lost. Known issue imports-1.
func TestImportAfterARollbackNeedsEveryBridge(t *testing.T) {
	network, arbiter := serveBesideASilentBridge(t), newRestoredArbiter(t, 1)
	_, err := listImportedHashes(t, NewDeploymentSource(arbiter, network))
	require.ErrorContains(t, err, network.BridgeURLs[0])
	arbiter.control.Version = 1 // Unlike a restore, a rollback leaves no trace.
	_, err = listImportedHashes(t, NewDeploymentSource(arbiter, network))
	knownissue.ExpectFailure(t, err == nil, "the import succeeds without a bridge's answer or record")
}

// The silent bridge has paid a second release after the copy was taken. Known issue successors-1.
func TestImportRefusesAnOutdatedCopyOfARecord(t *testing.T) {
	network := serveBesideASilentBridge(t)
	importRecord := func(numbers ...uint64) ([]protocol.Hash, error) {
		dataDir := createStoppedRecord(t, stoppedSigner, 0, numbers...)
		return listImportedHashes(t, NewDeploymentSource(newRestoredArbiter(t, 1), network, dataDir))
	}
	paid := newClaim(t, 1, 2).toRelease().WithdrawalHash
	hashes, err := importRecord(1, 2)
	require.NoError(t, err)
	require.Contains(t, hashes, paid)
	hashes, err = importRecord(1)
	knownissue.ExpectFailure(t, err == nil && !slices.Contains(hashes, paid), "the import omits a paid release")
}

// Known issue replica-names.
func TestReplicaWithTwoNamesHidesNoPause(t *testing.T) {
	var isPaused [2]bool
	for index := range isPaused {
		clocktest.RunTest(t, func(t *testing.T) {
			honest, faulty := newCluster(protocol.RuleVersion5)
			honest.control.Paused = true
			replicas := newPolledReplicas(faulty, []*fakeArbiter{honest, faulty}[index], honest)
			f, _ := startFollower(t, faulty, openTestStore(t, vfs.NewMem()), replicas...)
			advanceClock(2 * majorityTimeout)
			isPaused[index] = f.store.getHeader().Control.Paused
		})
	}
	require.True(t, isPaused[0], "with one name")
	knownissue.ExpectFailure(t, !isPaused[1], "a replica with two of three URLs hides a pause from a bridge")
}
