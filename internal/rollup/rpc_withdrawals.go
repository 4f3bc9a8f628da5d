package rollup

import (
	"context"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// GetWithdrawal finds a withdrawal by its hash or by its transaction's hash. It returns nil if there is none.
func (a *rollupAPI) GetWithdrawal(ctx context.Context, hash protocol.Hash) (*opstack.IncludedWithdrawal, error) {
	found, err := a.access.findInclusion(ctx, hash)
	if found == nil || found.Withdrawal == nil {
		return nil, err
	}
	return new(found.describeWithdrawal()), nil
}

// GetWithdrawals returns a page of the withdrawals whose sender or target is address, newest first.
func (a *rollupAPI) GetWithdrawals(
	address protocol.Address, cursor, limit *protocol.Uint64,
) (page opstack.AddressPage, _ error) {
	end := makePosition(a.store.head.Load().Number+1, 0)
	if cursor != nil && *cursor > 0 {
		if block, index := opstack.SplitAddressCursor(*cursor); block < end.getBlock() {
			end = makePosition(block, uint(index))
		}
	}
	count := opstack.MaxAddressPageSize
	if limit != nil && *limit > 0 {
		count = int(min(*limit, opstack.MaxAddressPageSize))
	}
	positions, err := a.store.listLatestPositions([]addressRange{
		{prefix: prefixSender, address: address, end: end}, {prefix: prefixTarget, address: address, end: end},
	}, count+1)
	if err != nil {
		return page, err
	}
	page.Items = []opstack.IncludedWithdrawal{}
	err = a.store.visitInclusions(positions[:min(count, len(positions))], func(included *inclusion) bool {
		page.Items = append(page.Items, included.describeWithdrawal())
		if len(positions) > count {
			page.Next = new(opstack.MakeAddressCursor(included.BlockNumber, protocol.Uint64(included.Index)))
		}
		return true
	})
	return page, err
}

// describeWithdrawal requires an inclusion that has a withdrawal.
func (i *inclusion) describeWithdrawal() opstack.IncludedWithdrawal {
	return opstack.IncludedWithdrawal{
		Withdrawal: *i.getWithdrawal(), BlockNumber: i.BlockNumber, TransactionHash: i.Hash,
	}
}
