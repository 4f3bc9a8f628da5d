package monitor

import (
	"context"
	"sync"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// laterRootCheck compares the epochs after one at which a cursor is blocked, as it is while one node has pruned that
// epoch and another is down. The cursor reports the errors, and compares these epochs again later.
type laterRootCheck struct {
	blocked *rootCursor
	// blockedEpoch is the cursor's next epoch at the last step, and compared holds later epochs.
	blockedEpoch protocol.Uint64
	compared     sync.Map
}

func (c *laterRootCheck) compareNewestEpochs(ctx context.Context) error {
	cursor := c.blocked
	if epoch := protocol.Uint64(cursor.attemptedEpoch.Load()); epoch == 0 || epoch != c.blockedEpoch {
		c.blockedEpoch = epoch
		c.compared.Clear()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
	defer cancel()
	view, _ := cursor.monitor.Tracker.Watch()
	var comparisons sync.WaitGroup
	for epoch, count := view.ResolvedEpoch, 0; epoch > c.blockedEpoch && count < recentEpochCount; epoch-- {
		if _, isCompared := c.compared.Load(epoch); isCompared {
			continue
		}
		count++
		comparisons.Go(func() {
			single := rootCursor{monitor: cursor.monitor, rollup: cursor.rollup, wrong: cursor.wrong}
			single.last.Epoch = epoch - 1
			if _, err := single.compareNextEpochs(ctx, epoch); err == nil {
				c.compared.Store(epoch, true)
			}
		})
	}
	comparisons.Wait()
	return nil
}
