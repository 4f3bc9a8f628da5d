package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// subscriberFailoverTimeout suits a wallet.
	subscriberFailoverTimeout = 30 * time.Second
	// subscriberBatchSize is the number of subscribers that connect at once.
	subscriberBatchSize = 250
	// bridgeRetryInterval applies while a bridge is restarting.
	bridgeRetryInterval = 5 * time.Millisecond
)

// delivery records when the clients had the verified root of one epoch.
type delivery struct {
	// firstTime and lastTime cover the bridge and all subscribers, as does receiverCount.
	bridgeTime, firstTime, lastTime time.Time
	receiverCount                   int
	// acceptedTime is when a bridge first reported that it had the root.
	acceptedTime time.Time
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
	if isBridge && !delivery.bridgeTime.IsZero() {
		return // Of several bridges, the first to accept a root can release its withdrawals.
	}
	receivedTime := time.Now()
	if isBridge {
		receivedTime = cmp.Or(delivery.acceptedTime, receivedTime)
		delivery.bridgeTime = receivedTime
	}
	delivery.receiverCount++
	if delivery.receiverCount == 1 || receivedTime.Before(delivery.firstTime) {
		delivery.firstTime = receivedTime
	}
	if receivedTime.After(delivery.lastTime) {
		delivery.lastTime = receivedTime
	}
	d.resolvedEpoch.Store(max(d.resolvedEpoch.Load(), uint64(epoch)))
}

// recordAcceptance notes that a bridge has every root up to lastEpoch on its disk.
func (d *deliveries) recordAcceptance(lastEpoch protocol.Uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for epoch := min(int(lastEpoch), len(d.epochs)-1); epoch > 0 && d.epochs[epoch].acceptedTime.IsZero(); epoch-- {
		d.epochs[epoch].acceptedTime = now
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

// startSubscribers returns once every subscriber has received the genesis root.
func (r *runner) startSubscribers(ctx context.Context, background *cluster.Background) error {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	r.deliveries = &deliveries{receiverCount: r.Subscribers + 1, epochs: make([]delivery, r.getLastEpoch()+1)}
	for _, url := range r.cluster.GetNetwork().GetBridgeURLs() {
		bridgeClient, err := bridge.NewClient(url)
		if err != nil {
			return err
		}
		background.Go(func(ctx context.Context) { r.followBridge(ctx, bridgeClient) })
		background.Go(func(ctx context.Context) { r.timeBridge(ctx, bridgeClient) })
	}
	// Each stream has its own connection, and the streams of one client share its cache of verified certificates.
	clients := make([]*client.Client, min(r.Replicas, r.Subscribers))
	for index := range clients {
		clients[index] = r.cluster.NewClientWith(index, client.Options{FailoverTimeout: subscriberFailoverTimeout})
		endpoint := junk.Endpoint{URL: r.cluster.URLs[index], TLS: r.cluster.TLS}
		background.Go(func(ctx context.Context) { junk.SubscribeWithoutReading(ctx, endpoint) })
	}
	for index := range r.Subscribers {
		background.Go(func(ctx context.Context) { r.followRoots(ctx, clients[index%len(clients)]) })
		if err := r.deliveries.waitForReceivers(ctx, 0, index-subscriberBatchSize); err != nil {
			return fmt.Errorf("connect subscriber %d (each needs a file descriptor): %w", index, err)
		}
	}
	return r.deliveries.waitForReceivers(ctx, 0, r.Subscribers)
}

// timeBridge follows only the bridge's last epoch. followBridge makes a call for each root, so after a burst its own
// times would mostly measure those calls.
func (r *runner) timeBridge(ctx context.Context, bridgeClient *bridge.Client) {
	for epoch := r.firstEpoch; epoch <= r.getLastEpoch() && ctx.Err() == nil; {
		_, _ = bridgeClient.WaitForRoot(ctx, epoch) // The status shows whether it has succeeded.
		status, err := bridgeClient.GetStatus(ctx)
		if err != nil || status.Epoch < epoch {
			service.Sleep(ctx, bridgeRetryInterval)
			continue
		}
		r.deliveries.recordAcceptance(status.Epoch)
		epoch = status.Epoch + 1
	}
}

// followBridge verifies each measured root that a running bridge has on its disk, and records its delivery.
func (r *runner) followBridge(ctx context.Context, bridgeClient *bridge.Client) {
	for epoch := r.firstEpoch; epoch <= r.getLastEpoch(); epoch++ {
		var held bridge.HeldRoot
		err := service.WaitUntil(ctx, bridgeRetryInterval, func() (err error) {
			held, err = bridgeClient.WaitForRoot(ctx, epoch)
			return err
		})
		if err != nil {
			return // The round reports the missing root.
		}
		r.deliveries.recordDelivery(epoch, true)
		if err := r.verifyRoot(&held.Root); err != nil {
			r.violations.Addf("the bridge accepted a %v", err)
		}
	}
}

func (r *runner) followRoots(ctx context.Context, subscriber *client.Client) {
	for root, err := range subscriber.StreamRoots(ctx, 0) {
		if err == nil && root.Epoch <= r.getLastEpoch() {
			r.deliveries.recordDelivery(root.Epoch, false)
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
	delayMs := measure.ToMilliseconds(delivery.lastTime.Sub(delivery.firstTime))
	r.report.MaxSubscriberDelayMs = max(r.report.MaxSubscriberDelayMs, delayMs)
}
