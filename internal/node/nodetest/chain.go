package nodetest

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/protocol"
)

// Chain is a server with a new deployment and one bonded prover.
type Chain struct {
	*Deployment
	*Server
	Prover *protocol.Signer
	// Head is the last claim that ResolveEpochs has resolved, or the genesis claim.
	Head Claim
}

// StartChain starts a server for NewDeployment(t, changes...).
func StartChain(t testing.TB, changes ...func(*protocol.Genesis)) *Chain {
	t.Helper()
	deployment := NewDeployment(t, changes...)
	chain := &Chain{deployment, Start(t, deployment.Domain), protocol.GenerateSigner(), deployment.GetGenesisClaim()}
	chain.Submit(t, chain.SignBond(chain.Prover.Address()))
	return chain
}

// Submit sends submissions with Client.SubmitAll, and requires that all are accepted.
func (s *Server) Submit(t testing.TB, submissions ...*protocol.Submission) {
	t.Helper()
	for _, outcome := range s.Client.SubmitAll(t.Context(), submissions) {
		require.NoError(t, outcome.Err)
	}
}

// ResolveEpochs seals, proposes and proves the next epochCount epochs.
func (c *Chain) ResolveEpochs(t testing.TB, epochCount int) {
	t.Helper()
	var seals, proposals, proofs []*protocol.Submission
	for range epochCount {
		c.Head = c.ComputeChild(c.Head)
		seals = append(seals, c.SignSeal(c.Head.Epoch))
		proposals = append(proposals, c.SignProposal(c.Prover, c.Head, 0))
		proofs = append(proofs, c.SignValidityProof(c.Prover, c.Head))
	}
	c.Submit(t, seals...)
	c.Submit(t, proposals...)
	c.Submit(t, proofs...)
}

// Endpoint is a further API listener of a replica, which can behave as if it were cut off from the majority.
type Endpoint struct {
	api.Replica
	URL           string
	IsPartitioned atomic.Bool
}

// AddEndpoint starts an Endpoint.
func (s *Server) AddEndpoint(t testing.TB) *Endpoint {
	t.Helper()
	endpoint := &Endpoint{Replica: s.Replica}
	endpoint.URL = ServeAPI(t, api.Options{Replica: endpoint})
	return endpoint
}

// CheckReady implements api.Replica.
func (e *Endpoint) CheckReady() error {
	if e.IsPartitioned.Load() {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the endpoint is partitioned")
	}
	return e.Replica.CheckReady()
}

// WaitForReadIndex implements api.Replica.
func (e *Endpoint) WaitForReadIndex(ctx context.Context) error {
	if err := e.CheckReady(); err != nil {
		return err
	}
	return e.Replica.WaitForReadIndex(ctx)
}

// WaitForRootIndex fails like WaitForReadIndex.
func (e *Endpoint) WaitForRootIndex(ctx context.Context) error { return e.WaitForReadIndex(ctx) }
