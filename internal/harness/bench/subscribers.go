package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/protocol"
)

const (
	// subscriberFailoverTimeout suits a wallet. The bridge client keeps the default, with its frequent heartbeats.
	subscriberFailoverTimeout = 30 * time.Second
	// subscriberBatchSize is the number of subscribers that connect at once.
	subscriberBatchSize = 250
)

// delivery records when the clients had the verified root of one epoch.
type delivery struct {
	// firstTime and lastTime cover the bridge client and all subscribers, as does receiverCount.
	bridgeTime, firstTime, lastTime time.Time
	receiverCount                   int
}

// deliveries is safe for concurrent use.
type deliveries struct {
	receiverCount int
	resolvedEpoch atomic.Uint64

	mutex  sync.Mutex
	epochs []delivery
}

func (d *deliveries) recordDelivery(epoch protocol.Uint64, isBridge bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delivery := &d.epochs[epoch]
	delivery.lastTime = time.Now()
	if delivery.receiverCount++; delivery.receiverCount == 1 {
		delivery.firstTime = delivery.lastTime
		d.resolvedEpoch.Store(uint64(epoch))
	}
	if isBridge {
		delivery.bridgeTime = delivery.lastTime
	}
}

func (d *deliveries) getDelivery(epoch protocol.Uint64) delivery {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.epochs[epoch]
}

// getResolvedEpoch returns the highest epoch that any client has received.
func (d *deliveries) getResolvedEpoch() protocol.Uint64 {
	return protocol.Uint64(d.resolvedEpoch.Load())
}

func (d *deliveries) waitForReceivers(ctx context.Context, epoch protocol.Uint64, count int) error {
	return cluster.WaitUntil(ctx, func() (bool, error) { return d.getDelivery(epoch).receiverCount >= count, nil })
}

// waitForEpoch returns once all clients have the epoch's root or ctx has ended.
func (d *deliveries) waitForEpoch(ctx context.Context, epoch protocol.Uint64) {
	_ = d.waitForReceivers(ctx, epoch, d.receiverCount) // The caller finds the missing deliveries.
}

// startSubscribers returns once the bridge client and every subscriber has received the genesis root.
func (r *runner) startSubscribers(ctx context.Context, background *cluster.Background) error {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	r.deliveries = &deliveries{receiverCount: r.Subscribers + 1, epochs: make([]delivery, r.epochCount+1)}
	background.Go(func(ctx context.Context) { r.followRoots(ctx, r.cluster.NewClient(0, nil), true) })
	// Each stream has its own connection, and the streams of one client share its cache of verified certificates.
	clients := make([]*client.Client, min(r.Replicas, r.Subscribers))
	for index := range clients {
		clients[index] = r.cluster.NewClientWith(index, client.Options{FailoverTimeout: subscriberFailoverTimeout})
		background.Go(func(ctx context.Context) { junk.SubscribeWithoutReading(ctx, r.cluster.URLs[index]) })
	}
	for index := range r.Subscribers {
		background.Go(func(ctx context.Context) { r.followRoots(ctx, clients[index%len(clients)], false) })
		if err := r.deliveries.waitForReceivers(ctx, 0, index-subscriberBatchSize); err != nil {
			return fmt.Errorf("connect subscriber %d (each needs a file descriptor): %w", index, err)
		}
	}
	return r.deliveries.waitForReceivers(ctx, 0, r.deliveries.receiverCount)
}

func (r *runner) followRoots(ctx context.Context, subscriber *client.Client, isBridge bool) {
	for root, err := range subscriber.StreamRoots(ctx, 0) {
		if err == nil && root.Epoch <= protocol.Uint64(r.epochCount) {
			r.deliveries.recordDelivery(root.Epoch, isBridge)
		}
		if err == nil {
			err = r.verifyRoot(&root)
		}
		if err != nil && (ctx.Err() == nil || root.Epoch > 0) {
			r.violations.Addf("a subscriber failed: %v", err)
		}
	}
}

func (r *runner) recordSubscriberDelay(epoch protocol.Uint64, delivery delivery) {
	if missingCount := r.deliveries.receiverCount - delivery.receiverCount; missingCount > 0 {
		r.violations.Addf("%d subscribers did not receive epoch %d", missingCount, epoch)
	}
	r.report.MaxSubscriberDelayMs = max(r.report.MaxSubscriberDelayMs, measure.ToMilliseconds(delivery.lastTime.Sub(delivery.firstTime)))
}
