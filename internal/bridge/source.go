package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// pageSize keeps a page below the size for which a replica demotes a client without a role.
const pageSize = 100

// ErrContradiction means that the arbiter lacks or has changed a recorded root, deposit or payout, or pays out more
// than was deposited.
var ErrContradiction = errors.New("the arbiter contradicts the bridge's record")

func newRollbackError(itemName string, arbiterCount, recordedCount protocol.Uint64) error {
	return fmt.Errorf("%w: its last %s is %d, but %s %d is recorded",
		ErrContradiction, itemName, arbiterCount, itemName, recordedCount)
}

func newDifferenceError[T any](itemName string, number protocol.Uint64, recorded, received T) error {
	versions, err := json.Marshal(map[string]T{"recorded": recorded, "received": received})
	return errors.Join(fmt.Errorf("%w: %s %d differs: %s", ErrContradiction, itemName, number, versions), err)
}

// source is one of the arbiter's append-only lists, which are numbered from 1.
type source[T any] struct {
	itemName    string
	getPage     client.PageFunc[T]
	getNumber   func(T) protocol.Uint64
	getPageSize func() protocol.Uint64
}

// visitPages passes the items from first to last, inclusive, to visit. No page is empty.
func (s source[T]) visitPages(ctx context.Context, first, last protocol.Uint64, visit func([]T) error) error {
	for first <= last {
		items, err := s.fetchPage(ctx, first, last)
		if err != nil {
			return err
		}
		if err := visit(items); err != nil {
			return err
		}
		first += protocol.Uint64(len(items))
	}
	return nil
}

// fetchPage returns at least one of the consecutive items from first to last.
func (s source[T]) fetchPage(ctx context.Context, first, last protocol.Uint64) ([]T, error) {
	limit := int(min(last-first+1, s.getPageSize()))
	page, err := s.getPage(ctx, first, limit)
	if err != nil {
		return nil, fmt.Errorf("read %s %d: %w", s.itemName, first, err)
	}
	if len(page.Items) == 0 || len(page.Items) > limit {
		return nil, fmt.Errorf("%w: the page at %s %d has %d items, expected 1 to %d",
			client.ErrInvalidResponse, s.itemName, first, len(page.Items), limit)
	}
	for index, item := range page.Items {
		expected := first + protocol.Uint64(index)
		if s.getNumber(item) != expected {
			return nil, fmt.Errorf("%w: a %s has number %d, expected %d",
				client.ErrInvalidResponse, s.itemName, s.getNumber(item), expected)
		}
	}
	return page.Items, nil
}
