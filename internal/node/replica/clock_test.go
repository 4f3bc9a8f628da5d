package replica

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/tournament"
)

func TestWindowStopsDuringAHashMismatch(t *testing.T) {
	cluster := newTestCluster(t, 3)
	cluster.nodes[2].stop()
	n := cluster.nodes[0]
	n.startDispute()
	s := n.getIncarnation()
	require.NoError(t, s.store.Update(func(state *storage.State) {
		state.ApplyEntry(state.Position().Index, nil, func() {})
	}))
	require.Eventually(t, func() bool {
		return errors.Is(n.CheckReady(), errHashMismatch) && errors.Is(cluster.nodes[1].CheckReady(), errHashMismatch)
	}, testTimeout, pollInterval)
	admin := cluster.newAdmin(pki.RoleOperator)
	admin.Addresses = admin.Addresses[:2]
	startMs := s.applier.getState().summary.NowMs
	for start := time.Now(); time.Since(start) < 3*maxTimeLead; time.Sleep(100 * time.Millisecond) {
		require.Error(t, admin.Backup(t.Context(), func(snapshot io.Reader) error {
			_, err := io.Copy(io.Discard, snapshot)
			return err
		}))
	}
	require.LessOrEqual(t, fromMilliseconds(s.applier.getState().summary.NowMs-startMs), maxTimeLead)
}

// A preemption of the Raft loop must not give an entry a time from before its submission.
func TestEntryIsStampedAfterItsArrival(t *testing.T) {
	n := newTestCluster(t, 1).nodes[0]
	const preemption = 300 * time.Millisecond
	command, err := n.newCommand(n.cluster.newDeposit())
	require.NoError(t, err)
	n.commit(n.cluster.newDeposit())
	var before clock
	outcomes := make(chan tournament.Outcome, 1)
	n.getIncarnation().router.inbox.push(func(l *loop) {
		before = l.leadership.clock
		time.Sleep(preemption)
		n.Submit(command, func(outcome tournament.Outcome) { outcomes <- outcome })
		l.sendProposals()
		for _, work := range l.node.router.inbox.drain() {
			work(l)
		}
	})
	outcome := <-outcomes
	require.NoError(t, outcome.Err)
	expected := min(before.now+preemption, before.limit).Truncate(time.Millisecond)
	require.GreaterOrEqual(t, fromMilliseconds(outcome.Result.TimeMs), expected)
}

func TestWindowStopsWhileTheLeadersDiskIsFull(t *testing.T) {
	n := newTestCluster(t, 1).nodes[0]
	n.startDispute()
	n.isNearlyFull.Store(true)
	defer n.isNearlyFull.Store(false)
	require.Eventually(t, func() bool { return errors.Is(n.CheckReady(), errDiskFull) }, testTimeout, pollInterval)
	start, _ := n.Watch()
	require.Never(t, func() bool {
		summary, _ := n.Watch()
		return fromMilliseconds(summary.NowMs-start.NowMs) > maxTimeLead
	}, 2*maxTimeLead, pollInterval)
}
