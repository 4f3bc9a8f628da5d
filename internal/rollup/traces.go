package rollup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// serveTraces answers an opstack.TraceQuery, which replaces one optimism_outputAtBlock for each of its blocks.
func (s *store) serveTraces(writer http.ResponseWriter, request *http.Request) {
	query, err := opstack.ParseTraceQuery(s.genesis, request.PathValue("epoch"), request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	body, err := s.encodeTraces(query)
	switch {
	case errors.Is(err, errNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(body) // The gateway buffers it.
	}
}

// encodeTraces reads the blocks within the epoch through one iterator, which is several times faster than getBlock.
func (s *store) encodeTraces(query opstack.TraceQuery) ([]byte, error) {
	seal, err := s.getSeal(query.Epoch)
	if err != nil {
		return nil, err
	}
	numbers := query.ListBlocks(s.genesis)
	body := make([]byte, common.HashLength+len(numbers)*opstack.BoundarySize)
	copy(body, seal.InputsRoot[:])
	putBoundary := func(index int, block *chain.Block) {
		target := body[common.HashLength+index*opstack.BoundarySize:]
		root := block.ComputeOutputRoot()
		copy(target, root[:])
		copy(target[common.HashLength:], block.ParentHash[:])
	}
	isEpochEnd := func(number protocol.Uint64) bool { return number%s.genesis.BlocksPerEpoch == 0 }
	for index, number := range numbers {
		if isEpochEnd(number) {
			block, err := s.getBlock(number)
			if err != nil {
				return nil, err
			}
			putBoundary(index, block)
		}
	}
	keyEpoch := s.getKeyEpoch(query.Epoch)
	readBlocks := func(iterator *pebble.Iterator) error {
		var block chain.Block
		key := makeEpochKey(keyEpoch, kindBlock, 0)
		for index, number := range numbers {
			if isEpochEnd(number) {
				continue
			}
			binary.BigEndian.PutUint64(key[len(key)-8:], uint64(number))
			isNext := iterator.Valid() && iterator.Next() && bytes.Equal(iterator.Key(), key)
			if !isNext && (!iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key)) {
				return cmp.Or(iterator.Error(), fmt.Errorf("block %d: %w", number, errPruned))
			}
			if err := rlp.DecodeBytes(iterator.Value(), &block); err != nil {
				return err
			}
			putBoundary(index, &block)
		}
		return nil
	}
	return body, s.useIterator(makeEpochKey(keyEpoch, kindBlock, 0), makeEpochKey(keyEpoch, kindBlock+1, 0), readBlocks)
}
