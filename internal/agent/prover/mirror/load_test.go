package mirror_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/prover/mirror"
	"arbiter/internal/agent/prover/mirror/mirrortest"
	"arbiter/protocol"
)

// workload makes random changes to an arbiter with one segment per epoch. It draws from two roots, so that claims
// get many backers, and removed claims are proposed again.
type workload struct {
	*mirrortest.Arbiter
	random     *rand.Rand
	identities []protocol.Address
}

func (w *workload) makeChange() {
	w.NowMs++
	summary := w.Machine.Summary()
	claims := w.Machine.GetClaims(nil, 0, 0).Items
	claims = append(claims, *w.Machine.GetClaim(summary.ResolvedClaimID))
	claim := claims[w.random.IntN(1+w.random.IntN(len(claims)))]
	switch move := w.random.IntN(200); {
	case move < 4:
		w.SealEpoch()
	case move < 7 && claim.Status == protocol.StatusPending:
		receipt := protocol.Receipt{
			Epoch: claim.Epoch, InputsRoot: *w.Archive.GetSeal(claim.Epoch), PreRoot: w.Machine.GetClaim(claim.Parent).Root,
		}
		w.Submit(protocol.Submission{ProveFault: &protocol.ProveFault{Receipt: receipt, Targets: []protocol.Hash{claim.ID}}})
	case move < 60 || len(w.identities) == 0:
		w.identities = append(w.identities, w.BondIdentity())
	default:
		sender := w.identities[w.random.IntN(len(w.identities))]
		w.Propose(sender, claim.ID, []protocol.Hash{mirrortest.MakeHash(w.random.IntN(2))})
	}
}

func (w *workload) makeChanges(count int) {
	for range count {
		w.makeChange()
	}
}

func requireEqualState(t *testing.T, arbiter *mirrortest.Arbiter, tree *mirror.Tree) {
	summary := arbiter.Machine.Summary()
	require.Equal(t, summary.EventCount, tree.EventCount)
	require.Equal(t, summary.SealedEpoch, tree.SealedEpoch)
	require.Equal(t, summary.ResolvedEpoch, tree.ResolvedEpoch)
	for epoch := summary.ResolvedEpoch + 1; epoch <= summary.SealedEpoch; epoch++ {
		require.Equal(t, *arbiter.Archive.GetSeal(epoch), tree.GetSeal(epoch))
	}
	for parents := []protocol.Hash{summary.ResolvedClaimID}; len(parents) > 0; parents = parents[1:] {
		expected := arbiter.Machine.GetClaims(&parents[0], 0, 0).Items
		require.Len(t, slices.Collect(tree.ScanChildren(parents[0])), len(expected))
		earliestDeadlineMs, exists := tree.GetEarliestDeadline(parents[0])
		require.Equal(t, len(expected) > 0, exists)
		for _, claim := range expected {
			parents = append(parents, claim.ID)
			actual := tree.FindClaim(claim.ID)
			require.Equal(t, claim.DeadlineMs, actual.DeadlineMs)
			require.LessOrEqual(t, earliestDeadlineMs, claim.DeadlineMs)
			backers := slices.DeleteFunc(slices.SortedFunc(slices.Values(actual.Backers), protocol.Address.Cmp), tree.IsEliminated)
			require.ElementsMatch(t, arbiter.Machine.GetBackers(claim.ID, 0, 0).Items, slices.Compact(backers))
		}
	}
}

func TestLoadIsExactWhileTheStateChanges(t *testing.T) {
	for seed := range uint64(40) {
		w := &workload{Arbiter: mirrortest.NewArbiter(t, 1, 50), random: rand.New(rand.NewPCG(seed, 0))}
		w.makeChanges(800)
		w.BeforeQuery = func() { w.makeChanges(30) }
		tree, err := mirror.Load(t.Context(), w)
		require.NoError(t, err)

		w.BeforeQuery = func() {}
		for event, err := range client.IterateItems(t.Context(), w.GetEvents, tree.EventCount+1) {
			require.NoError(t, err)
			tree.ApplyEvent(&event)
		}
		requireEqualState(t, w.Arbiter, tree)
	}
}
