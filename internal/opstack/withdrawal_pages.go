package opstack

import (
	"context"
	"errors"

	"arbiter/protocol"
)

// These functions serve a reader that can be far behind the only output root whose state the nodes still have. No proof
// then shows in which block a withdrawal is, so the Block of a cursor is only where its search begins.

var errPageFull = errors.New("the page is full")

// PageCursor is the position of ListWithdrawalPage.
type PageCursor struct {
	WithdrawalCursor
	// ScannedBlock, unless it is 0, ends the blocks after Block in which a node has reported no further withdrawal. It
	// keeps the progress of a search that is too long for one call. Block stays, because that node can have lied.
	ScannedBlock protocol.Uint64 `json:"scannedBlock,omitzero"`
}

// ListWithdrawalPage returns the next few thousand withdrawals of outputRoot after from.Count, all of them verified.
// Continue with next also after an error: it is further back if a node may have misplaced from.
func (c *Client) ListWithdrawalPage(
	ctx context.Context, from PageCursor, block protocol.Uint64, outputRoot protocol.Hash,
) (page []IncludedWithdrawal, next PageCursor, err error) {
	set, err := c.OpenWithdrawalSet(ctx, block, outputRoot)
	if err != nil {
		return nil, from, err
	}
	scanned := WithdrawalCursor{Block: max(from.Block, from.ScannedBlock), Count: from.Count}
	err = set.visitPages(ctx, &scanned, func(withdrawals []IncludedWithdrawal) error {
		if page = withdrawals; len(page) > 0 {
			return errPageFull
		}
		return nil
	})
	from.ScannedBlock = scanned.Block
	switch {
	case err == nil:
		next.Block, next.Count = block, max(from.Count, set.End.Count)
		return nil, next, nil
	case errors.Is(err, errLogsIncomplete):
		distance := max(block-min(from.Block, block), 1) // It doubles with each failure.
		next.Block, next.Count = from.Block-min(distance, from.Block), from.Count
		return nil, next, err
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
	next.Block, next.Count = page[len(page)-1].BlockNumber-1, from.Count+protocol.Uint64(len(page))
	if next.Count == set.End.Count {
		next.WithdrawalCursor = set.End
	}
	return page, next, nil
}

// FindCursorInLogs returns a position between earlierBlock and the first later withdrawal. It needs no state but that
// of outputRoot, the output root of block. The result has no proof, so a majority of the nodes must agree on it. After
// an error, continue with cursor.Block as earlierBlock.
func (c *Client) FindCursorInLogs(
	ctx context.Context, earlierBlock, block protocol.Uint64, outputRoot protocol.Hash,
) (cursor WithdrawalCursor, _ error) {
	if earlierBlock == 0 {
		return WithdrawalCursor{}, nil
	}
	cursor.Block = earlierBlock
	end, err := c.FindWithdrawalCursor(ctx, block, outputRoot)
	if err != nil {
		return cursor, err
	}
	for size := protocol.Uint64(1); cursor.Block < block; size = min(2*size, maxLogBlockCount) {
		start, lastBlock := cursor.Block, min(cursor.Block+size, block)
		nonce, err := QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Uint64, error) {
			return node.findFirstNonce(ctx, start, lastBlock, end.Count)
		})
		if err != nil || nonce < end.Count {
			return WithdrawalCursor{Block: start, Count: nonce}, err
		}
		cursor.Block = lastBlock
	}
	return end, nil
}

// findFirstNonce returns that of the first withdrawal after the block start and up to lastBlock, or else limit.
func (n *Node) findFirstNonce(ctx context.Context, start, lastBlock, limit protocol.Uint64) (protocol.Uint64, error) {
	for start < lastBlock {
		page, err := n.readLogs(ctx, start, lastBlock)
		if err != nil {
			return 0, err
		} else if len(page.withdrawals) > 0 {
			return min(protocol.Uint64(page.withdrawals[0].Withdrawal.Nonce[0]), limit), nil
		}
		start = page.lastBlock
	}
	return limit, nil
}
