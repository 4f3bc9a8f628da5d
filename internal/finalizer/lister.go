package finalizer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// maxInboxSize is the number of withdrawals from which the lister waits for them to be taken.
const maxInboxSize = 10_000

// lister reads the withdrawals that the latest root on L1 covers. It has its own goroutine, so that neither a large
// epoch nor an outage of the rollup nodes delays a payment. It is safe for concurrent use.
type lister struct {
	rollup    rollupSource
	selection selection
	metrics   *metrics
	// searchBlock is where the search for the first cursor continues. Only listPages uses it.
	searchBlock protocol.Uint64

	mutex sync.Mutex
	game  l1.Game
	// inbox has the selected withdrawals before cursor that takeWithdrawals has not returned yet.
	inbox []opstack.IncludedWithdrawal
	// cursor is nil until the position of selection.FirstBlock is known.
	cursor *opstack.PageCursor
}

func (l *lister) setGame(game l1.Game) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.game = game
}

// takeWithdrawals returns the new withdrawals, and the position after all that it has returned.
func (l *lister) takeWithdrawals() ([]opstack.IncludedWithdrawal, *opstack.PageCursor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	withdrawals := l.inbox
	l.inbox = nil
	return withdrawals, l.cursor
}

// listPages reads until it reaches the game's block or the inbox is full.
func (l *lister) listPages(ctx context.Context) error {
	for {
		l.mutex.Lock()
		game, cursor, isFull := l.game, l.cursor, len(l.inbox) >= maxInboxSize
		l.mutex.Unlock()
		isCurrent := cursor != nil && cursor.Block >= game.L2BlockNumber
		if isFull || isCurrent || game.L2BlockNumber < l.selection.FirstBlock {
			return nil
		}
		if err := l.listPage(ctx, game, cursor); err != nil {
			return fmt.Errorf("list the withdrawals from first_l2_block %d to L2 block %d: %w",
				l.selection.FirstBlock, game.L2BlockNumber, err)
		}
	}
}

func (l *lister) listPage(ctx context.Context, game l1.Game, cursor *opstack.PageCursor) error {
	if cursor == nil {
		start, err := l.rollup.FindCursorInLogs(ctx, l.searchBlock, game.L2BlockNumber, game.Root)
		if l.searchBlock = start.Block; err != nil {
			return err
		}
		cursor = &opstack.PageCursor{WithdrawalCursor: start}
	}
	page, next, err := l.rollup.ListWithdrawalPage(ctx, *cursor, game.L2BlockNumber, game.Root)
	totalCount := len(page)
	page = slices.DeleteFunc(page, func(included opstack.IncludedWithdrawal) bool {
		return !l.selection.includesWithdrawal(&included.Withdrawal)
	})
	l.metrics.skipped.Add(float64(totalCount - len(page)))
	l.metrics.listedBlock.Set(float64(next.Block))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inbox, l.cursor = append(l.inbox, page...), &next
	return err
}
