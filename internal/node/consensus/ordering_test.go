package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
)

// The commit index of the last acknowledged write is not on disk, and Raft does not wait for a sole voter to learn it.
func TestSoleVoterServesNoStaleReadAfterARestart(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		n := cluster.nodes[0]
		n.stop()
		n.settings.Retention.Interval = time.Hour
		n.start()
		n.commit()
		n.stop()
		n.start()
		n.disk.SetConditions(faultfs.Conditions{SyncLatency: 100 * time.Millisecond})
		require.EqualValues(t, 1, n.readCount())
	})
}

// A leader that lost its term in a crash could lead the term twice, and its peers would report it as rolled back.
func TestCandidateLeadsOnlyOnceItsTermIsDurable(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		candidate, term := others[0].getIncarnation(), leader.getIncarnation().view.term.Load()
		others[0].disk.SetConditions(faultfs.Conditions{Stalled: true})
		require.Eventually(t, func() bool {
			candidate.router.inbox.push(func(l *loop) { l.node.raw.TransferLeader(l.node.id) })
			return candidate.view.term.Load() > term
		}, testTimeout, pollInterval)
		require.Never(t, func() bool {
			return candidate.view.leaderID.Load() == candidate.dependencies.id
		}, time.Second, pollInterval)
	})
}

// The applier publishes a new term's first entry before it has completed the proposals that precede that entry.
func TestAppliedEntryIsNotSentToTheNextLeader(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		sender, successor := others[0], others[1]
		sender.disk.SetConditions(faultfs.Conditions{Stalled: true})
		const entryCount = 3
		for index := range uint64(entryCount) {
			// The delay stands for a preemption of the applier.
			sender.submit(func(any, error) { service.Sleep(t.Context(), 100*time.Millisecond) })
			require.Eventually(t, func() bool {
				return leader.getCount() > index
			}, testTimeout, pollInterval)
		}
		successor.retryWhenReady(func(ctx context.Context, current *Incarnation) error {
			return current.TransferLeadership(ctx, successor.member.Name)
		})
		unknownCount := successor.commit()
		successor.readCount()
		sender.disk.SetConditions(faultfs.Conditions{})
		unknownCount += sender.commit()
		require.GreaterOrEqual(t, sender.getCount(), uint64(entryCount+2))
		require.LessOrEqual(t, sender.getCount(), entryCount+2+unknownCount)
	})
}

// A preemption of the Raft loop must not give an entry a time from before its submission.
func TestEntryIsStampedAfterItsArrival(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).nodes[0]
		const preemption = 300 * time.Millisecond
		n.commit()
		var before clock
		stamps := make(chan any, 1)
		n.getIncarnation().router.inbox.push(func(l *loop) {
			before = l.leadership.clock
			time.Sleep(preemption)
			n.submit(func(stamp any, _ error) { stamps <- stamp })
			l.sendProposals()
			for _, work := range l.node.router.inbox.drain() {
				work(l)
			}
		})
		stamp := <-stamps
		expected := min(before.now+preemption, before.limit).Truncate(time.Millisecond)
		require.GreaterOrEqual(t, stamp, expected)
	})
}
