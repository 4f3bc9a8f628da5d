package mirror

import (
	"context"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// Source is the linearizable queries of client.Client that Load uses.
type Source interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetEpochs(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Epoch], error)
	GetClaims(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Claim], error)
	GetBackers(ctx context.Context, claimID protocol.Hash, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Address], error)
	GetEvents(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Event], error)
}

// Load reads the pending state in time linear in its size, whatever the length of the history.
// The state changes between pages, so Load then replays the events of that interval, which makes the tree exact.
func Load(ctx context.Context, source Source) (*Tree, error) {
	start, err := source.GetSummary(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the summary: %w", err)
	}
	tree := NewTree(start)
	if err := tree.loadSeals(ctx, source); err != nil {
		return nil, fmt.Errorf("read the unresolved epochs: %w", err)
	}
	if err := tree.loadClaims(ctx, source, start.SubmissionCount); err != nil {
		return nil, fmt.Errorf("read the pending claims: %w", err)
	}
	if err := tree.replayEvents(ctx, source); err != nil {
		return nil, fmt.Errorf("read the events after number %d: %w", tree.EventCount, err)
	}
	return tree, nil
}

func (t *Tree) loadSeals(ctx context.Context, source Source) error {
	for epoch, err := range client.IterateItems(ctx, source.GetEpochs, t.ResolvedEpoch+1) {
		if err != nil {
			return err
		}
		if epoch.InputsRoot != nil {
			t.seals[epoch.Epoch] = *epoch.InputsRoot
		}
	}
	return nil
}

// loadClaims stops after the page that reaches lastSequence, so that a running flood can't prolong it.
func (t *Tree) loadClaims(ctx context.Context, source Source, lastSequence protocol.Uint64) error {
	for cursor := new(protocol.Uint64); cursor != nil && *cursor <= lastSequence; {
		page, err := source.GetClaims(ctx, *cursor, protocol.MaxPageSize)
		if err != nil {
			return err
		}
		for index := range page.Items {
			if err := t.loadClaim(ctx, source, &page.Items[index]); err != nil {
				return err
			}
		}
		cursor = page.Next
	}
	return nil
}

func (t *Tree) loadClaim(ctx context.Context, source Source, listed *protocol.Claim) (err error) {
	claim := t.addClaim(listed.ID, listed.Parent, listed.DeadlineMs)
	claim.IsProven, claim.Backers = listed.Proven, listed.Backers
	if int(listed.BackerCount) > len(listed.Backers) {
		getBackers := func(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Address], error) {
			return source.GetBackers(ctx, listed.ID, cursor, limit)
		}
		claim.Backers, err = client.CollectItems(ctx, getBackers, 0)
	}
	return err
}

func (t *Tree) replayEvents(ctx context.Context, source Source) error {
	end, err := source.GetSummary(ctx)
	if err != nil {
		return err
	}
	for t.EventCount < end.EventCount {
		page, err := source.GetEvents(ctx, t.EventCount+1, protocol.MaxPageSize)
		if err != nil {
			return err
		}
		for index := range page.Items {
			t.ApplyEvent(&page.Items[index])
		}
	}
	t.AdvanceTime(end.NowMs, end.EventCount)
	return nil
}
