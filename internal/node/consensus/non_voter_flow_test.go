package consensus

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestNonVoterEntriesWaitForTheApplier(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		flow, states := newNonVoterFlow(), newPublisher()
		var lastIndex atomic.Uint64
		go func() {
			for flow.waitForWindow(t.Context(), nonVoterSentSize, states, &lastIndex) == nil {
				lastIndex.Add(1)
			}
		}()
		for appliedIndex := range uint64(4) {
			state := newEmptyState()
			state.Index = appliedIndex
			states.publishState(state)
			synctest.Wait()
			require.Equal(t, appliedIndex+2, lastIndex.Load())
		}
	})
}
