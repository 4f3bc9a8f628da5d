package certify

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	// maxReadAhead bounds the roots that are kept for epochs after the confirmed one.
	maxReadAhead       = 4096
	maxConcurrentReads = 16
	// For startupPeriod, only the epochs that resolve next are read. Reading all pending ones would compete with the
	// election and the log's replay after a restart of all voters.
	startupPeriod = 2 * time.Second
	// The delay before a failed read is repeated doubles within these bounds.
	minReadDelay = 2 * time.Millisecond
	maxReadDelay = 100 * time.Millisecond
)

// computedRoots reads the root of each sealed epoch from the rollup node, so that a resolution waits for no request.
type computedRoots struct {
	state             State
	readRoot          ReadRoot
	getConfirmedEpoch func() protocol.Uint64
	// notify is called when a root has arrived.
	notify func()

	mutex sync.Mutex
	roots map[protocol.Uint64]ComputedRoot
}

func (c *computedRoots) findRoot(epoch protocol.Uint64) (ComputedRoot, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	root, exists := c.roots[epoch]
	return root, exists
}

// refresh reads one epoch's root, and discards all earlier answers if the node has changed this one.
func (c *computedRoots) refresh(ctx context.Context, epoch protocol.Uint64) (ComputedRoot, error) {
	root, err := c.readRoot(ctx, epoch)
	if err != nil {
		return root, err
	}
	c.mutex.Lock()
	if previous, exists := c.roots[epoch]; exists && previous != root {
		clear(c.roots)
	}
	c.roots[epoch] = root
	c.mutex.Unlock()
	c.notify()
	return root, nil
}

func (c *computedRoots) run(ctx context.Context) {
	var lastReadEpoch protocol.Uint64
	backoff := retry.Backoff{Min: minReadDelay, Max: maxReadDelay}
	startupEnd := time.After(startupPeriod) // It is nil once it has fired.
	for ctx.Err() == nil {
		summary, changed := c.state.Watch()
		confirmedEpoch := c.getConfirmedEpoch()
		if _, exists := c.findRoot(lastReadEpoch); !exists || lastReadEpoch < confirmedEpoch {
			lastReadEpoch = confirmedEpoch
		}
		targetEpoch := summary.SealedEpoch
		if startupEnd != nil {
			targetEpoch = min(targetEpoch, summary.ResolvedEpoch+maxConcurrentReads)
		}
		if lastReadEpoch >= targetEpoch {
			select {
			case <-startupEnd:
				startupEnd = nil
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		c.deleteThrough(confirmedEpoch)
		lastEpoch := min(targetEpoch, confirmedEpoch+maxReadAhead, lastReadEpoch+maxConcurrentReads)
		if backoff.HasWaited() {
			lastEpoch = min(lastEpoch, lastReadEpoch+1) // A node that fails gets one request at a time.
		}
		if count := c.readRange(ctx, lastReadEpoch+1, lastEpoch); count > 0 {
			lastReadEpoch += count
			backoff.Reset()
			continue
		}
		backoff.Wait(ctx)
	}
}

// readRange returns the number of consecutive epochs from firstEpoch whose roots are then known.
func (c *computedRoots) readRange(ctx context.Context, firstEpoch, lastEpoch protocol.Uint64) (count protocol.Uint64) {
	var group errgroup.Group
	for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
		group.Go(func() error {
			_, err := c.refresh(ctx, epoch)
			return err
		})
	}
	_ = group.Wait() // checker.probeNode reports a lasting failure.
	for {
		if _, exists := c.findRoot(firstEpoch + count); !exists {
			return count
		}
		count++
	}
}

func (c *computedRoots) deleteThrough(lastEpoch protocol.Uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.roots, func(epoch protocol.Uint64, _ ComputedRoot) bool { return epoch <= lastEpoch })
}
