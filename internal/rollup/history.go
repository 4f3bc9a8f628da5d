package rollup

import (
	"context"
	"fmt"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// ledgerChunkSize is the size of the values into which a ledger snapshot is split.
const ledgerChunkSize = 256 << 10

// findSnapshotBlock returns the last block, up to block, after which the ledger is stored.
// Each epoch starts with a snapshot, so it stays provable when earlier epochs are pruned.
func (s *store) findSnapshotBlock(block protocol.Uint64) protocol.Uint64 {
	return block - block%s.genesis.BlocksPerEpoch%protocol.Uint64(s.config.BlocksPerSnapshot)
}

// rebuildLedger returns the ledger after block. It replays transfers, without hashing, on the preceding snapshot.
func (s *store) rebuildLedger(ctx context.Context, block protocol.Uint64) (chain.Ledger, error) {
	snapshotBlock := s.findSnapshotBlock(block)
	ledger := make(chain.Ledger, s.config.Accounts*chain.AccountSize)
	for offset := 0; offset < len(ledger); offset += ledgerChunkSize {
		err := s.readValue(s.makeLedgerKey(snapshotBlock, offset), func(chunk []byte) error {
			copy(ledger[offset:], chunk)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("ledger snapshot of block %d: %w", snapshotBlock, markPruned(err))
		}
	}
	s.replayTransfers(ctx, ledger, snapshotBlock, block)
	return ledger, ctx.Err()
}

// replayTransfers advances ledger from parentBlock to lastBlock, unless ctx ends first.
func (s *store) replayTransfers(ctx context.Context, ledger chain.Ledger, parentBlock, lastBlock protocol.Uint64) {
	var transfers chain.Transfers
	for number := parentBlock + 1; number <= lastBlock && ctx.Err() == nil; number++ {
		transfers = s.config.generateTransfers(transfers, number)
		ledger.Apply(transfers)
	}
}

// buildSegment returns the witness of produced, retained blocks, without its ledger and its segment hashes.
func (s *store) buildSegment(selected selection) (*chain.Witness, error) {
	parentBlock := s.genesis.SegmentEndBlock(selected.epoch, selected.segment) - s.genesis.BlocksPerSegment
	lastBlock := parentBlock + selected.blockCount
	if lastBlock > s.head.Load().Number {
		return nil, fmt.Errorf("block %d: %w", lastBlock, errNotProduced)
	}
	parent, err := s.getBlock(parentBlock)
	if err != nil {
		return nil, err
	}
	witness := &chain.Witness{Parent: *parent}
	for number := parent.Number + 1; number <= lastBlock; number++ {
		body, err := s.rebuildBody(number)
		if err != nil {
			return nil, err
		}
		witness.Bodies = append(witness.Bodies, body)
	}
	return witness, witness.CollectNodes(s.getNode, s.genesis.ChainID)
}

func (s *store) rebuildBody(block protocol.Uint64) (chain.Body, error) {
	body := chain.Body{Transfers: s.config.generateTransfers(nil, block)}
	inclusions, err := s.getInclusions(block)
	for _, included := range inclusions {
		body.Transactions = append(body.Transactions, included.Transaction)
	}
	return body, err
}
