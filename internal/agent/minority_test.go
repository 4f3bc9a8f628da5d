package agent

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestWrongMinorityCostsNoBondAndIsOpposed(t *testing.T) {
	// The window is 5 s and the arbiter's time is 0.
	correct := protocol.Claim{
		ID: computeClaimID(0), Epoch: 1, Status: protocol.StatusPending, DeadlineMs: 2000, Endorsed: true,
	}
	wrong, other, overdueCorrect := correct, correct, correct
	wrong.ID = computeClaimID(1)
	other.ID = computeClaimID(2)
	overdueCorrect.DeadlineMs = 0
	overdueOther := other
	overdueOther.DeadlineMs = 0
	decoy := protocol.Claim{Epoch: 1, Status: protocol.StatusPending, FallbackDeadlineMs: 60_000}
	for name, test := range map[string]struct {
		secondNode                 nodeState
		claims                     []protocol.Claim
		isProposer, hasNoExecutors bool
		expectedEpoch              protocol.Uint64
	}{
		"proposer with a wrong node": {claims: []protocol.Claim{overdueCorrect}, isProposer: true},
		"prover with a wrong node":   {claims: []protocol.Claim{correct}},
		"no receipts, but time left": {claims: []protocol.Claim{correct}, hasNoExecutors: true},
		"a rival that no node has":   {secondNode: healthyNode, claims: []protocol.Claim{other}, expectedEpoch: 1},
		"the wrong node is endorsed": {secondNode: healthyNode, claims: []protocol.Claim{wrong}, expectedEpoch: 1},
		"older claims hide the correct one": {
			secondNode: healthyNode, hasNoExecutors: true, expectedEpoch: 1,
			claims: []protocol.Claim{decoy, decoy, decoy, decoy, overdueOther, overdueCorrect},
		},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				f := &fixture{
					nodes: []nodeState{lyingNode, test.secondNode, emptyNode}, pendingClaims: test.claims,
					isProposer: test.isProposer, hasNoExecutors: test.hasNoExecutors,
				}
				f.startTracker(t, newSummary(1, 0, 3))
				require.Equal(t, computeRoot(test.expectedEpoch, 0), f.waitForView().Chain.LastRoot)
			})
		})
	}
}

func TestProverWithoutReceiptsOpposesARivalAlthoughItsNodesDisagree(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		rival := protocol.Claim{ID: computeClaimID(2), Epoch: 1, Status: protocol.StatusPending, Endorsed: true}
		f := &fixture{
			nodes: []nodeState{healthyNode, lyingNode, emptyNode}, pendingClaims: []protocol.Claim{rival},
			hasNoExecutors: true,
		}
		f.startTracker(t, newSummary(1, 0, 3))
		require.NotEmpty(t, f.waitForView().Chain.Claims)
	})
}

func TestPrunedParentWithoutACertificateIsNotExtended(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{
			nodes: []nodeState{{finalizedEpoch: 99, firstRetainedEpoch: 51}}, wrongEpoch: 50,
			pendingClaims: []protocol.Claim{{Epoch: 51}},
		}
		summary := newSummary(1, 50, 52)
		summary.ResolvedRoot = computeRoot(50, 2)
		f.startTracker(t, summary)
		time.Sleep(time.Minute)
		view := f.waitForView()
		require.Empty(t, view.Chain.Claims)
		require.ErrorContains(t, view.Err, "certificate")
	})
}

func TestProverWithoutReceiptsOpposesARivalOnAnUncertifiedPrunedParent(t *testing.T) {
	// The window is 5 s and the arbiter's time is 0, so only the deadline of 500 ms is within W / 8.
	for deadlineMs, expectedEpoch := range map[protocol.Uint64]protocol.Uint64{2000: 50, 500: 52} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{
				nodes:          []nodeState{{finalizedEpoch: 99, firstRetainedEpoch: 51}},
				pendingClaims:  []protocol.Claim{{Epoch: 51, DeadlineMs: deadlineMs}},
				hasNoExecutors: true, hasNoCertificates: true,
			}
			f.startTracker(t, newSummary(1, 50, 52))
			require.Equal(t, computeRoot(expectedEpoch, 0), f.waitForView().Chain.LastRoot)
		})
	}
}

// recordingExecutors has one slot, and computes the zero hash for every segment.
type recordingExecutors struct{ segments []protocol.Uint64 }

func (e *recordingExecutors) GetSlotCount() int { return 1 }

func (e *recordingExecutors) ComputePostRoot(
	_ context.Context, _ *Claim, segment protocol.Uint64,
) (protocol.Hash, error) {
	e.segments = append(e.segments, segment)
	return protocol.Hash{}, nil
}

func TestCheckStartsWithTheSegmentsAtWhichRivalsDiffer(t *testing.T) {
	for isParentUnknown, expectedSegments := range map[bool][]protocol.Uint64{false: {3, 7}, true: {0, 3, 7}} {
		f := &fixture{
			pendingClaims: []protocol.Claim{{ID: protocol.Hash{1}, Epoch: 1}, {ID: protocol.Hash{2}, Epoch: 1}},
			checkpoints:   map[protocol.Hash][]protocol.Hash{{1}: {3: {1}, 7: {}}, {2}: {7: {}}},
		}
		chain := NewChain(newSummary(1, 0, 1))
		chain.AppendEpoch([]protocol.Hash{7: {1}})
		executors := new(recordingExecutors)
		checks := &claimChecks{
			executors: executors, listRivalSegments: (&Tracker{arbiter: f}).listRivalSegments,
			byClaimID: map[protocol.Hash]*claimCheck{},
		}
		checks.startChecks(t.Context(), []Chain{chain}, isParentUnknown)
		checks.workers.Wait()
		require.True(t, checks.hasVerdict(chain, verdictRefuted))
		require.Equal(t, expectedSegments, executors.segments)
	}
}
