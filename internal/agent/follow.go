package agent

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

// followSummaries reports each seal and resolution to the tracker, until ctx ends.
func (a *Agent) followSummaries(ctx context.Context) error {
	for {
		summary, err := a.Arbiter.GetSummary(ctx)
		if err != nil {
			return fmt.Errorf("follow the arbiter: %w", err)
		}
		a.observeSummary(summary)
		a.followEvents(ctx, summary)
	}
}

// followEvents returns when the stream ends or falls behind, so that a seal never waits behind a flood.
func (a *Agent) followEvents(ctx context.Context, summary protocol.Summary) {
	for update, err := range a.Arbiter.StreamEvents(ctx, summary.EventCount+1) {
		if summary.EventCount += protocol.Uint64(len(update.Items)); err != nil || update.Head > summary.EventCount+10*protocol.MaxPageSize {
			return
		}
		for _, event := range update.Items {
			switch event.Kind {
			case protocol.EventSealed:
				summary.SealedEpoch = event.Epoch
			case protocol.EventResolved:
				summary.ResolvedEpoch, summary.ResolvedClaimID, summary.ResolvedRoot = event.Epoch, event.ClaimID, event.Root
			}
		}
		a.observeSummary(summary)
	}
}
