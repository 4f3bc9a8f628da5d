package reconcile

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// fakeVoter has five roots and one unsigned deposit.
type fakeVoter struct {
	unlinkedEpoch byte
	deposit       protocol.Deposit
	err           error
}

func newNumberedRoot(epoch byte) protocol.Root {
	return protocol.Root{Epoch: protocol.Uint64(epoch), ClaimID: protocol.Hash{epoch}}
}

func (v fakeVoter) GetSummary(context.Context) (protocol.Summary, error) {
	return protocol.Summary{ResolvedEpoch: 5, DepositCount: 2, RuleVersion: protocol.RuleVersion2}, v.err
}

func (v fakeVoter) GetRoots(context.Context, protocol.Uint64, int) (page protocol.Page[protocol.Root], err error) {
	for index := range byte(5) {
		page.Items = append(page.Items, newNumberedRoot(index+1))
	}
	return page, v.err
}

func (v fakeVoter) GetCheckpoints(_ context.Context, claimID protocol.Hash) ([]protocol.Hash, error) {
	if claimID[0] == v.unlinkedEpoch {
		return nil, nil
	}
	return []protocol.Hash{{}}, nil
}

func (v fakeVoter) GetDeposits(context.Context, protocol.Uint64, int) (protocol.Page[protocol.DepositRecord], error) {
	items := []protocol.DepositRecord{{Deposit: v.deposit}, {Signature: protocol.Signature{1}}}
	return protocol.Page[protocol.DepositRecord]{Items: items}, v.err
}

func TestTrustedHistoryHasOnlyWhatAMajorityReports(t *testing.T) {
	honest := fakeVoter{unlinkedEpoch: 2, deposit: protocol.Deposit{DepositID: protocol.Hash{1}}}
	faulty := fakeVoter{unlinkedEpoch: 4, deposit: protocol.Deposit{DepositID: protocol.Hash{2}}}
	var history config.TrustedHistory
	for range 2 {
		require.NoError(t, ExtendTrustedHistory(t.Context(), &history, []HistorySource{faulty, honest, honest}))
		require.Equal(t, []protocol.Root{newNumberedRoot(1), newNumberedRoot(2), newNumberedRoot(5)}, history.Roots)
		require.Equal(t, []protocol.Deposit{honest.deposit}, history.Deposits)
	}
	stopped := fakeVoter{err: client.ErrUnreachable}
	err := ExtendTrustedHistory(t.Context(), &history, []HistorySource{faulty, stopped, stopped})
	require.ErrorIs(t, err, client.ErrUnreachable)
}
