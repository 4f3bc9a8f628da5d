package agent

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

var healthyNode = nodeState{finalizedEpoch: 1 << 20}

// requireCorrectChain requires that the view has the correct claim of every sealed epoch.
func requireCorrectChain(t *testing.T, view View) {
	t.Helper()
	require.NoError(t, view.Err)
	require.True(t, view.IsCurrent())
	require.Len(t, view.Chain.Claims, int(view.SealedEpoch-view.ResolvedEpoch))
	for _, claim := range view.Chain.Claims {
		require.Equal(t, computeRoot(claim.Epoch, 0), claim.GetRoot())
		require.Equal(t, computeSeal(claim.Epoch), claim.InputsRoot)
	}
}

func TestTrackerJudgesOnlySealedEpochsThatTheRollupHas(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 2}}}
		view := f.startTracker(t, newSummary(1, 0, 40))
		require.Len(t, view.Chain.Claims, 2)
		require.ErrorIs(t, view.Err, opstack.ErrLagging)
		require.False(t, view.IsCurrent())

		view = f.changeNode(0, healthyNode)
		requireCorrectChain(t, view)
		require.Equal(t, view.Chain.FindClaim(2).ID, view.Chain.FindClaim(3).Parent)
	})
}

func TestBacklogThatGrewWithoutSealsIsJudgedAtOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 300, delay: 10 * time.Millisecond}}}
		f.startTracker(t, newSummary(1, 0, 0))
		time.Sleep(15 * time.Second)
		f.tracker.observeSummary(newSummary(2, 0, 300), f.tracker.getPosition())
		synctest.Wait()
		view, _ := f.tracker.Watch()
		requireCorrectChain(t, view)
	})
}

func TestFailuresBeforeASealDoNotDelayItsEpoch(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{}}}
		f.startTracker(t, newSummary(1, 0, 0))
		f.changeNode(0, nodeState{firstRecentEpoch: 1, archiveErr: errors.New("the node is restarting")})
		f.mutex.Lock()
		f.nodes[0] = nodeState{finalizedEpoch: 1}
		f.mutex.Unlock()
		f.tracker.observeSummary(newSummary(2, 0, 1), f.tracker.getPosition())
		time.Sleep(10 * time.Millisecond)
		view, _ := f.tracker.Watch()
		require.EqualValues(t, 1, view.Chain.LastEpoch)
	})
}

func TestTrackerFollowsTheResolvedClaim(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{healthyNode}, wrongEpoch: 3}
		claims := f.startTracker(t, newSummary(1, 0, 4)).Chain.Claims

		summary := newSummary(2, 1, 4)
		summary.ResolvedClaimID = claims[0].ID
		view := f.observeSummary(summary)
		require.Equal(t, claims[1:], view.Chain.Claims)
		require.Nil(t, view.Chain.FindClaim(1))

		// Another claim with the correct final root.
		summary = newSummary(3, 2, 4)
		view = f.observeSummary(summary)
		requireCorrectChain(t, view)
		require.Equal(t, summary.ResolvedClaimID, view.Chain.FindClaim(3).Parent)

		summary = newSummary(4, 3, 4)
		summary.ResolvedRoot = computeRoot(3, 2)
		view = f.observeSummary(summary)
		require.ErrorIs(t, view.Err, ErrDiverged)
		require.Empty(t, view.Chain.Claims)
	})
}

func TestNoChainExtendsAnEarlierWrongRoot(t *testing.T) {
	for _, resolvedEpoch := range []protocol.Uint64{2, 1000, 5000} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{healthyNode}, wrongEpoch: 1}
			view := f.startTracker(t, newSummary(1, resolvedEpoch, resolvedEpoch+1))
			// Only a root that the check does not reach within maxHistoryDelay lets the agent start.
			require.Equal(t, resolvedEpoch == 5000, view.IsCurrent())
			time.Sleep(time.Minute)
			view = f.observeSummary(newSummary(2, resolvedEpoch+1, resolvedEpoch+2))
			require.ErrorIs(t, view.Err, ErrDiverged)
			require.Empty(t, view.Chain.Claims)
		})
	}
}

func TestPrunedHistoryDoesNotStopTheTracker(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		pruned := nodeState{finalizedEpoch: 99, firstRetainedEpoch: 51}
		f := &fixture{nodes: []nodeState{{delay: time.Hour}, pruned, pruned}}
		requireCorrectChain(t, f.startTracker(t, newSummary(1, 50, 52)))
	})
}

func TestNodeOnAnotherChainIsNeverUsed(t *testing.T) {
	// From epoch 3 on, the fork has the sealed inputs again.
	forked := nodeState{finalizedEpoch: 9, forkEpoch: 2}
	for resolvedEpoch, expected := range map[protocol.Uint64]error{1: ErrOtherChain, 3: ErrDiverged} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{forked, forked, healthyNode}}
			view := f.startTracker(t, newSummary(1, resolvedEpoch, 5))
			require.ErrorIs(t, view.Err, expected)
			require.Empty(t, view.Chain.Claims)

			requireCorrectChain(t, f.changeNode(1, nodeState{finalizedEpoch: 9, delay: 50 * time.Millisecond}))
			require.Len(t, f.tracker.listSourceErrors(), 1)
		})
	}
}

func TestReplacedFinalizedBlocksAreJudgedAgain(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 9, forkEpoch: 1, hidesInputs: true}}}
		view := f.startTracker(t, newSummary(1, 0, 2))
		require.Equal(t, computeRoot(2, 1), view.Chain.LastRoot)
		requireCorrectChain(t, f.changeNode(0, healthyNode))
	})
}

func TestRestoreDiscardsTheBackingAndAnOvertakenSummaryDoesNot(t *testing.T) {
	current := newSummary(100, 3, 5)
	resealed := newSummary(1<<32, 3, 5)
	resealed.SubmissionCount--
	for _, restored := range []protocol.Summary{newSummary(1<<32, 1, 2), newSummary(50, 3, 5), resealed} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{healthyNode}}
			view := f.startTracker(t, current)
			f.tracker.RecordBacking(view.Generation, 5, nil)
			f.tracker.observeSummary(newSummary(99, 2, 4), position{eventCount: 99, submissionCount: 4})
			require.EqualValues(t, 5, f.waitForView().BackedEpoch)

			f.observeSummary(restored)
			// The acknowledgement of a proposal from before the restore.
			f.tracker.RecordBacking(view.Generation, 5, nil)
			view = f.waitForView()
			requireCorrectChain(t, view)
			require.Equal(t, restored.SealedEpoch, view.SealedEpoch)
			require.Equal(t, restored.ResolvedEpoch, view.BackedEpoch)
		})
	}
}

func TestRulesAreReadAgainUntilTheyAreCurrent(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{healthyNode}, rules: protocol.Rules{ConfigVersion: 1}}
		f.startTracker(t, newSummary(1, 0, 0))
		f.tracker.observeEvents([]protocol.Event{{Number: 2, Kind: protocol.EventConfigChanged, ConfigVersion: 2}})
		require.Zero(t, f.waitForView().Rules.ConfigVersion)
		f.mutex.Lock()
		f.rules.ConfigVersion = 2
		f.mutex.Unlock()
		require.EqualValues(t, 2, f.waitForView().Rules.ConfigVersion)
	})
}

func TestOvertakenSummaryWithARevocationDiscardsTheBackingOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{healthyNode}}
		f.tracker.RecordBacking(f.startTracker(t, newSummary(1, 0, 4)).Generation, 4, nil)
		requestPosition := f.tracker.getPosition()
		f.tracker.observeEvents([]protocol.Event{{Number: 2}, {Number: 3}})
		summary := newSummary(2, 0, 4)
		summary.FrozenUntilMs = 1000
		f.tracker.observeSummary(summary, requestPosition)
		view := f.waitForView()
		require.Zero(t, view.BackedEpoch)
		requireCorrectChain(t, view)

		summary.EventCount = 3
		require.Equal(t, view.Generation, f.observeSummary(summary).Generation)
	})
}

func TestSlowReplicaDoesNotRaiseTheHedgeDelay(t *testing.T) {
	var a Agent
	for range 10 {
		a.pollLatencies.addSample(80 * time.Millisecond)
		a.pollLatencies.addSample(2 * time.Second)
	}
	require.Equal(t, 320*time.Millisecond, a.getHedgeDelay())
}
