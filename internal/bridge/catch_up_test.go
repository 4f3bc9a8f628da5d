package bridge

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// newArbiterWithProvenReleases lists count releases against its only root.
func newArbiterWithProvenReleases(count int) *fakeArbiter {
	arbiter := newArbiter()
	root, releases := protocoltest.NewReleases(1, count, recipient, protocol.NewAmount(withdrawalWei))
	arbiter.appendRoot(root)
	for _, release := range protocoltest.SortByTrieKey(releases) {
		arbiter.listRelease(release)
	}
	return arbiter
}

// A transaction keeps new roots from the record, so its size must not depend on the number of waiting releases.
func TestWaitingReleasesAreCreditedInBoundedTransactions(t *testing.T) {
	const count = 2*creditPageSize + 10
	for name, uncertifiedCount := range map[string]int{"for the hold": 0, "for a certificate": 1} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				arbiter := newArbiterWithProvenReleases(count)
				arbiter.uncertifiedCount = uncertifiedCount
				f := newHoldingFollower(t, arbiter)
				stop := runFollower(t, f)
				advanceClock(testHold / 2)
				stop()
				countWaiting := func() protocol.Uint64 {
					return f.store.getHeader().HeldCount + f.store.getHeader().UnpaidCount
				}
				require.EqualValues(t, count, countWaiting())

				f.hold = 0
				require.NoError(t, f.acceptRoots(t.Context(), arbiter, arbiter.roots))
				require.GreaterOrEqual(t, int(f.store.getHeader().UnpaidCount), uncertifiedCount*(count-pageSize))
				for previous := countWaiting(); previous > 0; previous = countWaiting() {
					require.NoError(t, f.saveReleases(t.Context(), nil, arbiter.control))
					require.Less(t, countWaiting(), previous)
					require.LessOrEqual(t, int(previous-countWaiting()), creditPageSize+pageSize)
				}
				requireBalance(t, f.store, count*withdrawalWei)
			})
		})
	}
}

// slowArbiter takes a second for each page of ten releases.
type slowArbiter struct{ *fakeArbiter }

func (a slowArbiter) GetReleases(ctx context.Context, from protocol.Uint64, _ int) (protocol.Page[Release], error) {
	time.Sleep(time.Second)
	return a.fakeArbiter.GetReleases(ctx, from, 10)
}

func TestCatchingUpBridgeReportsItsProgress(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		arbiter := newArbiterWithProvenReleases(40)
		f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
		f.arbiter = slowArbiter{arbiter}
		runFollower(t, f)
		advanceClock(2500 * time.Millisecond)
		methods := &rpcService{follower: f}
		require.Equal(t, "recovering: the bridge is reading the arbiter's lists, and has 20 of 40 releases",
			methods.GetStatus().NotReadyCause)
		advanceClock(2 * time.Second)
		require.Empty(t, methods.GetStatus().NotReadyCause)
	})
}

func TestBridgeReadsOnlyTheEndOfAChangedListAgain(t *testing.T) {
	const count = 2*minTruncatedCount + 2*protocol.MaxBatchReleaseCount
	for name, changedIndex := range map[string]int{"near the end": count - 2, "at the start": 0} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				arbiter := newArbiter()
				for index := range uint16(count) {
					hash := protocol.Hash{byte(index >> 8), byte(index)}
					arbiter.listRelease(protocol.Release{WithdrawalHash: hash, Imported: true})
				}
				f, _ := startFollower(t, arbiter, openTestStore(t, vfs.NewMem()))
				arbiter.applyChange(func(a *fakeArbiter) {
					first, second := &a.releases[changedIndex].Release, &a.releases[changedIndex+1].Release
					*first, *second = *second, *first
					a.servedCount = 0
				})
				advanceClock(5 * pollInterval)
				require.NoError(t, f.releasePoller.CheckReadiness())
				require.EqualValues(t, count, f.store.getHeader().getReplicatedCount())
				require.Equal(t, changedIndex == 0, arbiter.servedCount >= count)
			})
		})
	}
}
