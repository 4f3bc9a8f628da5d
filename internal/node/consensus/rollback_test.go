package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
)

func TestFindRollback(t *testing.T) {
	newProgress := func(recoveryIndex, count, nonce, term, index uint64) storage.Progress {
		return storage.Progress{
			Boot: storage.Boot{RecoveryIndex: recoveryIndex, Count: count, Nonce: nonce}, Term: term, Index: index,
		}
	}
	recorded := newProgress(10, 4, 1, 7, 100)
	for name, test := range map[string]struct {
		start        storage.Progress
		isRolledBack bool
	}{
		"same boot":                 {newProgress(10, 4, 1, 2, 20), false},
		"next boot":                 {newProgress(10, 5, 2, 7, 100), false},
		"truncated by a new leader": {newProgress(10, 5, 2, 8, 90), false},
		"recovered since":           {newProgress(11, 1, 2, 7, 11), false},
		"repeated boot":             {newProgress(10, 4, 2, 7, 100), true},
		"lost entry":                {newProgress(10, 5, 2, 7, 99), true},
		"lost vote":                 {newProgress(10, 5, 2, 6, 100), true},
		"before its recovery":       {newProgress(0, 9, 2, 7, 100), true},
	} {
		require.Equal(t, test.isRolledBack, findRollback(test.start, recorded) != "", name)
	}
}

// With two voters, each commit needs the leader's copy. The check precedes the follower's next ping.
func TestFollowerThatHasCommittedAnEntryDetectsTheLeadersCopy(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		leader, followers := cluster.findLeader()
		for range 10 {
			followers[0].commit()
			committed := followers[0].GetState().Position
			recorded := followers[0].dependencies.progress.clone()[leader.member.Name]
			start := storage.Progress{Boot: recorded.Boot, Term: committed.Term, Index: committed.Index - 1}
			start.Boot.Count++
			require.NotEmpty(t, findRollback(start, recorded))
		}
	})
}
