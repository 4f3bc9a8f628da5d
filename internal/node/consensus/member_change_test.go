package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/clocktest"
)

func TestRemovalOfAVoterSurvivesARestart(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 2)
		remaining, removed := cluster.nodes[0], cluster.nodes[1]
		remaining.settings.Retention.Interval = time.Hour // The state is never flushed.
		remaining.settings.ElectionTimeout = 10 * testElectionTimeout
		removed.settings.ElectionTimeout = 10 * testElectionTimeout
		removed.settings.CanCampaign = func() bool { return false }
		cluster.startNodes()
		remaining.retryWhenReady(func(ctx context.Context, current *Incarnation) error {
			change := membership.Change{Kind: raftpb.ConfChangeRemoveNode, Member: removed.member}
			return current.CommitMemberChange(ctx, change)
		})
		removed.stop()
		remaining.stop()
		remaining.start()
		remaining.commit()
		require.Len(t, remaining.GetState().Members.VoterIDs, 1)
	})
}
