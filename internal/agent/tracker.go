package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"arbiter/protocol"
)

const (
	// maxCheckpointsPerRead bounds one read of the rollup, so that the first epochs of a backlog are proposed while
	// the next ones are read.
	maxCheckpointsPerRead = 4096
	rollupTimeout         = 10 * time.Second
)

// ErrDiverged means that a resolved root differs from the rollup node's. Any proposal on it would be a guess.
var ErrDiverged = errors.New("the arbiter and the rollup node disagree")

// Rollup is the agent's own source of correct roots. An error means unknown, never wrong.
type Rollup interface {
	// GetEpochRoot returns the root after an epoch, or the genesis root for epoch 0.
	GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	// GetCheckpoints returns the checkpoints of 1 to count consecutive epochs.
	GetCheckpoints(ctx context.Context, firstEpoch protocol.Uint64, count int) ([][]protocol.Hash, error)
}

// View is an immutable state of a Tracker.
type View struct {
	SealedEpoch, ResolvedEpoch protocol.Uint64
	// Chain continues the resolved claim.
	Chain Chain
	// Err is why the last read of the rollup did not extend Chain.
	Err error
	// isVerified is set once the rollup node has confirmed Chain.LastRoot.
	isVerified bool
}

// IsCurrent reports whether the agent can judge every sealed epoch.
func (v *View) IsCurrent() bool { return v.isVerified && v.Chain.LastEpoch >= v.SealedEpoch }

// Tracker derives the correct chain from the arbiter's summaries and the rollup. It is safe for concurrent use.
type Tracker struct {
	rollup        Rollup
	epochsPerRead protocol.Uint64

	mutex   sync.Mutex
	view    View
	changed chan struct{}
}

// NewTracker returns a tracker whose chain starts at the resolved claim of a summary.
func NewTracker(genesis *protocol.Genesis, rollup Rollup, summary protocol.Summary) *Tracker {
	return &Tracker{
		rollup: rollup, epochsPerRead: protocol.Uint64(max(1, maxCheckpointsPerRead/genesis.SegmentCount())),
		view:    View{SealedEpoch: summary.SealedEpoch, ResolvedEpoch: summary.ResolvedEpoch, Chain: NewChain(summary)},
		changed: make(chan struct{}),
	}
}

// Watch returns the current view, and a channel that closes when it changes.
func (t *Tracker) Watch() (View, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.view, t.changed
}

// updateView calls change under the lock, and wakes the watchers if it returns true.
func (t *Tracker) updateView(change func(*View) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change(&t.view) {
		close(t.changed)
		t.changed = make(chan struct{})
	}
}

// ObserveSummary reports the arbiter's progress. An outdated summary is ignored.
func (t *Tracker) ObserveSummary(summary protocol.Summary) {
	t.updateView(func(view *View) bool {
		isNewer := summary.SealedEpoch > view.SealedEpoch || summary.ResolvedEpoch > view.ResolvedEpoch
		view.SealedEpoch = max(view.SealedEpoch, summary.SealedEpoch)
		if summary.ResolvedEpoch > view.ResolvedEpoch {
			view.ResolvedEpoch = summary.ResolvedEpoch
			if claim := view.Chain.FindClaim(summary.ResolvedEpoch); claim != nil && claim.ID == summary.ResolvedClaimID {
				view.Chain.Claims = view.Chain.GetClaimsAfter(summary.ResolvedEpoch)
			} else {
				view.Chain, view.isVerified = NewChain(summary), false
			}
		}
		return isNewer
	})
}

// Run reads the rollup whenever the chain is behind the seals, until ctx ends.
func (t *Tracker) Run(ctx context.Context) error {
	var backoff Backoff
	for ctx.Err() == nil {
		view, changed := t.Watch()
		switch {
		case view.IsCurrent():
			Receive(ctx, changed)
		case t.extendChain(ctx, view) != nil:
			backoff.Wait(ctx)
		default:
			backoff.Reset()
		}
	}
	return nil
}

func (t *Tracker) extendChain(ctx context.Context, start View) error {
	ctx, cancel := context.WithTimeout(ctx, rollupTimeout)
	defer cancel()
	var epochs [][]protocol.Hash
	var err error
	if start.isVerified {
		count := min(t.epochsPerRead, start.SealedEpoch-start.Chain.LastEpoch)
		epochs, err = t.rollup.GetCheckpoints(ctx, start.Chain.LastEpoch+1, int(count))
	} else {
		err = t.verifyLastRoot(ctx, start.Chain)
	}
	t.updateView(func(view *View) bool {
		if view.Chain.LastID != start.Chain.LastID {
			return false
		}
		if view.Err = err; err == nil {
			view.isVerified = true
			for _, checkpoints := range epochs {
				view.Chain.AppendEpoch(checkpoints)
			}
		}
		return true
	})
	return err
}

func (t *Tracker) verifyLastRoot(ctx context.Context, chain Chain) error {
	root, err := t.rollup.GetEpochRoot(ctx, chain.LastEpoch)
	if err == nil && root != chain.LastRoot {
		return fmt.Errorf("%w: epoch %d resolved to %s, but the rollup node computes %s", ErrDiverged, chain.LastEpoch, chain.LastRoot, root)
	}
	return err
}
