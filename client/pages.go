package client

import (
	"context"
	"iter"

	"arbiter/protocol"
)

// PageFunc is a paged query, such as Client.GetPayouts.
type PageFunc[T any] func(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[T], error)

// IterateItems yields the items of all pages from cursor on. It ends after it yields an error.
func IterateItems[T any](ctx context.Context, getPage PageFunc[T], cursor protocol.Uint64) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for next := &cursor; next != nil; {
			page, err := getPage(ctx, *next, 0)
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			next = page.Next
		}
	}
}

// CollectItems returns the items of all pages from cursor on.
func CollectItems[T any](ctx context.Context, getPage PageFunc[T], cursor protocol.Uint64) ([]T, error) {
	items := []T{}
	for item, err := range IterateItems(ctx, getPage, cursor) {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

func encodeLimit(limit int) protocol.Uint64 {
	if limit <= 0 {
		return protocol.MaxPageSize
	}
	return protocol.Uint64(limit)
}
