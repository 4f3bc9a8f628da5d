package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestRejectionsOfDemotedClientsShareBarriers(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		session := h.openSession()
		var outcomes tally
		sendJunk := func() {
			for range 50 {
				outcomes.submitAll(session, h.SignProposal(protocol.GenerateSigner(), h.correct, 0))
				time.Sleep(2 * time.Millisecond)
			}
			waitForJobs()
		}
		sendJunk()
		require.True(t, session.IsDemoted())
		h.replica.barrierCount = 0
		sendJunk()
		require.LessOrEqual(t, h.replica.barrierCount, 5)

		proposer := protocol.GenerateSigner()
		h.replica.lagging = h.newCommands(h.SignBond(proposer.Address()))
		outcomes.submitAll(session, h.SignProposal(proposer, h.correct, 0))
		h.commitAll()
		require.Equal(t, counts{"accepted": 1, protocol.ReasonInsufficientBond: 100}, outcomes.counts)
	})
}
