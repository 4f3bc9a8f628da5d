package withdrawal

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// maxConcurrentStatuses limits the withdrawals of a page that are described at once.
const maxConcurrentStatuses = 16

// ListStatuses describes the withdrawals from or to an address, paid or not, newest first. It starts at a former
// result's Next, or at 0 with the newest, and ends after limit withdrawals unless that is 0.
func (c *Client) ListStatuses(
	ctx context.Context, address protocol.Address, cursor protocol.Uint64, limit uint, pageTimeout time.Duration,
) (protocol.Page[Status], error) {
	list := protocol.Page[Status]{Items: []Status{}, Next: &cursor}
	maxCount := int(min(cmp.Or(limit, math.MaxInt), math.MaxInt))
	for list.Next != nil && len(list.Items) < maxCount {
		pageSize := min(maxCount-len(list.Items), opstack.MaxAddressPageSize)
		query := opstack.AddressQuery{Address: address, Cursor: *list.Next, Limit: pageSize}
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := c.describePage(pageContext, query)
		cancel()
		if err != nil {
			return list, err
		}
		if page.Next != nil && (*page.Next == 0 || *page.Next >= cmp.Or(query.Cursor, math.MaxUint64)) {
			return list, fmt.Errorf("the rollup node continues at cursor %d after cursor %d", *page.Next, query.Cursor)
		}
		list.Items, list.Next = append(list.Items, page.Items...), page.Next
	}
	return list, nil
}

func (c *Client) describePage(ctx context.Context, query opstack.AddressQuery) (protocol.Page[Status], error) {
	page, err := c.rollup.ListAddressWithdrawals(ctx, query)
	if err != nil {
		return protocol.Page[Status]{}, err
	}
	pageClient := *c
	pageClient.pageCache = new(sync.Map)
	statuses := make([]Status, len(page.Items))
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentStatuses)
	for index := range statuses {
		tasks.Go(func() error {
			statuses[index] = pageClient.describeWithdrawal(ctx, &page.Items[index])
			return nil
		})
	}
	return protocol.Page[Status]{Items: statuses, Next: page.Next}, tasks.Wait()
}

// readOnce returns the result of the first read with key in cache. Without a cache it always calls read.
func readOnce[T any](cache *sync.Map, key any, read func() (T, error)) (T, error) {
	if cache == nil {
		return read()
	}
	stored, _ := cache.LoadOrStore(key, sync.OnceValues(read))
	return stored.(func() (T, error))()
}
