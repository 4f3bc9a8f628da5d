package witness

import (
	"context"
	"errors"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/rollup/chain"
)

// derivation is a stored ledger, and the chunks that advance it to a segment.
type derivation struct {
	ledger extent
	chunks []extent
}

// findDerivation returns errNotCached unless the ledger before the segment can be derived.
func (c *cache) findDerivation(segment placement.Segment) (derivation, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	epoch := c.epochs[segment.Epoch]
	if epoch == nil {
		return derivation{}, errNotCached
	}
	stored, isDerivable := epoch.inventory.FindLedger(c.layout, segment.Index)
	if !isDerivable {
		return derivation{}, errNotCached
	}
	found := derivation{ledger: epoch.segments[stored].ledger}
	for index := stored; index < segment.Index; index++ {
		found.chunks = append(found.chunks, epoch.segments[index].chunks...)
	}
	return found, nil
}

// buildLedger passes the size of each piece that it reads to addWork.
func (d derivation) buildLedger(ctx context.Context, addWork func(int)) (chain.Ledger, error) {
	ledger := chain.Ledger(chain.MakeBuffer(d.ledger.size))
	if err := d.ledger.readInto(ledger); err != nil {
		return nil, err
	}
	addWork(d.ledger.size)
	var buffer []byte
	for _, chunk := range d.chunks {
		if len(buffer) < chunk.size {
			buffer = make([]byte, chunk.size)
		}
		if err := errors.Join(ctx.Err(), chunk.readInto(buffer)); err != nil {
			return nil, err
		}
		if err := ledger.ApplyChunk(buffer[:chunk.size]); err != nil {
			return nil, err
		}
		addWork(chunk.size)
	}
	return ledger, nil
}

// buildWitness returns a witness without SegmentHashes. It has all cached blocks, and at least blockCount.
func (c *cache) buildWitness(
	ctx context.Context, segment placement.Segment, blockCount int, addWork func(int),
) (*chain.Witness, error) {
	cached := c.getSegment(segment)
	found, err := c.findDerivation(segment)
	if err != nil || len(cached.chunks) < blockCount {
		return nil, errNotCached
	}
	witness := &chain.Witness{Parent: cached.parent}
	buffer := chain.MakeBuffer(sumSizes(cached.chunks))
	for _, chunk := range cached.chunks {
		if err := chunk.readInto(buffer); err != nil {
			return nil, err
		}
		body, err := chain.DecodeBody(buffer[:chunk.size])
		if err != nil {
			return nil, err
		}
		witness.Bodies, buffer = append(witness.Bodies, body), buffer[chunk.size:]
		addWork(chunk.size)
	}
	witness.Ledger, err = found.buildLedger(ctx, addWork)
	return witness, err
}

// storeNextLedger stores one derived ledger for the segments from first on, and reports whether it has.
//
// A segment gets a ledger once the chunks since the last are as large as that, so ledgers take about half of the cache
// and a task replays at most a ledger's size. An epoch's last segment always gets one, because a validity proof waits
// for its tasks. These ledgers only save time, so they displace nothing.
func (c *cache) storeNextLedger(ctx context.Context, first placement.Segment) bool {
	for segment := first; segment.Index < c.layout.SegmentCount; segment.Index++ {
		found, err := c.findDerivation(segment)
		if err != nil || len(c.getSegment(segment).chunks) == 0 || c.getSize()+int64(found.ledger.size) > c.maxSize {
			return false
		}
		isLast := segment.Index == c.layout.SegmentCount-1
		if sumSizes(found.chunks) >= found.ledger.size || (isLast && len(found.chunks) > 0) {
			ledger, err := found.buildLedger(ctx, func(int) {})
			return err == nil && c.addLedger(segment, ledger) == nil
		}
	}
	return false
}

// hasLedger reports whether the ledger before a segment can be derived.
func (c *cache) hasLedger(segment placement.Segment) (isDerivable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch := c.epochs[segment.Epoch]; epoch != nil {
		_, isDerivable = epoch.inventory.FindLedger(c.layout, segment.Index)
	}
	return isDerivable
}
