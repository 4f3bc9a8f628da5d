package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// uncertifiedVoter has the claims of fakeVoter, but no certificate.
type uncertifiedVoter struct{ fakeVoter }

func (uncertifiedVoter) GetSummary(context.Context) (protocol.Summary, error) {
	return protocol.Summary{
		ResolvedEpoch: 5, ResolvedClaimID: protocol.Hash{5}, RuleVersion: protocol.RuleVersion3,
	}, nil
}

func (uncertifiedVoter) GetRoots(context.Context, protocol.Uint64, int) (page protocol.Page[protocol.Root], err error) {
	return page, protocol.Errorf(protocol.ReasonNoQuorum, "no certificate")
}

func (fakeVoter) GetClaim(_ context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return &protocol.Claim{Epoch: protocol.Uint64(id[0]), Parent: protocol.Hash{id[0] - 1}}, nil
}

// pruningNode has the zero root in every epoch after prunedEpoch, except in differingEpoch.
type pruningNode struct {
	RootSource
	prunedEpoch, differingEpoch protocol.Uint64
}

func (pruningNode) String() string { return "node" }

func (n pruningNode) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (root protocol.Hash, err error) {
	if epoch <= n.prunedEpoch {
		return root, opstack.ErrPruned
	}
	if epoch == n.differingEpoch {
		root = protocol.Hash{1}
	}
	return root, nil
}

func TestUncertifiedHistoryEndsAtARootThatTheRollupNodesConfirm(t *testing.T) {
	for node, expected := range map[pruningNode][]protocol.Root{
		{prunedEpoch: 2}:                    {newNumberedRoot(5)},
		{prunedEpoch: 2, differingEpoch: 4}: {newNumberedRoot(3)},
		{prunedEpoch: 2, differingEpoch: 3}: nil,
		{prunedEpoch: 5}:                    nil,
	} {
		var history config.TrustedHistory
		voters := []HistorySource{uncertifiedVoter{}}
		err := ExtendUncertifiedHistory(t.Context(), &history, &protocol.Domain{}, voters, []RootSource{node})
		require.Equal(t, expected == nil, err != nil, "%#v: %v", node, err)
		require.Equal(t, expected, history.Roots, "%#v", node)
	}
}

// partlyCertifiedVoter has certificates up to epoch 3.
type partlyCertifiedVoter struct{ uncertifiedVoter }

func (v partlyCertifiedVoter) GetRoots(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.Root], error) {
	if from > 3 {
		return v.uncertifiedVoter.GetRoots(ctx, from, limit)
	}
	page, err := v.fakeVoter.GetRoots(ctx, from, limit)
	page.Items = page.Items[:min(limit, 3)]
	return page, err
}

func TestOnlyARootWithoutCheckpointsNeedsACertificate(t *testing.T) {
	for unlinkedEpoch, expected := range map[byte][]protocol.Root{
		0: nil, 3: {newNumberedRoot(2), newNumberedRoot(3)}, 4: nil,
	} {
		var history config.TrustedHistory
		voters := []HistorySource{partlyCertifiedVoter{uncertifiedVoter{fakeVoter{unlinkedEpoch: unlinkedEpoch}}}}
		err := ExtendPartlyCertifiedHistory(t.Context(), &history, &protocol.Domain{}, voters)
		require.Equal(t, unlinkedEpoch > 3, err != nil, "epoch %d: %v", unlinkedEpoch, err)
		require.Equal(t, expected, history.Roots)
	}
}

// distantVoter has a year of hourly epochs, and a round trip of 80 ms.
type distantVoter struct{ uncertifiedVoter }

const epochsPerYear = 8760

func (distantVoter) GetSummary(context.Context) (protocol.Summary, error) {
	return protocol.Summary{ResolvedEpoch: epochsPerYear, ResolvedClaimID: encodeEpoch(epochsPerYear)}, nil
}

func encodeEpoch(epoch protocol.Uint64) protocol.Hash {
	return protocol.Hash{0: 1, 30: byte(epoch >> 8), 31: byte(epoch)}
}

func (distantVoter) GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	time.Sleep(80 * time.Millisecond)
	epoch := protocol.Uint64(id[30])<<8 | protocol.Uint64(id[31])
	return &protocol.Claim{Epoch: epoch, Parent: encodeEpoch(epoch - 1)}, ctx.Err()
}

func TestUncertifiedHistoryOfAYearIsReadFromADistantVoter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var history config.TrustedHistory
		require.NoError(t, ExtendUncertifiedHistory(
			t.Context(), &history, &protocol.Domain{}, []HistorySource{distantVoter{}}, []RootSource{pruningNode{}}))
		require.Equal(t, []protocol.Root{{Epoch: epochsPerYear, ClaimID: encodeEpoch(epochsPerYear)}}, history.Roots)
	})
}
