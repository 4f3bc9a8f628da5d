package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestNewRejectsInvalidEndpoints(t *testing.T) {
	for _, endpoints := range [][]string{nil, {"127.0.0.1:1"}, {"http://"}, {"ftp://127.0.0.1"}} {
		_, err := client.New(client.Options{Endpoints: endpoints})
		require.Error(t, err, endpoints)
	}
}

// requireValue returns value, or panics, which lets a test use a query's result in an expression.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestQueriesFollowDispute(t *testing.T) {
	const claimCount = 1100
	chain, attacker, ctx := nodetest.StartChain(t), protocol.GenerateSigner(), t.Context()
	c, correct := chain.NewClient(t, attacker), chain.ComputeChild(chain.Head)
	chain.Submit(t, chain.SignSeal(1), chain.SignBond(attacker.Address()))
	chain.Submit(t, chain.SignProposal(chain.Prover, correct, 0))
	var senders errgroup.Group
	for range claimCount - 1 {
		senders.Go(func() error {
			propose := &protocol.Propose{
				Parent: chain.Head.ID, Checkpoints: chain.GenerateFaultyChild(chain.Head).Checkpoints,
			}
			_, err := c.SignAndSubmit(ctx, attacker, &protocol.Submission{Propose: propose})
			return err
		})
	}
	require.NoError(t, senders.Wait())

	var claimIDs []protocol.Hash
	for _, claim := range requireValue(client.CollectItems(ctx, c.GetClaims, 0)) {
		claimIDs = append(claimIDs, claim.ID)
	}
	require.Len(t, claimIDs, claimCount)
	divergences := requireValue(c.GetDivergences(ctx, correct.ID, claimIDs[:1000]))
	require.Nil(t, divergences[0].Segment)
	require.Equal(t, protocol.Divergence{ClaimID: claimIDs[999], Segment: new(protocol.Uint64(3))}, divergences[999])
	require.Nil(t, requireValue(c.GetDivergences(ctx, protocol.Hash{}, nil)))
	require.Len(t, requireValue(c.GetChildClaims(ctx, chain.Head.ID, 0, 150)).Items, 150)
	require.Empty(t, requireValue(c.GetChildClaims(ctx, correct.ID, 0, 0)).Items)
	require.Equal(
		t, []protocol.Address{chain.Prover.Address()}, requireValue(c.GetBackers(ctx, correct.ID, 0, 0)).Items)
	require.Equal(t, correct.Checkpoints, requireValue(c.GetCheckpoints(ctx, correct.ID)))
	require.EqualValues(t, claimCount, requireValue(c.GetTournament(ctx, chain.Head.ID)).ClaimCount)
	require.Len(t, requireValue(c.GetTournaments(ctx, 0, 0)).Items, 1)
	require.Equal(t, protocol.EpochDisputed, requireValue(c.GetRootForBlock(ctx, 1)).State)
	require.Equal(t, requireValue(c.GetEpoch(ctx, 1)), requireValue(c.GetEpochs(ctx, 1, 0)).Items[0])

	result := requireValue(c.Submit(ctx, chain.SignFaultProof(chain.Prover, correct, claimIDs[1])))
	require.Equal(t, &result, requireValue(c.GetSubmission(ctx, result.ID)))
	require.Equal(t, []protocol.Result{result}, requireValue(c.GetSubmissions(ctx, result.Sequence, 0)).Items)
	require.Equal(t, protocol.StatusFaulty, requireValue(c.GetClaim(ctx, claimIDs[1])).Status)
	require.True(t, requireValue(c.GetAccount(ctx, attacker.Address())).Eliminated)
	require.Equal(
		t, requireValue(c.GetEliminations(ctx, 0, 0)).Items[0], requireValue(c.GetEvidence(ctx, 1)).Elimination)
	require.Len(t, requireValue(c.GetAccounts(ctx, 0, 0)).Items, 2)
	require.Len(t, requireValue(c.GetDeposits(ctx, 0, 0)).Items, 2)
	require.Len(t, requireValue(c.GetPayouts(ctx, 0, 0)).Items, 2)
	require.Equal(t, protocol.EventDeposited, requireValue(c.GetEvents(ctx, 1, 1)).Items[0].Kind)
	require.Equal(t, requireValue(c.GetSummary(ctx)).Ledger, requireValue(c.GetLedger(ctx)))
	require.Equal(t, chain.Domain.GenesisHash, requireValue(c.GetConfig(ctx)).GenesisHash)
	require.Zero(t, requireValue(c.GetStatus(ctx)).LogRejectionCount)
}

func TestRootsArePagedInOrder(t *testing.T) {
	chain, ctx := nodetest.StartChain(t), t.Context()
	chain.ResolveEpochs(t, 300)
	roots := requireValue(client.CollectItems(ctx, chain.Client.GetRoots, 0))
	require.Len(t, roots, 301)
	require.Equal(t, chain.Head.GetRoot(), roots[300].Root)
	require.Equal(t, roots[300], requireValue(chain.Client.GetLatestRoot(ctx)))
	require.Equal(t, roots[300], requireValue(chain.Client.GetRecentRoot(ctx)))
	require.Equal(t, &roots[7], requireValue(chain.Client.GetRoot(ctx, 7)))
	require.Nil(t, requireValue(chain.Client.GetRoot(ctx, 301)))
}

// tamperingReplica changes each root after it has been signed.
type tamperingReplica struct{ api.Replica }

func (r tamperingReplica) Certify(ctx context.Context, roots []protocol.Root) error {
	err := r.Replica.Certify(ctx, roots)
	for index := range roots {
		roots[index].Root[0] ^= 1
	}
	return err
}

func TestCertificatesAreVerified(t *testing.T) {
	chain, ctx := nodetest.StartChain(t), t.Context()
	tampering := nodetest.ServeAPI(t, api.Options{Replica: tamperingReplica{chain.Replica}})
	c := nodetest.OpenClient(t, client.Options{Endpoints: []string{tampering, chain.URL}})
	require.Equal(t, chain.Domain.GenesisRoot, requireValue(c.GetLatestRoot(ctx)).Root)
	_, err := c.SingleAttempt(0).GetRoot(ctx, 0)
	require.ErrorIs(t, err, protocol.ErrInvalidCertificate)

	wronglyPinned := nodetest.OpenClient(
		t,
		client.Options{Endpoints: []string{chain.URL}, Signers: []protocol.Address{{1}}},
	)
	for _, err := range wronglyPinned.StreamRoots(ctx, 0) {
		require.ErrorIs(t, err, protocol.ErrInvalidCertificate)
	}
	unverified := nodetest.OpenClient(
		t, client.Options{Endpoints: []string{tampering}, SkipCertificateVerification: true})
	require.NotEqual(t, chain.Domain.GenesisRoot, requireValue(unverified.GetLatestRoot(ctx)).Root)
}

func TestPinnedGenesisRejectsOtherDeployment(t *testing.T) {
	c := nodetest.OpenClient(
		t,
		client.Options{Endpoints: []string{nodetest.StartChain(t).URL}, GenesisHash: protocol.Hash{1}},
	)
	_, err := c.GetDomain(t.Context())
	require.ErrorIs(t, err, client.ErrGenesisMismatch)
}

// regressingReplica reports the genesis as its latest root once isStale is set.
type regressingReplica struct {
	api.Replica
	isStale atomic.Bool
}

func (r *regressingReplica) Watch() (protocol.Summary, <-chan struct{}) {
	summary, changed := r.Replica.Watch()
	if r.isStale.Load() {
		summary.ResolvedEpoch = 0
	}
	return summary, changed
}

func TestReadsNeverGoBackward(t *testing.T) {
	chain, ctx := nodetest.StartChain(t), t.Context()
	chain.ResolveEpochs(t, 2)
	regressing := &regressingReplica{Replica: chain.Replica}
	c := nodetest.OpenClient(
		t,
		client.Options{Endpoints: []string{nodetest.ServeAPI(t, api.Options{Replica: regressing}), chain.URL}},
	)
	require.EqualValues(t, 2, requireValue(c.GetLatestRoot(ctx)).Epoch)
	regressing.isStale.Store(true)
	require.EqualValues(
		t, 0, requireValue(c.SingleAttempt(0).GetLatestRoot(ctx)).Epoch, "a single attempt hides nothing")
	require.EqualValues(t, 2, requireValue(c.GetRecentRoot(ctx)).Epoch)
}
