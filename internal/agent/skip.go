package agent

import (
	"context"
	"errors"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// minSkippedEpochs is the number of judged epochs that a source must lack before a request to skip them pays off.
const minSkippedEpochs = 4

// skipJudgedEpochs moves a source that is behind the chain to its end, so that the node can vote on the next epoch at
// once. A majority has reported the skipped checkpoints, and the node's root at the end commits to their blocks.
func (t *Tracker) skipJudgedEpochs(ctx context.Context, s *source, chain Chain) error {
	if !t.canSkip(s, chain) {
		return nil
	}
	root, err := s.node.GetEpochRoot(ctx, chain.LastEpoch)
	if errors.Is(err, opstack.ErrLagging) {
		return nil
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if root != chain.LastRoot {
		s.unskippableEpoch = chain.LastEpoch // Its votes against the chain must be counted.
	}
	if s.lastEpoch >= s.unskippableEpoch {
		s.lastEpoch = chain.LastEpoch
		s.unconfirmed = nil
		s.setRoot(s.lastEpoch, root)
	}
	return nil
}

// canSkip is false for a source that contradicts the chain, whose next read shows whether the node still does.
func (t *Tracker) canSkip(s *source, chain Chain) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return s.lastEpoch+minSkippedEpochs <= chain.LastEpoch && s.lastEpoch >= s.unskippableEpoch &&
		t.findRootMismatch(s, s.lastEpoch) == nil
}

// requireAllVotes makes every source read each epoch up to lastEpoch. It requires the mutex.
func (t *Tracker) requireAllVotes(lastEpoch protocol.Uint64) {
	for _, s := range t.sources {
		s.unskippableEpoch = max(s.unskippableEpoch, lastEpoch)
	}
}
