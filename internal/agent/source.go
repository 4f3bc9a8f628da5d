package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// maxCheckpointsPerRead bounds one read of a rollup node, so that the first epochs of a backlog are proposed while
	// the next ones are read.
	maxCheckpointsPerRead = 4096
	// These bound what is read ahead of the seals. The rollup keeps growing while the arbiter has no quorum, and its
	// epochs are then sealed all at once.
	maxUnsealedEpochs      = 1024
	maxUnsealedCheckpoints = 1 << 16
	// idleReadInterval is the time between two reads of a node that has every sealed epoch.
	idleReadInterval = 500 * time.Millisecond
)

// source is what one rollup node has reported. Consecutive epochs and roots belong to one chain.
// Only the source's goroutine writes the fields, under the tracker's mutex. Other goroutines need it to read them.
type source struct {
	node RollupNode

	// epochs holds the unresolved epochs that have been read. skipJudgedEpochs leaves gaps in it.
	epochs map[protocol.Uint64]sourceEpoch
	// roots holds the root of each of those epochs, and that of the one before unless the node has pruned it.
	roots map[protocol.Uint64]protocol.Hash
	// lastEpoch is the epoch after which the next read starts.
	lastEpoch protocol.Uint64
	// unconfirmed holds epochs after lastEpoch, until the node has shown that it still has the root of lastEpoch.
	unconfirmed []opstack.FinalizedEpoch
	// unconfirmedNodeID identifies the node that has sent unconfirmed, and nodeID the one that has sent the last root.
	unconfirmedNodeID, nodeID opstack.NodeID
	// err is the failure of the last read.
	err error

	// Other goroutines also set the fields below. No epoch up to unskippableEpoch is skipped.
	isRereadDue      bool
	unskippableEpoch protocol.Uint64
}

type sourceEpoch struct {
	opstack.FinalizedEpoch
	readTime time.Time
	nodeID   opstack.NodeID
}

func newSource(node RollupNode) *source {
	return &source{
		node: node, epochs: map[protocol.Uint64]sourceEpoch{}, roots: map[protocol.Uint64]protocol.Hash{},
		err: fmt.Errorf("%w: %s has not answered yet", opstack.ErrUnknown, node),
	}
}

// restartAfter discards everything that the node has reported.
func (s *source) restartAfter(epoch protocol.Uint64) {
	clear(s.epochs)
	clear(s.roots)
	s.lastEpoch = epoch
	s.unconfirmed = nil
	s.isRereadDue = false
}

// setRoot records the root of an epoch. If that has changed, it discards the later epochs, which continued the old one.
func (s *source) setRoot(epoch protocol.Uint64, root protocol.Hash) {
	if s.checkRoot(epoch, root) != nil {
		maps.DeleteFunc(s.epochs, func(other protocol.Uint64, _ sourceEpoch) bool { return other >= epoch })
		maps.DeleteFunc(s.roots, func(other protocol.Uint64, _ protocol.Hash) bool { return other > epoch })
	}
	s.roots[epoch] = root
}

// followSource reads one node until ctx ends. Between seals it reads ahead and checks that the node still answers.
func (t *Tracker) followSource(ctx context.Context, s *source) {
	backoff := NewBackoff()
	for ctx.Err() == nil {
		view := t.trimSource(s)
		previousEpoch := s.lastEpoch
		err := t.skipJudgedEpochs(ctx, s, view.Chain)
		if err == nil {
			err = t.readSource(ctx, s, view.SealedEpoch)
		}
		t.mutex.Lock()
		s.err = err
		t.extendChain()
		isNeeded := !t.isTrueForMajority(func(other *source) bool { return other.err == nil })
		t.mutex.Unlock()
		if err != nil {
			// A seal shows that the nodes work again, and its proposal must not wait for an earlier outage's delay.
			hasNewSeal := func(current View) bool { return isNeeded && current.SealedEpoch > view.SealedEpoch }
			t.waitForView(ctx, backoff.TakeDelay(), hasNewSeal)
			if current, _ := t.Watch(); hasNewSeal(current) {
				backoff.Reset()
			}
			continue
		}
		backoff.Reset()
		if hasReadAhead := s.lastEpoch > max(previousEpoch, view.SealedEpoch); hasReadAhead {
			continue
		}
		t.waitForView(ctx, idleReadInterval, func(view View) bool {
			return view.SealedEpoch > s.lastEpoch || s.hasSkipped(view.Chain.LastEpoch+1)
		})
	}
}

func (s *source) hasSkipped(epoch protocol.Uint64) bool {
	_, hasAnswer := s.epochs[epoch]
	return !hasAnswer && epoch <= s.lastEpoch
}

// trimSource drops a source's resolved epochs, returns it to an epoch that the chain needs, and returns the view.
func (t *Tracker) trimSource(s *source) View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	resolvedEpoch := t.view.ResolvedEpoch
	// New epochs come first, so that repeated calls of Rejudge can't keep one from being judged.
	isIdle := min(s.lastEpoch, t.view.Chain.LastEpoch) >= t.view.SealedEpoch
	if s.lastEpoch < resolvedEpoch || (s.isRereadDue && isIdle) {
		s.restartAfter(resolvedEpoch)
	}
	if judgedEpoch := t.view.Chain.LastEpoch; s.hasSkipped(judgedEpoch + 1) {
		s.lastEpoch = judgedEpoch
		s.unconfirmed = nil
	}
	deleteBefore(s.epochs, resolvedEpoch+1)
	deleteBefore(s.roots, resolvedEpoch)
	return t.view
}

// readSource reads the next epochs and then the root before them. If that root is unchanged, then so are all earlier
// ones, and the new epochs continue them.
func (t *Tracker) readSource(ctx context.Context, s *source, sealedEpoch protocol.Uint64) error {
	ctx, getNodeID := opstack.TrackNodeID(ctx)
	readAheadLimit := sealedEpoch +
		protocol.Uint64(min(maxUnsealedEpochs, maxUnsealedCheckpoints/t.genesis.SegmentCount()))
	if s.unconfirmed == nil && s.lastEpoch <= readAheadLimit {
		epochs, err := s.node.GetEpochs(ctx, s.lastEpoch+1, max(1, maxCheckpointsPerRead/t.genesis.SegmentCount()))
		if err != nil && (s.lastEpoch < sealedEpoch || !errors.Is(err, opstack.ErrLagging)) {
			return err
		}
		s.unconfirmed = epochs
		s.unconfirmedNodeID = getNodeID()
	}
	root, err := s.node.GetEpochRoot(ctx, s.lastEpoch)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.nodeID = cmp.Or(getNodeID(), s.nodeID)
	earlierRoot, isKnown := s.roots[s.lastEpoch]
	switch {
	case errors.Is(err, opstack.ErrPruned):
	case errors.Is(err, opstack.ErrLagging) && s.lastEpoch > t.view.Chain.LastEpoch:
		// The node has lost blocks that no claim uses yet, and it may produce others.
		s.restartAfter(t.view.ResolvedEpoch)
		return err
	case err != nil:
		return err
	case isKnown && root != earlierRoot:
		err = fmt.Errorf("%w: %s had root %s for epoch %d and has %s",
			opstack.ErrHistoryChanged, s.node, earlierRoot, s.lastEpoch, root)
		s.restartAfter(t.view.ResolvedEpoch)
		return err
	default:
		s.roots[s.lastEpoch] = root
	}
	firstEpoch := s.lastEpoch
	for _, epoch := range s.unconfirmed {
		s.lastEpoch++
		s.setRoot(s.lastEpoch, epoch.GetRoot())
		nodeID := cmp.Or(s.unconfirmedNodeID, s.nodeID)
		s.epochs[s.lastEpoch] = sourceEpoch{FinalizedEpoch: epoch, readTime: time.Now(), nodeID: nodeID}
	}
	s.unconfirmed = nil
	t.discardIfOutvoted(firstEpoch, s.lastEpoch)
	return nil
}

// listSourceErrors returns one error for each rollup node that fails or contradicts the chain.
func (t *Tracker) listSourceErrors() (errs []error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sources {
		var err error
		for epoch := t.resolved.LastEpoch; epoch <= s.lastEpoch && err == nil && t.view.isVerified; epoch++ {
			err = t.findRootMismatch(s, epoch)
		}
		if err == nil {
			err = s.err
		}
		if err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}

// getCheckpoints returns the node's vote for an epoch. It has none unless it starts from parentRoot and, as far as it
// reports its inputs, has executed the sealed ones.
func (s *source) getCheckpoints(epoch protocol.Uint64, parentRoot, seal protocol.Hash) ([]protocol.Hash, error) {
	if err := s.checkRoot(epoch-1, parentRoot); err != nil {
		return nil, err
	}
	answer, hasAnswer := s.epochs[epoch]
	switch {
	case !hasAnswer && s.err != nil:
		return nil, s.err
	case !hasAnswer:
		return nil, fmt.Errorf("the checkpoints of epoch %d are being read from %s", epoch, s.node)
	case answer.InputsRoot != nil && *answer.InputsRoot != seal:
		return nil, fmt.Errorf("%w: %s has inputsRoot %s for epoch %d, and the seal has %s",
			ErrOtherChain, s.node, answer.InputsRoot, epoch, seal)
	}
	return answer.Checkpoints, nil
}

// checkRoot returns an error if the node has reported another root for the epoch.
func (s *source) checkRoot(epoch protocol.Uint64, expected protocol.Hash) error {
	if root, isKnown := s.roots[epoch]; isKnown && root != expected {
		return fmt.Errorf("%w: %s has root %s for epoch %d, expected %s", ErrOtherChain, s.node, root, epoch, expected)
	}
	return nil
}

func (s *source) hasLastRoot(chain Chain) bool {
	root, isKnown := s.roots[chain.LastEpoch]
	return isKnown && root == chain.LastRoot
}
