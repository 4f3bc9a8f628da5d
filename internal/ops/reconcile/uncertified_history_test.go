package reconcile

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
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
