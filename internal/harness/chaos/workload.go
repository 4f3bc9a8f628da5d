package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/history"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	userCount        = 8
	depositBatchSize = 16
)

// workload is what the clients share. The proxies record each response, so the operations ignore most errors.
type workload struct {
	*cluster
	seed  adversary.Seed
	users []*protocol.Signer
	// lastEvents maps each event kind to its latest event.
	lastEvents sync.Map
	// correctChain holds the correct claim of each epoch up to a recently sealed one. It is never nil.
	correctChain   atomic.Pointer[agent.Chain]
	orphanedClaims orphanedClaims
	// isLoneAttack limits each new epoch to one wrong claim, which nobody but the honest agents then opposes.
	isLoneAttack atomic.Bool
	// acknowledgedSendTime is the time at which a recently acknowledged submission was first sent.
	acknowledgedSendTime atomic.Int64
	// wrongTaskCount is the number of results that lying workers have reported.
	wrongTaskCount atomic.Int64
	withdrawals    withdrawals
	clients        sync.WaitGroup
}

// operation is one client's short sequence of calls. It starts on target, and may continue on any replica.
type operation struct {
	*workload
	target *host
	random *rand.Rand
}

// operations are open-loop: each starts at its interval, on each replica in turn, even if earlier ones have not ended.
var operations = []struct {
	interval time.Duration
	run      func(*operation, context.Context)
}{
	{15 * time.Millisecond, (*operation).depositFunds},
	{50 * time.Millisecond, (*operation).depositBatch},
	{100 * time.Millisecond, (*operation).withdrawFunds},
	{50 * time.Millisecond, (*operation).repeatClaim},
	{700 * time.Millisecond, (*operation).attackOverdueEpoch},
	{500 * time.Millisecond, (*operation).backCorrectClaim},
	{1700 * time.Millisecond, (*operation).attackWithBranch},
	{7 * time.Millisecond, (*operation).readState},
	{30 * time.Millisecond, (*operation).readOverHTTP},
	{100 * time.Millisecond, (*operation).readStateHashes},
}

func (c *cluster) newWorkload() *workload {
	w := &workload{cluster: c, seed: adversary.NewSeed(c.options.Seed).Derive("workload")}
	w.users = w.seed.NewIdentities(userCount)
	w.correctChain.Store(new(agent.Chain))
	return w
}

// startClients starts the users and the attackers. stop ends them and waits for them.
func (w *workload) startClients(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	for index := range operations {
		w.clients.Go(func() { w.repeatOperation(ctx, index) })
	}
	w.runClient(ctx, w.followRoots)
	w.runClient(ctx, w.followEvents)
	w.runClient(ctx, w.pollRecentRoot)
	w.runClient(ctx, w.startWithdrawals)
	if w.options.HasCombinedAttack {
		w.runClient(ctx, w.sendJunk)
	}
	if w.options.hasWorkers() {
		for _, target := range w.executors {
			w.runClient(ctx, func(ctx context.Context) error { return w.requestReceipts(ctx, target) })
			w.clients.Go(func() { w.countWorkerTasks(ctx, target) })
		}
	}
	w.clients.Go(func() { w.trackCorrectChain(ctx) })
	w.clients.Go(func() { w.recordStarvation(ctx) })
	endLoad := w.recorder.BeginPeriod(history.Period{Kind: history.PeriodLoad})
	return func() {
		endLoad()
		cancel()
		w.clients.Wait()
	}
}

// recordStarvation records each wake-up that is more than pollInterval late.
func (w *workload) recordStarvation(ctx context.Context) {
	for ctx.Err() == nil {
		expected := w.recorder.Now() + pollInterval
		time.Sleep(pollInterval)
		if now := w.recorder.Now(); now > expected+pollInterval {
			w.recorder.Add(
				history.Record{Period: &history.Period{Kind: history.PeriodStarved, Start: expected, End: now}},
			)
		}
	}
}

// runClient starts a client that fails over by itself, and so must return no error before ctx ends.
func (w *workload) runClient(ctx context.Context, run func(context.Context) error) {
	w.clients.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			w.recordFailure(fmt.Errorf("a client with failover gave up: %w", err))
		}
	})
}

// getOperationTimeout lets an operation outlast the longest pause, so that it is in flight when its replica resumes.
func (w *workload) getOperationTimeout() time.Duration { return 2 * w.window }

// repeatOperation lets started operations finish after ctx ends, so that none commits during the final reads.
func (w *workload) repeatOperation(ctx context.Context, index int) {
	seed := w.seed.Derive("operation", index)
	for count := 0; service.Sleep(ctx, operations[index].interval); count++ {
		w.clients.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), w.getOperationTimeout())
			defer cancel()
			operations[index].run(&operation{w, w.hosts[count%len(w.hosts)], seed.Derive(count).NewRandom()}, ctx)
		})
	}
}

func (w *workload) signSubmission(sender *protocol.Signer, submission protocol.Submission) *protocol.Submission {
	return adversary.MustSign(w.Domain, sender, submission).Submission
}

func (w *workload) getLastEvent(kind protocol.EventKind) protocol.Event {
	stored, _ := w.lastEvents.Load(kind)
	event, _ := stored.(protocol.Event)
	return event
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

// followEvents starts again only if a restore has made its cursor expire.
func (w *workload) followEvents(ctx context.Context) error {
	for first := protocol.Uint64(1); ; {
		err := w.followEventsFrom(ctx, first)
		restoredFirst := protocol.Uint64(w.firstEventNumber.Load())
		if protocol.GetReason(err) != protocol.ReasonCursorExpired || restoredFirst <= first {
			return err
		}
		first = restoredFirst
	}
}

func (w *workload) followEventsFrom(ctx context.Context, first protocol.Uint64) error {
	session := fmt.Sprintf("StreamEvents from %d", first)
	for update, err := range w.Client.StreamEvents(ctx, first) {
		if err != nil {
			return err
		}
		for _, event := range update.Items {
			w.lastEvents.Store(event.Kind, event)
			w.orphanedClaims.observeEvent(event)
			w.recordDelivery(history.Delivery{Session: session, Cursor: &first, Event: &event})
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
