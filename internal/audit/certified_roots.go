package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// SelectCertifiedStart returns from, unless its root has no certificate and a voter's check has stopped before it.
// It then returns the first of the last limit epochs that the voter has confirmed.
func SelectCertifiedStart(
	ctx context.Context, getPage client.PageFunc[protocol.Root], check protocol.RootCheck,
	from protocol.Uint64, limit int,
) protocol.Uint64 {
	const probeTimeout = 2 * time.Second
	if check.Problem == "" || check.ConfirmedEpoch >= from {
		return from
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := getPage(ctx, from, 1); err == nil || ctx.Err() == nil {
		return from
	}
	return max(check.ConfirmedEpoch+1, protocol.Uint64(limit)) - protocol.Uint64(limit)
}

// laterPageTimeout ends a list at a root without a certificate, for which a request would wait.
const laterPageTimeout = 5 * time.Second

// CollectRoots joins the pages of at most limit roots. If a later page is unavailable, Next is its first epoch.
func CollectRoots(
	ctx context.Context, getPage client.PageFunc[protocol.Root], from protocol.Uint64, limit int,
) (protocol.Page[protocol.Root], error) {
	page, err := getPage(ctx, from, limit)
	for err == nil && page.Next != nil && len(page.Items) < limit {
		pageContext, cancel := context.WithTimeout(ctx, laterPageTimeout)
		part, err := getPage(pageContext, from+protocol.Uint64(len(page.Items)), limit-len(page.Items))
		cancel()
		if errors.Is(err, client.ErrInvalidResponse) {
			return page, err
		} else if err != nil || len(part.Items) == 0 {
			break
		}
		page = protocol.Page[protocol.Root]{Items: append(page.Items, part.Items...), Next: part.Next}
	}
	return page, err
}

// CheckCertified compares epoch.Root, which has no signatures, with the epoch's certified root.
func CheckCertified(ctx context.Context, arbiter *client.Client, epoch protocol.Epoch) error {
	certified, err := arbiter.GetRoot(ctx, epoch.Epoch)
	if err == nil && (certified == nil || certified.Root != *epoch.Root) {
		return fmt.Errorf(
			"%w: root %s of epoch %d has no certificate",
			client.ErrInvalidResponse,
			epoch.Root,
			epoch.Epoch,
		)
	}
	return err
}
