package witness

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

var (
	errNotCached = errors.New("the segment is not cached")
	errFull      = errors.New("the cache has no space")
)

// cache holds chunks and ledgers that have matched a manifest. Its files have at most maxSize bytes together. It is
// safe for concurrent use.
type cache struct {
	layout    placement.Layout
	directory string
	maxSize   int64

	// mutex guards the following fields, and those of the epochs. It is not held during a read or a write.
	mutex  sync.Mutex
	epochs map[protocol.Uint64]*cachedEpoch
	size   int64
}

// cachedEpoch is one append-only file. The file is unlinked, so it needs neither a format nor a clean-up.
type cachedEpoch struct {
	file     *os.File
	size     int64
	segments map[int]cachedSegment
	// inventory describes segments. It is replaced, and never modified.
	inventory     placement.EpochInventory
	segmentHashes []protocol.Hash
}

type cachedSegment struct {
	parent chain.Block
	// chunks has those of the first blocks. Its elements never change.
	chunks []extent
	// ledger is the ledger before the segment. Its size is 0 if it is not stored.
	ledger extent
}

// extent is a range of an epoch's file. A read fails once the epoch has been dropped.
type extent struct {
	file   *os.File
	offset int64
	size   int
}

func (e extent) readInto(buffer []byte) error {
	if _, err := e.file.ReadAt(buffer[:e.size], e.offset); err != nil {
		return fmt.Errorf("read from the cache: %w", err)
	}
	return nil
}

func sumSizes(extents []extent) (size int) {
	for _, stored := range extents {
		size += stored.size
	}
	return size
}

func (c *cache) getSegment(segment placement.Segment) cachedSegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch := c.epochs[segment.Epoch]; epoch != nil {
		return epoch.segments[segment.Index]
	}
	return cachedSegment{}
}

func (c *cache) getInventory() placement.Inventory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	inventory := make(placement.Inventory, len(c.epochs))
	for number, epoch := range c.epochs {
		inventory[number] = epoch.inventory
	}
	return inventory
}

func (c *cache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// addChunk stores the chunk of a segment's block, unless it is not the next one.
func (c *cache) addChunk(segment placement.Segment, parent chain.Block, blockIndex int, chunk []byte) error {
	return c.addData(segment, chunk, func(cached *cachedSegment, stored extent) {
		if len(cached.chunks) == blockIndex {
			cached.parent, cached.chunks = parent, append(cached.chunks, stored)
		}
	})
}

func (c *cache) addLedger(segment placement.Segment, ledger chain.Ledger) error {
	return c.addData(segment, ledger, func(cached *cachedSegment, stored extent) { cached.ledger = stored })
}

// addData writes data, and then calls record with the mutex held. Every error is an errFull.
func (c *cache) addData(segment placement.Segment, data []byte, record func(*cachedSegment, extent)) error {
	epoch, stored, err := c.reserveExtent(segment.Epoch, len(data))
	if err != nil {
		return err
	}
	_, err = stored.file.WriteAt(data, stored.offset)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if epoch.size == stored.offset+int64(stored.size) && c.epochs[segment.Epoch] == epoch {
			epoch.size, c.size = stored.offset, c.size-int64(stored.size)
		}
		return fmt.Errorf("%w: %w", errFull, err)
	}
	cached := epoch.segments[segment.Index]
	record(&cached, stored)
	epoch.segments[segment.Index] = cached
	epoch.updateInventory(c.layout)
	return nil
}

// checkSpace returns errFull unless size more bytes of an epoch fit once all later epochs are dropped.
func (c *cache) checkSpace(number protocol.Uint64, size int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkSpaceLocked(number, size)
}

func (c *cache) checkSpaceLocked(number protocol.Uint64, size int) error {
	requiredSize, earlierCount := int64(size), 0
	for other, epoch := range c.epochs {
		if other <= number {
			requiredSize += epoch.size
		}
		if other < number {
			earlierCount++
		}
	}
	if requiredSize > c.maxSize || earlierCount >= placement.MaxEpochCount {
		return fmt.Errorf("%w for %d bytes of epoch %d: its limits are %d bytes and %d epochs",
			errFull, size, number, c.maxSize, placement.MaxEpochCount)
	}
	return nil
}

// reserveExtent drops the latest epochs as far as the data needs their space.
func (c *cache) reserveExtent(number protocol.Uint64, size int) (*cachedEpoch, extent, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkSpaceLocked(number, size); err != nil {
		return nil, extent{}, err
	}
	epoch := c.epochs[number]
	for c.size+int64(size) > c.maxSize || (epoch == nil && len(c.epochs) >= placement.MaxEpochCount) {
		c.dropEpochLocked(slices.Max(slices.Collect(maps.Keys(c.epochs))))
	}
	if epoch == nil {
		file, err := os.CreateTemp(c.directory, "epoch-")
		if err == nil {
			if err = os.Remove(file.Name()); err != nil {
				_ = file.Close()
			}
		}
		if err != nil {
			return nil, extent{}, fmt.Errorf("%w: %w", errFull, err)
		}
		epoch = &cachedEpoch{file: file, segments: map[int]cachedSegment{}}
		c.epochs[number] = epoch
	}
	stored := extent{file: epoch.file, offset: epoch.size, size: size}
	epoch.size += int64(size)
	c.size += int64(size)
	return epoch, stored, nil
}

func (e *cachedEpoch) updateInventory(layout placement.Layout) {
	var inventory placement.EpochInventory
	for index := range layout.SegmentCount {
		cached := e.segments[index]
		if cached.ledger.size > 0 {
			inventory.Ledgers = append(inventory.Ledgers, index)
		}
		start, last := index*layout.BlocksPerSegment, len(inventory.Blocks)-1
		switch {
		case len(cached.chunks) == 0:
		case last >= 0 && inventory.Blocks[last].End == start:
			inventory.Blocks[last].End += len(cached.chunks)
		default:
			inventory.Blocks = append(inventory.Blocks, placement.Range{Start: start, End: start + len(cached.chunks)})
		}
	}
	e.inventory = inventory
}

// dropEpochs deletes the selected epochs. A task that is reading one gets an error, and downloads its witness.
func (c *cache) dropEpochs(isSelected func(protocol.Uint64) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for number := range c.epochs {
		if isSelected(number) {
			c.dropEpochLocked(number)
		}
	}
}

// dropEpochLocked closes the file without the mutex, because that waits until the kernel has freed its pages.
func (c *cache) dropEpochLocked(number protocol.Uint64) {
	epoch := c.epochs[number]
	c.size -= epoch.size
	delete(c.epochs, number)
	go epoch.file.Close()
}

// getSegmentHashes returns the unverified result of setSegmentHashes, or nil.
func (c *cache) getSegmentHashes(number protocol.Uint64) []protocol.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch := c.epochs[number]; epoch != nil {
		return epoch.segmentHashes
	}
	return nil
}

// setSegmentHashes has no effect if nothing of the epoch is cached.
func (c *cache) setSegmentHashes(number protocol.Uint64, hashes []protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch := c.epochs[number]; epoch != nil {
		epoch.segmentHashes = hashes
	}
}
