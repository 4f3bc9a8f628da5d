package opstack

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"arbiter/protocol"
)

type blockRoot struct {
	block protocol.Uint64
	root  protocol.Hash
}

// outputCache keeps the output roots of an unfinished read, and ensures that they all belong to one chain.
//
// An output root commits to its block's hash, and so to all earlier blocks. Every cached root is at or before the
// anchor, and was read after it. So if the node still has the anchor, it has replaced none of them.
type outputCache struct {
	node    *Node
	fetcher outputFetcher
	roots   map[protocol.Uint64]protocol.Hash
	// anchor is nil while roots is empty.
	anchor *blockRoot
	// nextAnchor replaces anchor once the node has confirmed anchor again.
	nextAnchor *blockRoot
	// isUnconfirmed is set if a root was read since the last confirmation of anchor.
	isUnconfirmed bool
}

func newOutputCache(node *Node) *outputCache {
	return &outputCache{node: node, fetcher: newOutputFetcher(node), roots: map[protocol.Uint64]protocol.Hash{}}
}

func (c *outputCache) clear() {
	clear(c.roots)
	c.anchor = nil
	c.nextAnchor = nil
	c.isUnconfirmed = false
}

// readRoots returns the roots of ascending finalized blocks. It repeats no request that has succeeded.
func (c *outputCache) readRoots(
	ctx context.Context, blocks []protocol.Uint64, finalizedBlock protocol.Uint64,
) ([]protocol.Hash, error) {
	if len(blocks) == 0 {
		return nil, nil
	}
	maps.DeleteFunc(c.roots, func(block protocol.Uint64, _ protocol.Hash) bool { return block < blocks[0] })
	if err := c.advanceAnchor(ctx, blocks[len(blocks)-1], finalizedBlock); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(slices.Clone(blocks), func(block protocol.Uint64) bool {
		_, isCached := c.roots[block]
		return isCached
	})
	c.isUnconfirmed = c.isUnconfirmed || len(missing) > 0
	addRoot := func(block protocol.Uint64, boundary BlockBoundary) { c.roots[block] = boundary.Root }
	if err := c.fetcher.fetchOutputs(ctx, missing, addRoot); err != nil {
		return nil, err
	}
	if c.isUnconfirmed {
		if err := c.confirmAnchor(ctx, finalizedBlock); err != nil {
			return nil, err
		}
	}
	roots := make([]protocol.Hash, len(blocks))
	for index, block := range blocks {
		roots[index] = c.roots[block]
	}
	return roots, nil
}

func (c *outputCache) advanceAnchor(ctx context.Context, block, finalizedBlock protocol.Uint64) error {
	for c.anchor == nil || c.anchor.block < block {
		if c.nextAnchor == nil {
			root, err := c.node.getOutputRoot(ctx, block)
			if err != nil {
				return err
			}
			c.nextAnchor = &blockRoot{block: block, root: root}
		}
		if err := c.confirmAnchor(ctx, finalizedBlock); err != nil {
			return err
		}
		c.anchor = c.nextAnchor
		c.nextAnchor = nil
		c.roots[c.anchor.block] = c.anchor.root
	}
	return nil
}

// confirmAnchor empties the cache and returns an error if the node no longer has the anchor.
func (c *outputCache) confirmAnchor(ctx context.Context, finalizedBlock protocol.Uint64) error {
	anchor := c.anchor
	if anchor == nil {
		return nil
	}
	root, err := c.node.getOutputRoot(ctx, anchor.block)
	switch {
	case err == nil && root != anchor.root:
		c.clear()
		return fmt.Errorf("%w: block %d had root %s and has %s", ErrHistoryChanged, anchor.block, anchor.root, root)
	case err != nil && finalizedBlock < anchor.block && !errors.Is(err, ErrLagging):
		// The node was reset to a shorter chain.
		c.clear()
		return fmt.Errorf("%w: finalized block %d is missing", ErrLagging, anchor.block)
	case err != nil && !errors.Is(err, ErrPruned):
		return err
	}
	c.isUnconfirmed = false
	return nil
}
