package vault

import (
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// countFundingDeposits returns the length of the shortest prefix of the deposits that has at least minimumCount, and
// every deposit that can fund one of the first payoutCount payouts. A payout comes only from earlier deposits to its
// source. The vault refuses a certificate that covers a deposit which L1 lacks, so this prefix keeps such a deposit
// from locking other accounts' bonds. It reads only what follows deposit minimumCount.
func countFundingDeposits(archive tournament.Archive, payoutCount, minimumCount protocol.Uint64) protocol.Uint64 {
	page := archive.GetDeposits(minimumCount+1, protocol.MaxPageSize)
	if len(page.Items) == 0 {
		return minimumCount
	}
	lastPayoutSequences := map[protocol.Address]protocol.Uint64{}
	for number := payoutCount; number > 0; number-- {
		payouts := archive.GetPayouts(number, 1).Items
		if len(payouts) == 0 || payouts[0].Sequence < page.Items[0].Sequence {
			break
		}
		source := payouts[0].Source
		lastPayoutSequences[source] = max(lastPayoutSequences[source], payouts[0].Sequence)
	}
	count := minimumCount
	for {
		for _, deposit := range page.Items {
			if deposit.Sequence <= lastPayoutSequences[deposit.Account] {
				count = deposit.Number
			}
		}
		if page.Next == nil || len(lastPayoutSequences) == 0 {
			return count
		}
		page = archive.GetDeposits(*page.Next, protocol.MaxPageSize)
	}
}
