package agent

import (
	"context"
	"maps"
	"sync"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// RollupNode is one of the agent's own sources of correct roots. An error means unknown, never wrong.
// *opstack.Node implements it.
type RollupNode interface {
	GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	GetEpochs(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]opstack.FinalizedEpoch, error)
	String() string
}

// arbiterReader is the queries that a Tracker makes itself.
type arbiterReader interface {
	getEpochs(ctx context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Epoch, error)
	getClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error)
	getCheckpoints(ctx context.Context, id protocol.Hash) ([]protocol.Hash, error)
	getChildClaims(
		ctx context.Context, parent protocol.Hash, cursor protocol.Uint64, limit int,
	) (protocol.Page[protocol.Claim], error)
	// findCertifiedRoot returns nil unless the root of the epoch is known to have a valid certificate.
	findCertifiedRoot(ctx context.Context, epoch protocol.Uint64) *protocol.Root
	getRules(ctx context.Context) (protocol.Rules, error)
}

// position is a point in the arbiter's history. Neither count falls, except through a restore.
type position struct{ eventCount, submissionCount protocol.Uint64 }

// Tracker derives the correct chain from the arbiter's progress and the rollup nodes. It is safe for concurrent use.
//
// Each rollup node has a goroutine of its own, so none waits for another. Five more read the seals, the rules and
// certificates, verify the resolved roots and watch for rival claims. Whichever learns something calls extendChain
// under the mutex. No I/O holds the mutex.
type Tracker struct {
	// Executors is nil unless the agent is a prover. Set it before Agent.Run.
	Executors Executors

	genesis *protocol.Genesis
	arbiter arbiterReader
	sources []*source

	mutex   sync.Mutex
	view    View
	changed chan struct{}
	// resolved is the empty chain that ends at the resolved claim.
	resolved Chain
	// confirmedClaimID is the last resolved claim that was in the chain, or whose certificate has been read.
	confirmedClaimID protocol.Hash
	position         position
	// configVersion is the newest version that the arbiter has reported. view.Rules may be older.
	configVersion protocol.Uint64
	// seals holds inputs roots of unresolved epochs.
	seals map[protocol.Uint64]protocol.Hash
	// nowMs and frozenUntilMs are those of the last summary.
	nowMs, frozenUntilMs protocol.Uint64
	// historyErr is the result of the last comparison of resolved roots. Once the tracker runs, only the goroutine of
	// that comparison writes it and record.
	historyErr error
	record     HistoryRecord
	// historyDeadline is when the chain stops waiting for that comparison. It is zero unless the chain waits.
	historyDeadline time.Time
	// resetCount rises when the comparisons of resolved roots must be repeated.
	resetCount uint64
}

func newTracker(genesis *protocol.Genesis, arbiter arbiterReader, nodes []RollupNode, start protocol.Summary) *Tracker {
	t := &Tracker{genesis: genesis, arbiter: arbiter, changed: make(chan struct{})}
	for _, node := range nodes {
		t.sources = append(t.sources, newSource(node))
	}
	t.view.Rules = new(genesis.GetInitialRules())
	t.seals = map[protocol.Uint64]protocol.Hash{}
	t.replaceHistory(start)
	return t
}

// Watch returns the current view, and a channel that closes when a field other than Err changes.
func (t *Tracker) Watch() (View, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.view, t.changed
}

// RecordBacking sets View.BackedEpoch and View.Refusal, unless the generation of the proposed claims has ended.
func (t *Tracker) RecordBacking(generation uint64, backedEpoch protocol.Uint64, refusal error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if generation == t.view.Generation {
		t.view.BackedEpoch = max(t.view.BackedEpoch, backedEpoch)
		t.view.Refusal = refusal
		t.notifyWatchers()
	}
}

// Rejudge reads the unresolved epochs from every node again, because a receipt contradicts the claim of epoch. The
// generation ends only if a majority then contradicts the chain too: one executor's key outvotes no node.
func (t *Tracker) Rejudge(epoch protocol.Uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requireAllVotes(epoch)
	for _, s := range t.sources {
		if t.view.ResolvedEpoch < epoch && epoch <= s.lastEpoch {
			s.isRereadDue = true
		}
	}
}

// Reset discards the seals, the chain and its backing, because the arbiter has lost something that it had accepted.
func (t *Tracker) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.discardConclusions()
}

// run keeps the view current until ctx ends.
func (t *Tracker) run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, s := range t.sources {
		tasks.Go(func() { t.followSource(ctx, s) })
	}
	tasks.Go(func() { t.repeatAfterChanges(ctx, t.loadSeals) })
	tasks.Go(func() { t.repeatAfterChanges(ctx, t.loadRules) })
	tasks.Go(func() { t.repeatAfterChanges(ctx, (&historyCheck{tracker: t}).verifyRoots) })
	tasks.Go(func() { t.opposeRivals(ctx) })
	tasks.Go(func() { t.pollCertificates(ctx) })
	tasks.Wait()
	return ctx.Err()
}

// repeatAfterChanges calls step at once, after each change of the view, and after each failure, until ctx ends.
func (t *Tracker) repeatAfterChanges(ctx context.Context, step func(context.Context) error) {
	backoff := NewBackoff()
	for ctx.Err() == nil {
		_, changed := t.Watch()
		if err := step(ctx); err != nil {
			backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		Receive(ctx, changed)
	}
}

// waitForView returns once the view satisfies condition, or after timeout.
func (t *Tracker) waitForView(ctx context.Context, timeout time.Duration, condition func(View) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		view, changed := t.Watch()
		if condition(view) || !Receive(ctx, changed) {
			return
		}
	}
}

// The methods below require the mutex.

func (t *Tracker) notifyWatchers() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// discardChain starts a new generation at the resolved claim.
func (t *Tracker) discardChain() {
	t.view.Generation++
	t.view.Chain = t.resolved
	t.view.BackedEpoch = t.view.ResolvedEpoch
	t.view.Refusal = nil
	t.view.isVerified = false
	t.notifyWatchers()
}

func (t *Tracker) discardConclusions() {
	t.resetCount++
	clear(t.seals)
	t.discardChain()
}

// deleteBefore deletes the values of the epochs before firstEpoch.
func deleteBefore[T any](values map[protocol.Uint64]T, firstEpoch protocol.Uint64) {
	maps.DeleteFunc(values, func(epoch protocol.Uint64, _ T) bool { return epoch < firstEpoch })
}
