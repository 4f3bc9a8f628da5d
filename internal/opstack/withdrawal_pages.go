package opstack

import (
	"context"
	"errors"

	"arbiter/protocol"
)

// These functions serve a reader that can be far behind the only output root whose state the nodes still have. No proof
// then shows in which block a withdrawal is, so the Block of a cursor is only where its search begins.

var errPageFull = errors.New("the page is full")

// ListWithdrawalPage returns the next few thousand withdrawals of outputRoot after from.Count, all of them verified.
// Continue with next also after an error: it is further back if a node may have misplaced from.
func (c *Client) ListWithdrawalPage(
	ctx context.Context, from WithdrawalCursor, block protocol.Uint64, outputRoot protocol.Hash,
) (page []IncludedWithdrawal, next WithdrawalCursor, err error) {
	set, err := c.OpenWithdrawalSet(ctx, block, outputRoot)
	if err != nil {
		return nil, from, err
	}
	err = set.VisitUnverified(ctx, from, func(withdrawals []IncludedWithdrawal) error {
		if page = withdrawals; len(page) > 0 {
			return errPageFull
		}
		return nil
	})
	switch {
	case err == nil:
		return nil, WithdrawalCursor{Block: block, Count: max(from.Count, set.End.Count)}, nil
	case errors.Is(err, errLogsIncomplete):
		distance := max(block-min(from.Block, block), 1) // It doubles with each failure.
		return nil, WithdrawalCursor{Block: from.Block - min(distance, from.Block), Count: from.Count}, err
	case !errors.Is(err, errPageFull):
		return nil, from, err
	}
	withdrawals := make([]Withdrawal, len(page))
	for index := range page {
		withdrawals[index] = page[index].Withdrawal
		page[index].BlockNumber = min(max(page[index].BlockNumber, 1), block)
	}
	if _, err := set.ProveWithdrawals(ctx, 0, withdrawals); err != nil {
		return nil, from, err
	}
	next = WithdrawalCursor{Block: page[len(page)-1].BlockNumber - 1, Count: from.Count + protocol.Uint64(len(page))}
	if next.Count == set.End.Count {
		next = set.End
	}
	return page, next, nil
}

// FindCursorInLogs is FindWithdrawalCursor for an earlier block than that of outputRoot, and needs no state of it. The
// result has no proof: it follows from the first later log that a majority of the nodes has.
func (c *Client) FindCursorInLogs(
	ctx context.Context, earlierBlock, block protocol.Uint64, outputRoot protocol.Hash,
) (WithdrawalCursor, error) {
	if earlierBlock == 0 {
		return WithdrawalCursor{}, nil
	}
	end, err := c.FindWithdrawalCursor(ctx, block, outputRoot)
	if err != nil {
		return WithdrawalCursor{}, err
	}
	count, err := QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Uint64, error) {
		for start, size := earlierBlock, protocol.Uint64(1); start < block; size = min(2*size, maxLogBlockCount) {
			page, err := node.readLogs(ctx, start, min(start+size, block))
			if err != nil {
				return 0, err
			} else if len(page.withdrawals) > 0 {
				return min(protocol.Uint64(page.withdrawals[0].Withdrawal.Nonce[0]), end.Count), nil
			}
			start = page.lastBlock
		}
		return end.Count, nil
	})
	return WithdrawalCursor{Block: earlierBlock, Count: count}, err
}
