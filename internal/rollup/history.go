package rollup

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	messages, err := s.listMessages(parentBlock+1, lastBlock)
	for index := 0; err == nil && index < len(messages); index++ {
		number := parentBlock + 1 + protocol.Uint64(index)
		body := s.rebuildBody(number, messages[index])
		if selected.hasStarts {
			body.Start, err = s.buildBlockStart(number, messages[index])
		}
		witness.Bodies = append(witness.Bodies, body)
	}
	if err == nil && !selected.hasStarts {
		witness.Nodes, err = chain.CollectNodes(s.getNode, parent.AccountsRoot, slices.Concat(messages...))
	}
	return witness, err
}

// listMessages returns the executed messages of each block from firstBlock to lastBlock, which is not after the head.
func (s *store) listMessages(firstBlock, lastBlock protocol.Uint64) (messages [][]*chain.Message, decodeErr error) {
	messages = make([][]*chain.Message, lastBlock+1-firstBlock)
	err := s.scanInclusions(firstBlock, lastBlock, func(included *inclusion) bool {
		var message *chain.Message
		message, decodeErr = included.decodeMessage()
		messages[included.BlockNumber-firstBlock] = append(messages[included.BlockNumber-firstBlock], message)
		return decodeErr == nil
	})
	return messages, errors.Join(err, decodeErr)
}

func (s *store) rebuildBody(block protocol.Uint64, messages []*chain.Message) chain.Body {
	body := chain.Body{Transfers: s.config.generateTransfers(nil, block)}
	for _, message := range messages {
		body.Transactions = append(body.Transactions, message.Transaction)
	}
	return body
}

// buildBlockStart returns the Body.Start of a produced, retained block with messages.
func (s *store) buildBlockStart(block protocol.Uint64, messages []*chain.Message) (*chain.BlockStart, error) {
	parent, err := s.getBlock(block - 1)
	if err != nil {
		return nil, err
	}
	nodes, err := chain.CollectNodes(s.getNode, parent.AccountsRoot, messages)
	return &chain.BlockStart{AccountsRoot: parent.AccountsRoot, Nodes: nodes}, err
}
