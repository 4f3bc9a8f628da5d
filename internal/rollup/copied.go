package rollup

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// isCopied reports whether a block up to the head may have come from a snapshot instead of the node's own execution.
func (s *store) isCopied(block protocol.Uint64) (bool, error) {
	var lastCopiedBlock protocol.Uint64
	err := s.readJSON([]byte{prefixCopied}, &lastCopiedBlock)
	return block > 0 && block <= lastCopiedBlock, err
}

// isRebuilt reports whether epochRebuilder has executed the epoch of block, from the previous epoch's last block.
func (s *store) isRebuilt(block protocol.Uint64) bool {
	_, err := s.readBytes(makeKey(prefixRebuilt, s.layout.EpochOfBlock(block)))
	return err == nil
}

// initializeCopied writes prefixCopied to a store that lacks it. Format version 2 stored a skipped epoch exactly like
// a pruned one, so every pruned epoch of a node that has been in a group counts as copied.
func (s *store) initializeCopied() error {
	if _, err := s.readBytes([]byte{prefixCopied}); !errors.Is(err, errNotFound) {
		return err
	}
	_, err := s.readBytes([]byte{prefixMarker})
	hasBeenInGroup := !errors.Is(err, errNotFound)
	bounds := pebble.IterOptions{LowerBound: []byte{prefixEpoch}, UpperBound: []byte{prefixEpoch + 1}}
	iterator, err := s.db.NewIter(&bounds)
	if err != nil {
		return err
	}
	var lastCopiedBlock protocol.Uint64
	if hasBeenInGroup && iterator.First() {
		firstRetainedEpoch := protocol.Uint64(binary.BigEndian.Uint64(iterator.Key()[1:]))
		lastCopiedBlock = s.layout.EpochEndBlock(firstRetainedEpoch - 1)
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	return s.writeJSON(prefixCopied, lastCopiedBlock)
}
