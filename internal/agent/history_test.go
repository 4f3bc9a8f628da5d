package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestUnavailableHistoryDoesNotStopTheTracker(t *testing.T) {
	for name, node := range map[string]nodeState{
		"the first page fails":    {finalizedEpoch: 99, firstRecentEpoch: 50, archiveErr: opstack.ErrUnknown},
		"the second page fails":   {finalizedEpoch: 99, firstRecentEpoch: 40, archiveErr: opstack.ErrUnknown},
		"the second page is slow": {finalizedEpoch: 99, firstRecentEpoch: 40, archiveDelay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				f := &fixture{nodes: []nodeState{node}}
				requireCorrectChain(t, f.startTracker(t, newSummary(1, 50, 52)))
			})
		})
	}
}

func TestResolutionsDoNotRestartTheWaitForHistory(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 99}}}
		f.startTracker(t, newSummary(1, 10, 60))
		f.changeNode(0, nodeState{finalizedEpoch: 99, delay: 3 * time.Second})
		var view View
		for step := range protocol.Uint64(20) {
			view = f.observeSummary(newSummary(2+step, 11+step, 60))
		}
		requireCorrectChain(t, view)
	})
}

func TestLaggingNodeOnAnotherChainDoesNotOverrulePrunedNodes(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		pruned := nodeState{finalizedEpoch: 99, firstRetainedEpoch: 49}
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 48, forkEpoch: 2}, pruned, pruned}}
		requireCorrectChain(t, f.startTracker(t, newSummary(1, 50, 52)))
	})
}

func TestVerdictOfAForkedNodeEndsWhenAPrunedNodeReplacesIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 99, forkEpoch: 2}}}
		require.ErrorIs(t, f.startTracker(t, newSummary(1, 50, 52)).Err, ErrDiverged)
		requireCorrectChain(t, f.changeNode(0, nodeState{finalizedEpoch: 99, firstRetainedEpoch: 49}))
	})
}

func TestRecordCarriesAWrongRootAcrossARestartUntilARestoreUndoesIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		summary := newSummary(1, 5000, 5001)
		first := &fixture{nodes: []nodeState{healthyNode}, wrongEpoch: 1}
		first.startTracker(t, summary)
		time.Sleep(time.Minute)
		record := first.tracker.GetHistoryRecord()

		pruned := nodeState{finalizedEpoch: 1 << 20, firstRetainedEpoch: 4999}
		restarted := &fixture{nodes: []nodeState{pruned}, wrongEpoch: 1, record: record}
		view := restarted.startTracker(t, summary)
		require.ErrorIs(t, view.Err, ErrDiverged)
		require.Empty(t, view.Chain.Claims)

		restored := &fixture{nodes: []nodeState{pruned}, record: record}
		requireCorrectChain(t, restored.startTracker(t, summary))
	})
}

func TestRecordSkipsOnlyTheRootsOfAResolvedClaim(t *testing.T) {
	for claimChain, expectedEpoch := range map[byte]protocol.Uint64{9: 100_000, 8: 99_000} {
		clocktest.RunTest(t, func(t *testing.T) {
			record := HistoryRecord{VerifiedEpoch: 99_000, VerifiedClaimID: computeRoot(99_000, claimChain)}
			f := &fixture{nodes: []nodeState{healthyNode}, record: record}
			requireCorrectChain(t, f.startTracker(t, newSummary(1, 100_000, 100_001)))
			require.Equal(t, expectedEpoch, f.tracker.GetHistoryRecord().VerifiedEpoch)
		})
	}
}
