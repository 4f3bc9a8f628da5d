package witness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	settlementPollInterval = 500 * time.Millisecond
	// settlementTimeout is the time after which prefetching continues without the arbiter's answer.
	settlementTimeout = 10 * time.Second
)

var errWrongCache = errors.New("a rollup node has supplied wrong data")

// Arbiter is the methods of client.Client that a Source uses.
type Arbiter interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetEpochs(ctx context.Context, firstEpoch protocol.Uint64, limit int) (protocol.Page[protocol.Epoch], error)
}

// pollSettlement keeps Source.settlement current until ctx ends.
func (s *Source) pollSettlement(ctx context.Context) {
	for service.Sleep(ctx, settlementPollInterval) {
		if s.getAvailability().WitnessSize >= MinPrefetchSize {
			s.settlement.Store(new(s.readSettlement(ctx)))
		}
	}
}

// readSettlement returns the last resolved epoch and those after it, or nil if the arbiter does not answer.
func (s *Source) readSettlement(ctx context.Context) []protocol.Epoch {
	ctx, cancel := context.WithTimeout(ctx, settlementTimeout)
	defer cancel()
	summary, err := s.options.Arbiter.GetSummary(ctx)
	if err != nil {
		return nil
	}
	page, err := s.options.Arbiter.GetEpochs(ctx, summary.ResolvedEpoch, 1+s.options.CacheEpochs)
	if err != nil {
		return nil
	}
	return page.Items
}

// PauseVerification leaves the cores to a task until it calls resume.
func (s *Source) PauseVerification() (resume func()) {
	s.pauseCount.Add(1)
	return func() { s.pauseCount.Add(-1) }
}

// verifyNext executes the oldest cached segment that is sealed and unverified, unless that is paused. Starting from
// the resolved root and the arbiter's seals, that finds wrong data before a job would have to replace it.
func (s *Source) verifyNext(ctx context.Context) (hasAdvanced bool, err error) {
	settlement := *s.settlement.Load()
	if len(settlement) == 0 || settlement[0].Root == nil || s.pauseCount.Load() > 0 {
		return false, nil
	}
	root := *settlement[0].Root
	for _, epoch := range settlement[1:] {
		stored, _ := s.epochs.Load(epoch.Epoch)
		cache, isCached := stored.(*epochCache)
		if !isCached || epoch.InputsRoot == nil || cache.segmentHashes.Load() == nil {
			return false, nil
		}
		verifiedCount := int(cache.verifiedCount.Load())
		if verifiedCount > 0 {
			root = cache.verifiedRoot
		}
		if verifiedCount < cache.countSegments() {
			return s.verifySegment(ctx, cache, *epoch.InputsRoot, root)
		}
		if verifiedCount < s.options.Domain.SegmentCount() {
			return false, nil
		}
	}
	return false, nil
}

// verifySegment drops the cache if its next segment is wrong, with the later epochs, which have the same origin.
// It stops when a task starts.
func (s *Source) verifySegment(
	ctx context.Context, cache *epochCache, inputsRoot, preRoot protocol.Hash,
) (isVerified bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	segment := protocol.Uint64(cache.verifiedCount.Load())
	genesis := &s.options.Domain.Genesis
	var postRoot protocol.Hash
	witness, err := s.readCache(ctx, Request{Epoch: cache.epoch, Segment: segment, AddWork: func(int) {}})
	if err == nil {
		err = witness.CheckInputs(genesis, protocol.Seal{Epoch: cache.epoch, InputsRoot: inputsRoot}, segment)
	}
	if err == nil {
		span := chain.Span{Epoch: cache.epoch, Segment: segment, End: len(witness.Bodies), PreRoot: preRoot}
		err = witness.ExecuteSpan(ctx, genesis, span, func(block *chain.Block) {
			postRoot = block.ComputeOutputRoot()
			if s.pauseCount.Load() > 0 {
				cancel()
			}
		})
	}
	switch {
	case errors.Is(err, context.Canceled):
		return false, nil
	case err != nil:
		s.dropEpochs(func(epoch protocol.Uint64) bool { return epoch >= cache.epoch })
		return false, fmt.Errorf("%w for epoch %d segment %d: %w", errWrongCache, cache.epoch, segment, err)
	}
	cache.verifiedRoot = postRoot
	cache.verifiedCount.Add(1)
	return true, nil
}

// CountVerifiedSegments returns the number of cached segments that are known to be correct.
func (s *Source) CountVerifiedSegments() int {
	count := 0
	for _, cache := range s.epochs.Range {
		count += int(cache.(*epochCache).verifiedCount.Load())
	}
	return count
}
