package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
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

func TestDelayedCopyHasNoEffectAfterTheRejectedRetryOfAnotherClient(t *testing.T) {
	err := submitDelayedCopy(t, func(nowMs protocol.Uint64) protocol.Uint64 {
		return protocol.NewExpiringNonce(nowMs + 1500)
	})
	require.Equal(t, protocol.ReasonExpired, protocol.GetReason(err))
}

// Known issue KD42.
func TestDelayedCopyWithoutAnExpiryHasNoEffectAfterARejection(t *testing.T) {
	err := submitDelayedCopy(t, func(protocol.Uint64) protocol.Uint64 { return 1 })
	knownissue.ExpectFailure(t, err == nil, "a proposal acts after its copy was rejected")
}

// submitDelayedCopy returns the result of a proposal that arrives after another copy was rejected.
func submitDelayedCopy(t *testing.T, newNonce func(nowMs protocol.Uint64) protocol.Uint64) error {
	chain := nodetest.StartChain(t, protocoltest.WithLatestRules)
	delaying := delayingReplica{chain.Replica, make(chan tournament.Command, 1)}
	proposer := protocol.GenerateSigner()
	chain.Submit(t, chain.SignSeal(1), chain.SignBond(proposer.Address()))
	summary, err := chain.Client.GetSummary(t.Context())
	require.NoError(t, err)
	nonce := newNonce(summary.NowMs)
	proposal := chain.SignProposal(proposer, chain.ComputeChild(chain.GetGenesisClaim()), nonce)
	openClient := func(endpoint string) *client.Client {
		return nodetest.OpenClient(t, client.Options{Endpoints: []string{endpoint}, FailoverTimeout: time.Hour})
	}
	first := openClient(nodetest.ServeAPI(t, api.Options{Replica: delaying}))
	require.NoError(t, first.Connect(t.Context()))
	_, err = first.SingleAttempt(0).Submit(t.Context(), proposal)
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))

	chain.Submit(t, chain.Sign(proposer, protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}))
	_, err = openClient(chain.URL).Submit(t.Context(), proposal)
	require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(err))

	chain.Submit(t, chain.SignBond(proposer.Address()))
	outcomes := make(chan tournament.Outcome, 1)
	chain.Replica.Submit(<-delaying.commands, func(outcome tournament.Outcome) { outcomes <- outcome })
	return (<-outcomes).Err
}

// Nothing else advances arbiter time in this cluster.
func TestProposeReturnsAFinalRejectionOrAResult(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t, protocoltest.WithLatestRules)
	claim := chain.ComputeChild(chain.GetGenesisClaim())
	_, err := chain.Client.Propose(t.Context(), chain.Prover, claim.Parent, claim.Checkpoints)
	require.Equal(t, protocol.ReasonEpochNotSealed, protocol.GetReason(err))

	chain.Submit(t, chain.SignSeal(1))
	result, err := chain.Client.Propose(t.Context(), chain.Prover, claim.Parent, claim.Checkpoints)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Epoch)
}

// slowSigner calls wait before each signature.
type slowSigner struct {
	protocol.DigestSigner
	wait func()
}

func (s slowSigner) SignDigestContext(ctx context.Context, digest protocol.Hash) (protocol.Signature, error) {
	s.wait()
	return s.DigestSigner.SignDigestContext(ctx, digest)
}

func TestProposeSignsAgainIfItsProposalHasExpired(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t, protocoltest.WithLatestRules)
	chain.Submit(t, chain.SignSeal(1))
	claim, signatureCount := chain.ComputeChild(chain.GetGenesisClaim()), 0
	signer := slowSigner{chain.Prover, func() {
		if signatureCount++; signatureCount == 1 {
			// The rejection of a later proposal shows that the first has expired.
			_, err := chain.Client.Propose(t.Context(), protocol.GenerateSigner(), claim.Parent, claim.Checkpoints)
			require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(err))
		}
	}}
	_, err := chain.Client.Propose(t.Context(), signer, claim.Parent, claim.Checkpoints)
	require.NoError(t, err)
	require.Equal(t, 2, signatureCount)
}

func TestWithdrawalForAFutureVersionIsNotRejected(t *testing.T) {
	chain := nodetest.StartChain(t, protocoltest.WithLatestRules)
	account, err := chain.Client.GetAccount(t.Context(), chain.Prover.Address())
	require.NoError(t, err)
	future := &protocol.Withdraw{Version: account.Version + 1}
	withdrawal := chain.Sign(chain.Prover, protocol.Submission{Withdraw: future})
	_, err = chain.Client.SingleAttempt(0).Submit(t.Context(), withdrawal)
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))

	chain.Submit(t, chain.SignBond(chain.Prover.Address()))
	chain.Submit(t, chain.SignBond(chain.Prover.Address()))
	_, err = chain.Client.Submit(t.Context(), withdrawal)
	require.Equal(t, protocol.ReasonStaleVersion, protocol.GetReason(err))
}
