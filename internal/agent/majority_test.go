package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

var (
	lyingNode = nodeState{finalizedEpoch: 9, forkEpoch: 1, hasSealedInputs: true}
	slowNode  = nodeState{finalizedEpoch: 9, delay: 150 * time.Millisecond}
	emptyNode = nodeState{}
)

// computeClaimID returns the ID of a chain's claim for epoch 1, after the resolved claim of newSummary.
func computeClaimID(chain byte) protocol.Hash {
	return protocol.ComputeClaimID(computeRoot(0, 9), []protocol.Hash{computeRoot(1, chain)})
}

func TestFastWrongNodeIsOutvotedEvenAtTheDeadline(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		correct := protocol.Claim{ID: computeClaimID(0), Epoch: 1, Endorsed: true}
		f := &fixture{nodes: []nodeState{lyingNode, slowNode, slowNode}, pendingClaims: []protocol.Claim{correct}}
		requireCorrectChain(t, f.startTracker(t, newSummary(1, 0, 2)))
		require.EqualValues(t, 1, (&Agent{Tracker: f.tracker}).countDissentingNodes())
	})
}

func TestOneFrozenOrEmptyNodeDelaysNothing(t *testing.T) {
	for _, third := range []nodeState{healthyNode, emptyNode, {delay: time.Hour}} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{third, healthyNode, healthyNode}}
			f.startTracker(t, newSummary(1, 3, 3))
			// A foreign claim resolves, so the history is compared too.
			f.tracker.observeSummary(newSummary(2, 4, 6), f.tracker.getPosition())
			time.Sleep(10 * time.Millisecond)
			view, _ := f.tracker.Watch()
			requireCorrectChain(t, view)
		})
	}
}

func TestNodeThatKeepsChangingItsAnswersEndsNoGeneration(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{healthyNode, healthyNode, healthyNode}}
		expected := f.startTracker(t, newSummary(1, 1, 3))
		for _, state := range []nodeState{lyingNode, healthyNode, emptyNode, lyingNode} {
			f.tracker.Rejudge(2)
			require.Equal(t, expected, f.changeNode(0, state))
		}
	})
}

func TestMinorityIsFollowedOnlyAgainstAnUrgentRival(t *testing.T) {
	// The window is 5 s and the arbiter's time is 0.
	urgent := protocol.Claim{ID: computeClaimID(1), Epoch: 1, Status: protocol.StatusPending, DeadlineMs: 2000}
	young, unendorsed, child, correct := urgent, urgent, urgent, urgent
	young.DeadlineMs = 3000
	unendorsed.FallbackDeadlineMs = 60_000
	child.Epoch = 2
	correct.ID = computeClaimID(0)
	correct.Endorsed = true
	for name, test := range map[string]struct {
		firstNode     nodeState
		claims        []protocol.Claim
		expectedEpoch protocol.Uint64
	}{
		"no claim":                       {},
		"young rival":                    {claims: []protocol.Claim{young}},
		"rival without an endorsement":   {claims: []protocol.Claim{unendorsed}},
		"own claim":                      {claims: []protocol.Claim{correct}},
		"tie with an endorsed claim":     {firstNode: lyingNode, claims: []protocol.Claim{correct}},
		"urgent rival":                   {claims: []protocol.Claim{urgent}, expectedEpoch: 1},
		"tie with an unendorsed rival":   {firstNode: lyingNode, claims: []protocol.Claim{urgent}, expectedEpoch: 1},
		"wrong child of a correct claim": {claims: []protocol.Claim{correct, child}, expectedEpoch: 2},
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{test.firstNode, healthyNode, emptyNode}, pendingClaims: test.claims}
			view := f.startTracker(t, newSummary(1, 0, 3))
			require.ErrorIs(t, view.Err, opstack.ErrNoMajority, name)
			require.Equal(t, computeRoot(test.expectedEpoch, 0), view.Chain.LastRoot, name)
		})
	}
}

func TestMinorityIsNotFollowedIfAMajorityDeniesTheSeal(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		denying := nodeState{finalizedEpoch: 9, forkEpoch: 1}
		f := &fixture{nodes: []nodeState{healthyNode, denying, denying}, pendingClaims: []protocol.Claim{{Epoch: 1}}}
		require.Empty(t, f.startTracker(t, newSummary(1, 0, 2)).Chain.Claims)
	})
}

func TestMajorityOverrulesTheMinorityThatWasFollowed(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{lyingNode, emptyNode, emptyNode}, pendingClaims: []protocol.Claim{{Epoch: 1}}}
		require.Equal(t, computeRoot(1, 1), f.startTracker(t, newSummary(1, 0, 2)).Chain.LastRoot)
		f.changeNode(1, healthyNode)
		requireCorrectChain(t, f.changeNode(2, healthyNode))
	})
}

func TestRejudgingReplacesCheckpointsThatTheNodesNoLongerReport(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		// The tracker polls only the last root, which does not change here.
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 9, corruptEpoch: 1}}}
		f.startTracker(t, newSummary(1, 0, 2))
		require.Equal(t, computeRoot(1, 1), f.changeNode(0, healthyNode).Chain.Claims[0].GetRoot())
		f.tracker.Rejudge(1)
		requireCorrectChain(t, f.waitForView())
	})
}

func TestVoidedSealsAreReadAgain(t *testing.T) {
	resealed := newSummary(3, 0, 1)
	resealed.FrozenUntilMs = 5000
	for _, observe := range []func(*fixture){
		func(f *fixture) { f.observeSummary(resealed) },
		func(f *fixture) {
			f.tracker.observeEvents([]protocol.Event{
				{Number: 2, Kind: protocol.EventSealsVoided, Epoch: 1},
				{Number: 3, Kind: protocol.EventSealed, Epoch: 1, InputsRoot: computeSeal(1)},
			})
		},
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{nodes: []nodeState{{finalizedEpoch: 9, hidesInputs: true}}, hasFalseSeals: true}
			require.Zero(t, f.startTracker(t, newSummary(1, 0, 1)).Chain.Claims[0].InputsRoot)
			f.mutex.Lock()
			f.hasFalseSeals = false
			f.mutex.Unlock()
			observe(f)
			requireCorrectChain(t, f.waitForView())
		})
	}
}
