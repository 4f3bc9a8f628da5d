package compare

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/internal/node/storage"
)

// compactionDelay is the time after which the log no longer has the entries that a stopped follower needs.
var compactionDelay = time.Duration(storage.DefaultRetention.PassCount+4) * storage.DefaultRetention.Interval

// runSnapshotTrial sends Options.Writes while one follower is down. It then kills the other follower and starts the
// first, without whose snapshot installation no write can commit.
func (c *comparison) runSnapshotTrial(ctx context.Context, running system) (time.Duration, error) {
	leader, err := running.findLeader(ctx)
	if err != nil {
		return 0, err
	}
	lagging := running.getReplicas()[(leader+1)%replicaCount]
	lagging.Kill()
	initialGenerations := lagging.ListGenerations()
	if _, err := runClosedLoop(ctx, running, c.Clients, func(ctx context.Context, _ int) error {
		if running.getWorkload().countRemaining() <= reservedWriteCount {
			return errExhausted
		}
		return sendNextWrite(ctx, running, leader)
	}); err != nil {
		return 0, err
	}
	time.Sleep(compactionDelay)

	current := (leader + 2) % replicaCount
	running.getReplicas()[current].Kill()
	start := time.Now()
	if err := lagging.Start(); err != nil {
		return 0, err
	}
	elapsed, err := waitForNextWrite(ctx, running, current, start)
	if err == nil && slices.Equal(lagging.ListGenerations(), initialGenerations) {
		err = errors.New("the restarted follower needed no snapshot: raise --writes")
	}
	return elapsed, err
}
