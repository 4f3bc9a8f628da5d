package witness

import (
	"context"
	"time"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// transferIdleTimeout is the time for which a task waits for transfers that are idle, or behind expectedBytesPerSecond.
const transferIdleTimeout = 800 * time.Millisecond

// hasBlocks reports whether the cache can supply the witness of a segment's first blocks.
func (s *Source) hasBlocks(segment placement.Segment, blockCount int) bool {
	return s.cache.hasLedger(segment) && len(s.cache.getSegment(segment).chunks) >= blockCount
}

// readCache returns a witness with at least blockCount blocks, or errNotCached. It first obtains missing data, unless
// a download of the whole witness would be as fast.
func (s *Source) readCache(ctx context.Context, request Request, blockCount int) (*chain.Witness, error) {
	segment := placement.Segment{Epoch: request.Epoch, Index: int(request.Segment)}
	if !request.IsBackground && !s.hasBlocks(segment, blockCount) {
		s.obtainBlocks(ctx, segment, blockCount, request.AddWork)
	}
	witness, err := s.cache.buildWitness(ctx, segment, blockCount, request.AddWork)
	if err != nil || request.IsBeforeSeal {
		return witness, err
	}
	// The request holds a slot, and a downloaded witness has the hashes too.
	ctx, cancel := context.WithTimeout(ctx, overdueDelay)
	defer cancel()
	seal := protocol.Seal{Epoch: request.Epoch, InputsRoot: request.InputsRoot}
	witness.SegmentHashes, err = s.GetSealedHashes(ctx, seal)
	if hashes := s.cache.getSegmentHashes(request.Epoch); err != nil && hashes != nil {
		witness.SegmentHashes = hashes // The caller refuses the job for its seal.
		return witness, nil
	}
	return witness, err
}

// obtainBlocks reads the last few blocks, or those of a local node, without a placer, whose window may lag behind the
// task. For all else it waits for the placer's transfers, for as long as they make progress.
func (s *Source) obtainBlocks(ctx context.Context, segment placement.Segment, blockCount int, addWork func(int)) {
	missingCount := blockCount - len(s.cache.getSegment(segment).chunks)
	if s.cache.hasLedger(segment) && (s.hasLocalNode() || missingCount <= max(1, s.layout.BlocksPerSegment/10)) {
		ctx, cancel := context.WithTimeout(ctx, overdueDelay)
		defer cancel()
		ordered := placement.Transfer{
			Object: placement.Object{Segment: segment}, BlockCount: blockCount, NodeIndex: segment.Index,
		}
		_ = s.runTransfer(ctx, ordered, addWork) // The caller downloads what is still missing.
		return
	}
	if s.hasLocalNode() || s.getLeaderWindow().CountBlocks(s.layout, segment) == 0 || !s.requestSegment(segment) {
		return
	}
	startSize, startTime := s.countReceivedBytes(), time.Now()
	lastSize, progressTime := startSize, startTime
	for !s.hasBlocks(segment, blockCount) && time.Since(progressTime) < transferIdleTimeout &&
		time.Since(startTime) < transferIdleTimeout+s.estimateTransferTime(lastSize-startSize) &&
		service.Sleep(ctx, catchUpInterval) {
		if size := s.countReceivedBytes(); size > lastSize {
			addWork(int(size - lastSize))
			lastSize, progressTime = size, time.Now()
		}
	}
}
