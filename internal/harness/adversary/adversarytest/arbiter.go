// Package adversarytest runs adversaries against the state machine alone, so that tests can use a simulated clock.
package adversarytest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/tournament"
	"arbiter/internal/tournament/tournamenttest"
	"arbiter/protocol"
)

// SegmentCount is the number of checkpoints per claim.
const SegmentCount = 8

// Arbiter implements adversary.Arbiter.
type Arbiter struct {
	Domain *protocol.Domain
	// Operator is the sequencer, the custodian, the executor and the honest proposer.
	Operator *protocol.Signer
	// Chain holds the correct claims, all sealed and proposed. Each inputs root is zero.
	Chain   agent.Chain
	Machine *tournament.Machine

	// mutex guards state.
	mutex     sync.Mutex
	state     *tournamenttest.Arbiter
	startTime time.Time
}

// NewArbiter returns an arbiter with epochCount pending epochs and a window of one minute.
func NewArbiter(t *testing.T, epochCount int) *Arbiter {
	t.Helper()
	operator := protocol.GenerateSigner()
	address := operator.Address()
	state := tournamenttest.NewArbiter(t, SegmentCount, 60_000, func(genesis *protocol.Genesis) {
		genesis.MaxExtraProposals = 1000
		genesis.Sequencer = address
		genesis.Custodian = address
		genesis.Executors = []protocol.Address{address}
	})
	domain := state.Domain
	a := &Arbiter{Domain: domain, Operator: operator, Machine: state.Machine, state: state, startTime: time.Now()}
	a.Chain = agent.NewChain(a.Machine.Summary())
	require.NoError(t, adversary.BondIdentities(t.Context(), a, operator, operator))
	for range epochCount {
		checkpoints := adversary.Seed(a.Chain.LastID).NewHashes(SegmentCount)
		propose := &protocol.Propose{Parent: a.Chain.LastID, Checkpoints: checkpoints}
		a.Chain.AppendEpoch(propose.Checkpoints)
		seal := &protocol.Seal{Epoch: a.Chain.LastEpoch}
		for _, submission := range []protocol.Submission{{Seal: seal}, {Propose: propose}} {
			require.NoError(t, a.Submit(adversary.MustSign(domain, operator, submission).Submission).Err)
		}
	}
	return a
}

// NewReceiptSigner returns a signer for the receipts of epoch 1.
func (a *Arbiter) NewReceiptSigner() *adversary.ReceiptSigner {
	return &adversary.ReceiptSigner{Domain: a.Domain, Executor: a.Operator, Correct: a.Chain.Claims[0]}
}

// GetDomain implements adversary.Arbiter.
func (a *Arbiter) GetDomain(context.Context) (*protocol.Domain, error) { return a.Domain, nil }

// GetSummary implements adversary.Arbiter.
func (a *Arbiter) GetSummary(context.Context) (protocol.Summary, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.Machine.Summary(), nil
}

// SubmitAll implements adversary.Arbiter.
func (a *Arbiter) SubmitAll(_ context.Context, submissions []*protocol.Submission) (outcomes []client.Outcome) {
	for _, submission := range submissions {
		outcomes = append(outcomes, a.Submit(submission))
	}
	return outcomes
}

// Submit verifies all signatures and applies the submission.
func (a *Arbiter) Submit(submission *protocol.Submission) client.Outcome {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.NowMs = uint64(time.Since(a.startTime).Milliseconds())
	outcome := a.state.SubmitSigned(submission)
	return client.Outcome{Result: outcome.Result, Err: outcome.Err}
}
