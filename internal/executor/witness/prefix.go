package witness

import (
	"context"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

func (s *Source) getParentBlock(request Request) protocol.Uint64 {
	return s.options.Domain.SegmentEndBlock(request.Epoch, request.Segment) - s.options.Domain.BlocksPerSegment
}

// selectPrefix returns how many blocks to obtain, and whether they are fewer than the segment's. It includes all that
// exist, so that the tasks of one segment can share them.
func (s *Source) selectPrefix(request Request) (blockCount int, isPrefix bool) {
	size, parent := s.options.Domain.BlocksPerSegment, s.getParentBlock(request)
	existingCount := min(size, max(parent, s.getAvailability().HeadBlock)-parent)
	blockCount = max(request.BlockCount, int(existingCount))
	return blockCount, request.BlockCount > 0 && blockCount < int(size)
}

// extendCache returns the first blocks of the segment that follows the cached ones, with the cache's ledger.
func (s *Source) extendCache(ctx context.Context, request Request, blockCount int) (*chain.Witness, error) {
	s.waitForPreferredNode(ctx, s.getParentBlock(request)+protocol.Uint64(blockCount))
	stored, isCached := s.epochs.Load(request.Epoch)
	if !isCached {
		return nil, errNotCached
	}
	if previous := request; previous.Segment > 0 {
		previous.Segment--
		s.waitForPrefetch(ctx, previous)
	}
	ledger, err := stored.(*epochCache).buildLedger(ctx, int(request.Segment), request.AddWork)
	if err != nil {
		return nil, err
	}
	path := chain.FormatPrefixPath(chain.FormatSegmentPath(request.Epoch, request.Segment), blockCount)
	downloads := s.newRace(object{path, chain.MaxWitnessSize}, request.IsBackground, request.AddWork)
	data, err := s.downloadWitness(ctx, downloads)
	if err != nil {
		return nil, err
	}
	witness, err := s.decodeWitness(data)
	if err != nil {
		return nil, err
	}
	witness.Ledger = ledger
	return witness, nil
}
