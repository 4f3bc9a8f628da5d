package tournament

import (
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// checkLedger verifies conservation, in total and per account, from the public lists.
func checkLedger(t testingT, m *Machine) {
	var totals protocol.Ledger
	received, accounted := map[protocol.Address]protocol.Amount{}, map[protocol.Address]protocol.Amount{}
	for _, deposit := range readAll(m.archive.GetDeposits) {
		addAmount(&totals.Deposited, deposit.Amount)
		received[deposit.Account], _ = received[deposit.Account].Add(deposit.Amount)
	}
	for index, payout := range readAll(m.archive.GetPayouts) {
		if payout.Number != protocol.Uint64(index+1) || payout.Amount.IsZero() {
			require.Failf(t, "invalid payout", "index %d: %+v", index, payout)
		}
		addAmount(&totals.Paid, payout.Amount)
		accounted[payout.Source], _ = accounted[payout.Source].Add(payout.Amount)
	}
	for _, account := range readAll(m.GetAccounts) {
		addAmount(&totals.Held, account.Balance)
		accounted[account.Address], _ = accounted[account.Address].Add(account.Balance)
		if account.Eliminated {
			totals.EliminatedCount++
		}
		isUnbonded := account.PendingProposals > 0 && account.Balance.Cmp(m.domain.Bond) < 0
		if isUnbonded || (account.Eliminated && !account.Balance.IsZero()) {
			require.Failf(t, "invalid account", "%+v", account)
		}
	}
	require.Equal(t, received, accounted)
	require.Equal(t, totals, m.Summary().Ledger)
}

// checkChains verifies the hash chains against the public lists.
func checkChains(t testingT, m *Machine) {
	var deposits, payouts, releases protocol.Hash
	if m.hasVersion2() {
		for _, deposit := range readAll(m.archive.GetDeposits) {
			deposits = protocol.ChainDeposit(deposits, deposit.Account, deposit.Amount)
		}
		for _, payout := range readAll(m.archive.GetPayouts) {
			payouts = protocol.ChainPayout(payouts, payout)
		}
		for _, release := range readAll(m.archive.GetReleases) {
			releases = protocol.ChainRelease(releases, release.Release)
		}
	}
	s := m.Summary()
	require.Equal(t, [3]protocol.Hash{deposits, payouts, releases},
		[3]protocol.Hash{s.DepositHash, s.PayoutHash, s.ReleaseHash})
}

func readPendingClaims(m *Machine) []protocol.Claim {
	return readAll(func(from protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
		return m.GetClaims(nil, from, limit)
	})
}

// treeCounts counts the pending claims by each key that the machine indexes.
type treeCounts struct {
	byParent map[protocol.Hash]protocol.Uint64
	byEpoch  map[protocol.Uint64]protocol.Uint64
	byBacker map[protocol.Address]protocol.Uint64
}

func newTreeCounts() treeCounts {
	return treeCounts{
		map[protocol.Hash]protocol.Uint64{},
		map[protocol.Uint64]protocol.Uint64{},
		map[protocol.Address]protocol.Uint64{},
	}
}

// checkTree verifies that the pending claims form a tree under the resolved claim, and that all queries agree on it.
func checkTree(t testingT, m *Machine) {
	summary, counts := m.Summary(), newTreeCounts()
	epochs := map[protocol.Hash]protocol.Uint64{summary.ResolvedClaimID: summary.ResolvedEpoch}
	for _, c := range readPendingClaims(m) {
		backers := readAll(func(from protocol.Uint64, limit int) protocol.Page[protocol.Address] {
			return m.GetBackers(c.ID, from, limit)
		})
		parentEpoch, hasParent := epochs[c.Parent]
		if !hasParent || c.Epoch != parentEpoch+1 || int(c.BackerCount) != len(backers) ||
			(len(backers) == 0 && !c.Proven) {
			require.Failf(t, "invalid pending claim", "%+v", c)
		}
		epochs[c.ID] = c.Epoch
		counts.byParent[c.Parent]++
		counts.byEpoch[c.Epoch]++
		for _, backer := range backers {
			counts.byBacker[backer]++
		}
	}
	require.EqualValues(t, len(epochs)-1, summary.PendingClaimCount)
	require.Equal(t, counts, readTreeCounts(m))
	if deadlineMs, found := m.NextDeadlineMs(); found {
		require.Greater(t, deadlineMs, uint64(summary.NowMs), "a ready claim did not resolve")
	}
}

func readTreeCounts(m *Machine) treeCounts {
	counts := newTreeCounts()
	for _, tournament := range readAll(m.GetTournaments) {
		counts.byParent[tournament.Parent] += tournament.ClaimCount
	}
	for _, epoch := range readAll(m.GetEpochs) {
		if epoch.ClaimCount > 0 {
			counts.byEpoch[epoch.Epoch] += epoch.ClaimCount
		}
	}
	for _, account := range readAll(m.GetAccounts) {
		if account.PendingProposals > 0 {
			counts.byBacker[account.Address] += account.PendingProposals
		}
	}
	return counts
}
