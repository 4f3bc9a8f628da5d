package witness

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	pollInterval = 100 * time.Millisecond
	// retryInterval follows a failed prefetch, such as on a full disk.
	retryInterval = 2 * time.Second
	// maxWrongCacheDelay limits the repeated downloads if no node has the correct data.
	maxWrongCacheDelay = time.Minute
	// A request waits for the prefetch if that lacks at most maxAwaitedSegments, which are smaller than one witness,
	// and is neither idle for prefetchIdleTimeout nor that far behind expectedBytesPerSecond.
	maxAwaitedSegments  = 3
	prefetchIdleTimeout = 800 * time.Millisecond
	// maxCatchUpDelay is about the time that a full-size segment takes from another host.
	maxCatchUpDelay = 500 * time.Millisecond
	// MinPrefetchSize is the witness size below which a download at the time of the job costs only milliseconds.
	MinPrefetchSize = 256 << 10
)

func (s *Source) prefetchEpochs(ctx context.Context) {
	defer s.dropEpochs(func(protocol.Uint64) bool { return true })
	for ctx.Err() == nil {
		s.waitForUrgentDownloads(ctx)
		hasAdvanced, err := s.prefetchNext(ctx)
		if !hasAdvanced && (err == nil || errors.Is(err, errNotFound)) {
			hasAdvanced, err = s.verifyNext(ctx)
		}
		if err != nil && !errors.Is(err, errNotFound) && ctx.Err() == nil {
			s.options.Logger.Warn("prefetching failed, so jobs may have to download their data", "error", err)
			s.downloader.preferred.Add(1)
			service.Sleep(ctx, retryInterval)
		} else if !hasAdvanced {
			service.Sleep(ctx, pollInterval)
		}
		if errors.Is(err, errWrongCache) {
			service.Sleep(ctx, min(time.Duration(s.wrongCacheCount)*retryInterval, maxWrongCacheDelay))
			s.wrongCacheCount++
			s.resetPreferredNode()
		}
	}
}

// resetPreferredNode selects the first node, which is on the executor's host if any is. Each wrong cache moves that
// choice on by one, regardless of the current preference, because the cache may have had several origins.
func (s *Source) resetPreferredNode() { s.downloader.preferred.Store(s.wrongCacheCount) }

// prefetchNext downloads at most one object, for the oldest unresolved epoch that lacks one. That epoch's dispute is
// the first to delay settlement.
func (s *Source) prefetchNext(ctx context.Context) (hasAdvanced bool, err error) {
	availability := s.getAvailability()
	if availability.WitnessSize < MinPrefetchSize {
		return false, nil
	}
	lastEpoch := availability.ResolvedEpoch + protocol.Uint64(s.options.CacheEpochs)
	// One epoch of slack keeps a node that lags behind the last one from costing the newest epoch.
	s.dropEpochs(func(epoch protocol.Uint64) bool { return epoch <= availability.ResolvedEpoch || epoch > lastEpoch+1 })
	domain := s.options.Domain
	headEpoch := domain.EpochOfBlock(availability.HeadBlock)
	for epoch := availability.ResolvedEpoch + 1; epoch <= min(lastEpoch, headEpoch); epoch++ {
		stored, isStarted := s.epochs.Load(epoch)
		cache, _ := stored.(*epochCache)
		switch {
		case !isStarted:
			err = s.startEpoch(ctx, epoch)
		case cache.countSegments() == domain.SegmentCount() && cache.segmentHashes.Load() != nil:
			continue
		case cache.countSegments() == domain.SegmentCount():
			err = s.loadSegmentHashes(ctx, cache)
		case domain.SegmentEndBlock(epoch, protocol.Uint64(cache.countSegments())) > availability.HeadBlock:
			return false, nil
		default:
			err = s.extendEpoch(ctx, cache)
		}
		return err == nil, err
	}
	return false, nil
}

func (s *Source) startEpoch(ctx context.Context, epoch protocol.Uint64) error {
	s.resetPreferredNode()
	s.waitForPreferredNode(ctx, s.options.Domain.EpochEndBlock(epoch-1))
	target := object{chain.FormatLedgerPath(epoch), chain.MaxAccounts * chain.AccountSize}
	ledger, err := s.newRace(target, true, func(int) {}).downloadNext(ctx)
	if err != nil {
		return err
	}
	cache, err := newEpochCache(s.options.CacheDirectory, epoch, s.options.Domain.SegmentCount(), ledger)
	if err != nil {
		return err
	}
	s.epochs.Store(epoch, cache)
	return nil
}

func (s *Source) extendEpoch(ctx context.Context, cache *epochCache) error {
	segment := protocol.Uint64(cache.countSegments())
	s.waitForPreferredNode(ctx, s.options.Domain.SegmentEndBlock(cache.epoch, segment))
	target := object{chain.FormatSegmentPath(cache.epoch, segment), chain.MaxWitnessSize}
	encoding, err := s.newRace(target, true, func(size int) { s.prefetchedSize.Add(int64(size)) }).downloadNext(ctx)
	if err == nil {
		err = s.checkValueCount(encoding)
	}
	if err != nil {
		return err
	}
	return cache.appendSegment(encoding)
}

func (s *Source) loadSegmentHashes(ctx context.Context, cache *epochCache) error {
	target := s.describeSegmentHashes(cache.epoch)
	data, err := s.newRace(target, true, func(int) {}).downloadNext(ctx)
	if err != nil {
		return err
	}
	hashes, err := decodeSegmentHashes(target, data)
	if err == nil {
		cache.segmentHashes.CompareAndSwap(nil, &hashes) // A job may have stored hashes that match the seal.
	}
	return err
}

// waitForPreferredNode waits up to maxCatchUpDelay for a node that is less than one segment before block. Otherwise
// every host's download would go to the node that executes blocks first, and cross its link.
func (s *Source) waitForPreferredNode(ctx context.Context, block protocol.Uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpDelay)
	defer cancel()
	preferred := s.nodes[int(s.downloader.preferred.Load())%len(s.nodes)]
	poll := *preferred.lastPoll.Load()
	for poll.err == nil {
		head := poll.availability.HeadBlock
		if head >= block || head+s.options.Domain.BlocksPerSegment <= block || !service.Sleep(ctx, pollInterval/10) {
			return
		}
		poll.availability, poll.err = preferred.readAvailability(ctx, s.options.Domain.GenesisHash)
	}
}

// waitForPrefetch returns once a segment that is about to be cached is cached, or the prefetch is too slow.
func (s *Source) waitForPrefetch(ctx context.Context, request Request) {
	stored, isStarted := s.epochs.Load(request.Epoch)
	if !isStarted {
		return
	}
	startSize, startTime := s.prefetchedSize.Load(), time.Now()
	lastSize, progressTime := startSize, startTime
	for time.Since(progressTime) < prefetchIdleTimeout &&
		time.Since(startTime) < prefetchIdleTimeout+s.estimateTransferTime(lastSize-startSize) {
		missingCount := int(request.Segment) + 1 - stored.(*epochCache).countSegments()
		if missingCount <= 0 || missingCount > maxAwaitedSegments || !service.Sleep(ctx, pollInterval/10) {
			return
		}
		if size := s.prefetchedSize.Load(); size > lastSize {
			request.AddWork(int(size - lastSize))
			lastSize = size
			progressTime = time.Now()
		}
	}
}

// dropEpochs deletes the selected epochs. A job that is reading one gets an error, and downloads its witness.
func (s *Source) dropEpochs(isSelected func(protocol.Uint64) bool) {
	for epoch, cache := range s.epochs.Range {
		if isSelected(epoch.(protocol.Uint64)) {
			s.epochs.Delete(epoch)
			_ = cache.(*epochCache).file.Close()
		}
	}
}
