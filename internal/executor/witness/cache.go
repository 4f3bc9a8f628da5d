package witness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

var errNotCached = errors.New("the segment is not cached")

// extent is a range of an epoch's file.
type extent struct {
	offset int64
	size   int
}

type cachedSegment struct {
	// encoding is the segment's witness without its ledger.
	encoding extent
	// ledger is the ledger before the segment. Its size is 0 if it has to be derived from an earlier segment's.
	ledger extent
}

// epochCache holds the first segments of an epoch in one append-only file. The file is unlinked, so it needs neither a
// format nor a clean-up.
type epochCache struct {
	epoch         protocol.Uint64
	segmentCount  int
	file          *os.File
	firstLedger   extent
	segmentHashes atomic.Pointer[[]protocol.Hash]
	// verifiedCount is the number of leading segments that have been executed against the seal.
	verifiedCount atomic.Int64
	// mutex guards the slice segments, whose elements never change.
	mutex    sync.Mutex
	segments []cachedSegment

	// The prefetching goroutine owns the remaining fields. ledger is the ledger after the last of segments.
	ledger chain.Ledger
	// storedLedger is the copy of ledger in the file. Its size is 0 if there is none.
	storedLedger extent
	fileSize     int64
	// replaySize is the size of the segments since the last stored ledger.
	replaySize int
	// verifiedRoot is the root after the verified segments.
	verifiedRoot protocol.Hash
}

func newEpochCache(
	directory string, epoch protocol.Uint64, segmentCount int, ledger chain.Ledger,
) (*epochCache, error) {
	if err := ledger.CheckSize(); err != nil {
		return nil, fmt.Errorf("%w for epoch %d: %w", errWrongCache, epoch, err)
	}
	file, err := os.CreateTemp(directory, "epoch-")
	if err != nil {
		return nil, err
	}
	cache := &epochCache{epoch: epoch, segmentCount: segmentCount, file: file, ledger: ledger}
	if err := errors.Join(os.Remove(file.Name()), cache.storeLedger()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	cache.firstLedger = cache.storedLedger
	return cache, nil
}

func (c *epochCache) listSegments() []cachedSegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.segments
}

func (c *epochCache) countSegments() int { return len(c.listSegments()) }

// appendSegment stores the next segment, and then prepares for the following one while jobs can already use this one.
//
// It stores the ledger whenever the segments since the last copy are as large as the ledger, so that copies take about
// half of the file and a job replays at most a ledger's size. The last segment always has a copy, because a validity
// proof waits for its job.
func (c *epochCache) appendSegment(encoding []byte) error {
	witness, err := chain.DecodeWitness(encoding)
	if err != nil {
		return err
	}
	stored, err := c.appendData(encoding)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.segments = append(c.segments, cachedSegment{encoding: stored, ledger: c.storedLedger})
	c.mutex.Unlock()

	missingCount := c.segmentCount - c.countSegments()
	if missingCount == 0 {
		c.ledger = nil
		return nil
	}
	applyTransfers(c.ledger, witness)
	c.storedLedger = extent{}
	c.replaySize += len(encoding)
	if c.replaySize < len(c.ledger) && missingCount > 1 {
		return nil
	}
	return c.storeLedger()
}

// storeLedger leaves the cache usable if it fails, unless the cache is empty.
func (c *epochCache) storeLedger() error {
	stored, err := c.appendData(c.ledger)
	if err != nil {
		return err
	}
	c.storedLedger = stored
	c.replaySize = 0
	return nil
}

func (c *epochCache) appendData(data []byte) (extent, error) {
	stored := extent{offset: c.fileSize, size: len(data)}
	if _, err := c.file.WriteAt(data, stored.offset); err != nil {
		return extent{}, fmt.Errorf("write to cache_dir: %w", err)
	}
	c.fileSize += int64(len(data))
	return stored, nil
}

// buildWitness returns a witness without SegmentHashes.
func (c *epochCache) buildWitness(ctx context.Context, index int, addWork func(int)) (*chain.Witness, error) {
	segments := c.listSegments()
	if index >= len(segments) {
		return nil, errNotCached
	}
	witness, err := c.readSegment(segments[index], chain.MakeBuffer(segments[index].encoding.size))
	if err != nil {
		return nil, err
	}
	addWork(segments[index].encoding.size)
	witness.Ledger, err = c.buildLedger(ctx, index, addWork)
	return witness, err
}

// buildLedger returns the ledger before a cached segment, or before the first one that is not cached.
func (c *epochCache) buildLedger(ctx context.Context, index int, addWork func(int)) (chain.Ledger, error) {
	segments := c.listSegments()
	if index > len(segments) {
		return nil, errNotCached
	}
	first, stored := index, c.firstLedger
	for ; first > 0; first-- {
		if first < len(segments) && segments[first].ledger.size > 0 {
			stored = segments[first].ledger
			break
		}
	}
	ledger := chain.Ledger(chain.MakeBuffer(stored.size))
	if _, err := c.file.ReadAt(ledger, stored.offset); err != nil {
		return nil, fmt.Errorf("read from cache_dir: %w", err)
	}
	var buffer []byte
	for _, segment := range segments[first:index] {
		if len(buffer) < segment.encoding.size {
			buffer = chain.MakeBuffer(segment.encoding.size)
		}
		witness, err := c.readSegment(segment, buffer[:segment.encoding.size])
		if err = errors.Join(ctx.Err(), err); err != nil {
			return nil, err
		}
		applyTransfers(ledger, witness)
		addWork(segment.encoding.size)
	}
	return ledger, nil
}

// readSegment returns a witness that shares memory with buffer, which has the size of the segment's encoding.
func (c *epochCache) readSegment(segment cachedSegment, buffer []byte) (*chain.Witness, error) {
	if _, err := c.file.ReadAt(buffer, segment.encoding.offset); err != nil {
		return nil, fmt.Errorf("read from cache_dir: %w", err)
	}
	return chain.DecodeWitness(buffer)
}

func applyTransfers(ledger chain.Ledger, witness *chain.Witness) {
	for _, body := range witness.Bodies {
		ledger.Apply(body.Transfers)
	}
}
