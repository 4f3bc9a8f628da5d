package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
)

// commitUntilCompacted commits entries until the log of member starts after index.
func (n *testNode) commitUntilCompacted(member *testNode, index uint64) {
	for firstIndex := uint64(0); firstIndex <= index; time.Sleep(pollInterval) {
		n.commit()
		member.retryWhenReady(func(_ context.Context, current *Incarnation) (err error) {
			firstIndex, err = current.GetStore().Log.FirstIndex()
			return err
		})
	}
}

// prepareSlowSnapshot returns a stopped follower whose entries both other voters have compacted after 0.1 s. Each of
// its snapshots takes installDuration, as one of a large state does, and increments snapshotCount.
func prepareSlowSnapshot(
	t *testing.T, installDuration time.Duration, snapshotCount *atomic.Int64,
) (leader, other, lagging *testNode) {
	c := newStoppedCluster(t, 3)
	for _, n := range c.nodes {
		n.settings.Retention = storage.Retention{Interval: 50 * time.Millisecond, PassCount: 2, EntryCount: 2}
	}
	c.startNodes()
	leader, others := c.findLeader()
	other, lagging = others[0], others[1]
	lagging.stop()
	leader.commit()
	missingIndex := leader.GetState().Index + 1
	for _, n := range []*testNode{leader, other} {
		leader.commitUntilCompacted(n, missingIndex)
	}
	lagging.settings.CheckSnapshot = func(ctx context.Context, _ *storage.Directory, _ storage.Snapshot) error {
		snapshotCount.Add(1)
		service.Sleep(ctx, installDuration)
		return nil
	}
	return leader, other, lagging
}

func TestFollowerCatchesUpUnderLoadAlthoughEachSnapshotOutlastsTheRetention(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var snapshotCount atomic.Int64
		leader, _, lagging := prepareSlowSnapshot(t, time.Second, &snapshotCount)
		lagging.start()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.NoError(t, service.WaitUntil(ctx, pollInterval, func() error {
			leader.commit()
			_, err := lagging.GetReadyIncarnation()
			return err
		}))
		t.Logf("the follower took %d snapshots", snapshotCount.Load())
		require.NotZero(t, snapshotCount.Load())
	})
}

// Known issue KD35.
func TestMajorityResumesWhileItsVoterInstallsALargeSnapshot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const resumptionLimit = 2 * time.Second
		leader, other, lagging := prepareSlowSnapshot(t, resumptionLimit+time.Second/2, new(atomic.Int64))
		countBefore := leader.readCount()
		other.stop()
		startTime := time.Now()
		lagging.start()
		leader.commit()
		duration := time.Since(startTime)
		require.Greater(t, lagging.readCount(), countBefore)
		knownissue.ExpectFailure(t, duration > resumptionLimit, "nothing commits during the installation")
	})
}
