package bridge

import (
	"context"
	"fmt"
	"time"

	"arbiter/protocol"
)

const comparisonInterval = time.Minute

// listHead identifies a prefix of a list. The arbiter reports no hash before rule version 2.
type listHead struct {
	count protocol.Uint64
	hash  protocol.Hash
}

// list copies the arbiter's deposits or payouts to a table.
type list[T any] struct {
	source[T]
	store      *store
	table      table
	extendHash func(protocol.Hash, T) protocol.Hash
	saveItem   func(*transaction, T)
	isEqual    func(recorded, received T) bool
	// comparedAt is the end of the last comparison of a whole list without a hash chain.
	comparedAt time.Time
}

// checkPrefix returns ErrContradiction unless the recorded list is a prefix of the arbiter's. With a hash chain it
// reads only the new items. Without one it compares the last recorded item, and all of them at each comparisonInterval.
func (l *list[T]) checkPrefix(ctx context.Context, recorded, arbiter listHead) error {
	hasChain := arbiter.hash != protocol.Hash{}
	switch {
	case arbiter.count < recorded.count:
		return newRollbackError(l.itemName, arbiter.count, recorded.count)
	case recorded.count == 0:
		return nil
	case !hasChain && time.Since(l.comparedAt) >= comparisonInterval:
		err := l.visitPages(ctx, 1, recorded.count, l.compareItems)
		if err == nil {
			l.comparedAt = time.Now()
		}
		return err
	case !hasChain:
		return l.visitPages(ctx, recorded.count, recorded.count, l.compareItems)
	}
	hash := recorded.hash
	err := l.visitPages(ctx, recorded.count+1, arbiter.count, func(items []T) error {
		for _, item := range items {
			hash = l.extendHash(hash, item)
		}
		return nil
	})
	if err != nil || hash == arbiter.hash {
		return err
	}
	if err := l.visitPages(ctx, 1, recorded.count, l.compareItems); err != nil {
		return err
	}
	return fmt.Errorf("the hash chain at %s %d is %s, but the summary has %s",
		l.itemName, arbiter.count, hash, arbiter.hash)
}

func (l *list[T]) compareItems(items []T) error {
	recorded, err := readRange[T](l.store, l.table, l.getNumber(items[0]), l.getNumber(items[len(items)-1]))
	if err != nil {
		return err
	}
	for index, item := range items {
		if !l.isEqual(recorded[index], item) {
			return newDifferenceError(l.itemName, l.getNumber(item), recorded[index], item)
		}
	}
	return nil
}

// extendRecord saves the items after recordedCount up to arbiterCount, with one transaction per page.
func (l *list[T]) extendRecord(ctx context.Context, recordedCount, arbiterCount protocol.Uint64) error {
	return l.visitPages(ctx, recordedCount+1, arbiterCount, func(items []T) error {
		return saveItems(l.store, items, l.saveItem)
	})
}

func saveItems[T any](s *store, items []T, saveItem func(*transaction, T)) error {
	return s.updateState(func(t *transaction) error {
		for _, item := range items {
			saveItem(t, item)
		}
		return nil
	})
}
