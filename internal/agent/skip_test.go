package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

// At its speed, the returning node would need 20 s for the pending epochs.
func TestReturningNodeVotesOnTheNextEpochWithoutReadingTheJudgedOnes(t *testing.T) {
	for name, before := range map[string]nodeState{
		"lagging": {},
		"lying":   {finalizedEpoch: 200, forkEpoch: 100, hasSealedInputs: true},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				f := &fixture{nodes: []nodeState{before, {finalizedEpoch: 200}, {finalizedEpoch: 201}}}
				requireCorrectChain(t, f.startTracker(t, newSummary(1, 0, 200)))
				f.changeNode(0, nodeState{finalizedEpoch: 201, delay: 50 * time.Millisecond})
				view := f.observeSummary(newSummary(2, 0, 201))
				require.EqualValues(t, 201, view.Chain.LastEpoch)

				f.tracker.Reset()
				requireCorrectChain(t, f.waitForView())
			})
		})
	}
}

func TestSkippedEpochsAreReadOnceTheirVotesAreNeeded(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{}, {finalizedEpoch: 50}, {finalizedEpoch: 50}}}
		f.startTracker(t, newSummary(1, 0, 50))
		f.changeNode(0, nodeState{finalizedEpoch: 50})
		f.changeNode(1, nodeState{finalizedEpoch: 50, forkEpoch: 10})
		f.tracker.Reset()
		view := f.waitForView()
		require.EqualValues(t, 50, view.Chain.LastEpoch)
		requireCorrectChain(t, view)
	})
}

func TestRejudgingSkipsNoEpochAlthoughTheLastRootIsUnchanged(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := &fixture{nodes: []nodeState{{finalizedEpoch: 50, corruptEpoch: 20}}}
		f.startTracker(t, newSummary(1, 0, 50))
		f.changeNode(0, nodeState{finalizedEpoch: 50})
		f.tracker.Rejudge(20)
		requireCorrectChain(t, f.waitForView())
	})
}
