package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// The commit index of the last acknowledged write is not on disk, and Raft does not wait for a sole voter to learn it.
func TestSoleVoterServesNoStaleReadAfterARestart(t *testing.T) {
	cluster := newTestCluster(t, 1)
	n := cluster.nodes[0]
	n.stop()
	n.settings.Retention.Interval = time.Hour
	n.start()
	n.commit(cluster.newDeposit())
	n.stop()
	n.start()
	n.disk.SetConditions(faultfs.Conditions{SyncLatency: 100 * time.Millisecond})
	require.EqualValues(t, 1, n.readSummary().DepositCount)
}

// A leader that lost its term in a crash could lead the term twice, and its peers would report it as rolled back.
func TestCandidateLeadsOnlyOnceItsTermIsDurable(t *testing.T) {
	cluster := newTestCluster(t, 3)
	leader, others := cluster.findLeader()
	candidate, term := others[0].getIncarnation(), leader.getIncarnation().view.term.Load()
	others[0].disk.SetConditions(faultfs.Conditions{Stalled: true})
	require.Eventually(t, func() bool {
		candidate.router.inbox.push(func(l *loop) { l.node.raw.TransferLeader(l.node.id) })
		return candidate.view.term.Load() > term
	}, testTimeout, pollInterval)
	require.Never(t, func() bool {
		return candidate.view.leaderID.Load() == candidate.resources.id
	}, time.Second, pollInterval)
}

// The applier publishes a new term's first entry before it has completed the proposals that precede that entry.
func TestAppliedEntryIsNotSentToTheNextLeader(t *testing.T) {
	cluster := newTestCluster(t, 3)
	leader, others := cluster.findLeader()
	sender, successor := others[0], others[1]
	command, err := sender.newCommand(protocol.Submission{Seal: &protocol.Seal{Epoch: 2}})
	require.NoError(t, err)
	sender.disk.SetConditions(faultfs.Conditions{Stalled: true})
	const entryCount = 3
	for index := range uint64(entryCount) {
		// The delay stands for a preemption of the applier.
		sender.Submit(command, func(tournament.Outcome) { service.Sleep(t.Context(), 100*time.Millisecond) })
		require.Eventually(t, func() bool {
			return leader.resources.metrics.logRejectionCount.Load() > index
		}, testTimeout, pollInterval)
	}
	cluster.waitUntil(func() error {
		return successor.getIncarnation().transferLeadership(t.Context(), successor.member.Name)
	})
	successor.commit(cluster.newDeposit())
	successor.readSummary()
	sender.disk.SetConditions(faultfs.Conditions{})
	sender.commit(cluster.newDeposit())
	require.EqualValues(t, entryCount, sender.resources.metrics.logRejectionCount.Load())
}
