package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// ErrContradiction means that the arbiter lacks or has changed an item of the bridge's record, or pays out more than
// was deposited.
var ErrContradiction = errors.New("the arbiter contradicts the bridge's record")

// list copies one of the arbiter's append-only lists, which are numbered from 1, to a table.
type list[T any] struct {
	itemName  string
	store     *store
	table     table
	getPage   client.PageFunc[T]
	getNumber func(T) protocol.Uint64
	isEqual   func(first, second T) bool
	saveItem  func(*transaction, T)
}

func isIdentical[T comparable](first, second T) bool { return first == second }

// checkRecord compares the last recorded item with the arbiter's, or every recorded item if isComplete is set.
func (l *list[T]) checkRecord(ctx context.Context, recordedCount, arbiterCount protocol.Uint64, isComplete bool) error {
	if arbiterCount < recordedCount {
		return fmt.Errorf("%w: its last %s is %d, but %s %d is recorded", ErrContradiction, l.itemName, arbiterCount, l.itemName, recordedCount)
	}
	first := max(1, recordedCount)
	if isComplete {
		first = 1
	}
	return l.visitPages(ctx, first, recordedCount, l.compareItems)
}

func (l *list[T]) compareItems(items []T) error {
	recorded, err := readRange[T](l.store, l.table, l.getNumber(items[0]), l.getNumber(items[len(items)-1]))
	if err != nil {
		return err
	}
	for index, item := range items {
		if !l.isEqual(item, recorded[index]) {
			versions, err := json.Marshal(map[string]T{"recorded": recorded[index], "received": item})
			return errors.Join(fmt.Errorf("%w: %s %d differs: %s", ErrContradiction, l.itemName, l.getNumber(item), versions), err)
		}
	}
	return nil
}

// extendRecord saves the items after recordedCount up to arbiterCount, with one transaction per page.
func (l *list[T]) extendRecord(ctx context.Context, recordedCount, arbiterCount protocol.Uint64) error {
	return l.visitPages(ctx, recordedCount+1, arbiterCount, func(items []T) error {
		return l.store.updateState(func(t *transaction) error {
			for _, item := range items {
				l.saveItem(t, item)
			}
			return nil
		})
	})
}

// visitPages passes the arbiter's items from first to last, inclusive, to visit. No page is empty.
func (l *list[T]) visitPages(ctx context.Context, first, last protocol.Uint64, visit func([]T) error) error {
	for first <= last {
		items, err := l.fetchItems(ctx, first, int(min(last-first+1, pageSize)))
		if err != nil {
			return fmt.Errorf("read %s %d: %w", l.itemName, first, err)
		}
		if err := visit(items); err != nil {
			return err
		}
		first += protocol.Uint64(len(items))
	}
	return nil
}

func (l *list[T]) fetchItems(ctx context.Context, first protocol.Uint64, limit int) ([]T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := l.getPage(ctx, first, limit)
	if err != nil {
		return nil, err
	}
	if len(page.Items) == 0 || len(page.Items) > limit {
		return nil, fmt.Errorf("%w: page has %d items, expected 1 to %d", client.ErrInvalidResponse, len(page.Items), limit)
	}
	for index, item := range page.Items {
		if number, expected := l.getNumber(item), first+protocol.Uint64(index); number != expected {
			return nil, fmt.Errorf("%w: item has number %d, expected %d", client.ErrInvalidResponse, number, expected)
		}
	}
	return page.Items, nil
}
