package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/history"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	userCount = 8
	// operationTimeout lets an operation outlast the longest pause, so that it is in flight when its replica resumes.
	operationTimeout = 2 * window
)

// workload is what the clients share. The proxies record each response, so the operations ignore most errors.
type workload struct {
	*cluster
	seed  adversary.Seed
	users []*protocol.Signer
	// lastEvents maps each event kind to its latest event.
	lastEvents sync.Map
	// latestCorrect is the correct claim of a recently sealed epoch.
	latestCorrect atomic.Pointer[protocol.Propose]
	clients       sync.WaitGroup
}

// operation is one client's short sequence of calls. It starts on target, and may continue on any replica.
type operation struct {
	*workload
	target *host
	random *rand.Rand
}

// operations are open-loop: each starts at its interval, on each replica in turn, whether or not earlier ones have ended.
var operations = []struct {
	interval time.Duration
	run      func(*operation, context.Context)
}{
	{15 * time.Millisecond, (*operation).depositFunds},
	{100 * time.Millisecond, (*operation).withdrawFunds},
	{500 * time.Millisecond, (*operation).backCorrectClaim},
	{1700 * time.Millisecond, (*operation).attackWithBranch},
	{7 * time.Millisecond, (*operation).readState},
	{30 * time.Millisecond, (*operation).readOverHTTP},
	{100 * time.Millisecond, (*operation).readStateHashes},
}

// startWorkload starts the clients and the attackers. stop ends them and waits for them.
func (c *cluster) startWorkload(ctx context.Context, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	w := &workload{cluster: c, seed: adversary.NewSeed(seed).Derive("workload")}
	w.users = w.seed.NewIdentities(userCount)
	random := w.seed.NewRandom()
	attack := adversary.SybilOptions{
		Arbiter: c.Client, Custodian: c.Custodian, GetCheckpoints: c.getCheckpoints, Seed: seed,
		IdentitiesPerEpoch: 1 + random.IntN(3), RootsPerIdentity: 1 + random.IntN(2),
	}
	w.clients.Go(func() { adversary.RunSybil(ctx, attack) })
	for index, kind := range operations {
		w.clients.Go(func() { w.repeatOperation(ctx, w.seed.Derive("operation", index), kind.interval, kind.run) })
	}
	for _, follow := range []func(context.Context) error{w.followRoots, w.followEvents, w.pollRecentRoot} {
		w.clients.Go(func() {
			if err := follow(ctx); ctx.Err() == nil {
				c.recordFailure(fmt.Errorf("a client with failover gave up: %w", err))
			}
		})
	}
	w.clients.Go(func() { w.trackCorrectChain(ctx) })
	endLoad := c.recorder.BeginPeriod(history.Period{Kind: history.PeriodLoad})
	return func() {
		endLoad()
		cancel()
		w.clients.Wait()
	}
}

// repeatOperation lets started operations finish after ctx ends, so that none commits during the final reads.
func (w *workload) repeatOperation(ctx context.Context, seed adversary.Seed, interval time.Duration, run func(*operation, context.Context)) {
	for count := 0; service.Sleep(ctx, interval); count++ {
		w.clients.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
			defer cancel()
			run(&operation{w, w.replicas[count%len(w.replicas)], seed.Derive(count).NewRandom()}, ctx)
		})
	}
}

func (c *cluster) getCheckpoints(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
	epochs, err := c.rollupClient.GetCheckpoints(ctx, epoch, 1)
	if err != nil {
		return nil, err
	}
	return epochs[0], nil
}

func (w *workload) getLastEvent(kind protocol.EventKind) protocol.Event {
	stored, _ := w.lastEvents.Load(kind)
	event, _ := stored.(protocol.Event)
	return event
}

func (w *workload) trackCorrectChain(ctx context.Context) {
	parent, epoch := w.Domain.GenesisHash, protocol.Uint64(1)
	for service.Sleep(ctx, pollInterval) {
		if epoch > w.getLastEvent(protocol.EventSealed).Epoch {
			continue
		}
		if checkpoints, err := w.getCheckpoints(ctx, epoch); err == nil {
			w.latestCorrect.Store(&protocol.Propose{Parent: parent, Checkpoints: checkpoints})
			parent, epoch = protocol.ComputeClaimID(parent, checkpoints), epoch+1
		}
	}
}

// The three functions below record what the Go client returns, which spans the replicas that it fails over between.

func (w *workload) recordDelivery(delivery history.Delivery) {
	delivery.Time = w.recorder.Now()
	w.recorder.Add(history.Record{Delivery: &delivery})
}

func (w *workload) followRoots(ctx context.Context) error {
	for root, err := range w.Client.StreamRoots(ctx, 0) {
		if err != nil {
			return err
		}
		w.recordDelivery(history.Delivery{Session: "StreamRoots", Cursor: new(protocol.Uint64), Root: &root})
	}
	return nil
}

func (w *workload) followEvents(ctx context.Context) error {
	for update, err := range w.Client.StreamEvents(ctx, 1) {
		if err != nil {
			return err
		}
		for _, event := range update.Items {
			w.lastEvents.Store(event.Kind, event)
			w.recordDelivery(history.Delivery{Session: "StreamEvents", Cursor: new(protocol.Uint64(1)), Event: &event})
		}
	}
	return nil
}

func (w *workload) pollRecentRoot(ctx context.Context) error {
	for service.Sleep(ctx, 2*pollInterval) {
		root, err := w.Client.GetRecentRoot(ctx)
		if err != nil {
			return err
		}
		w.recordDelivery(history.Delivery{Session: "GetRecentRoot", Root: &root})
	}
	return nil
}
