package devnet

import (
	"context"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// rollupProgressInterval exceeds the default epoch interval, so the default devnet prints no block progress.
const rollupProgressInterval = 5 * time.Second

// followRollup reports the block production of each epoch that takes longer than rollupProgressInterval, until ctx
// ends.
func (d *demo) followRollup(ctx context.Context) error {
	var previous protocol.Uint64
	for service.Sleep(ctx, rollupProgressInterval) {
		status, err := d.rollup.GetSyncStatus(ctx)
		if err != nil {
			continue // watchProcess reports a stopped node.
		}
		head := protocol.Uint64(status.SafeL2.Number)
		total := d.Domain.BlocksPerEpoch
		if head > previous && head/total == previous/total {
			//nolint:durationcheck // A ratio of counts.
			timeLeft := rollupProgressInterval * time.Duration(total-head%total) / time.Duration(head-previous)
			d.printer.Printf("epoch %d has %d of %d blocks, about %s until its seal",
				head/total+1, head%total, total, timeLeft.Round(time.Second))
		}
		previous = head
	}
	return nil
}
