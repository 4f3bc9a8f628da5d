package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// delayingReplica queues each command instead of forwarding it, as a stalled proxy or link does.
type delayingReplica struct {
	api.Replica
	commands chan tournament.Command
}

func (r delayingReplica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	r.commands <- command
	go done(reportUnknownOutcome())
}

// Known issue KD42.
func TestDelayedCopyHasNoEffectAfterTheRejectedRetryOfAnotherClient(t *testing.T) {
	chain := nodetest.StartChain(t)
	delaying := delayingReplica{chain.Replica, make(chan tournament.Command, 1)}
	proposer := protocol.GenerateSigner()
	chain.Submit(t, chain.SignSeal(1), chain.SignBond(proposer.Address()))
	proposal := chain.SignProposal(proposer, chain.ComputeChild(chain.GetGenesisClaim()), 0)
	openClient := func(endpoint string) *client.Client {
		return nodetest.OpenClient(t, client.Options{Endpoints: []string{endpoint}, FailoverTimeout: time.Hour})
	}
	first := openClient(nodetest.ServeAPI(t, api.Options{Replica: delaying}))
	require.NoError(t, first.Connect(t.Context()))
	_, err := first.SingleAttempt(0).Submit(t.Context(), proposal)
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))

	chain.Submit(t, chain.Sign(proposer, protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}))
	_, err = openClient(chain.URL).Submit(t.Context(), proposal)
	require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(err))

	chain.Submit(t, chain.SignBond(proposer.Address()))
	outcomes := make(chan tournament.Outcome, 1)
	chain.Replica.Submit(<-delaying.commands, func(outcome tournament.Outcome) { outcomes <- outcome })
	knownissue.ExpectFailure(t, (<-outcomes).Err == nil, "a submission takes effect after its final rejection")
}
