package rollup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// These limits keep a response at a few MiB.
const (
	ledgerChunksPerCall = 16
	epochsPerCall       = 4096
)

// confirmationTimeout ends the wait for a member that does not answer.
const confirmationTimeout = 30 * time.Second

// snapshotSource is another member of the group.
type snapshotSource struct {
	name       string
	readValues group.ValueReader
}

func (s snapshotSource) String() string { return s.name }

// installSnapshot moves the head to target, the end of an epoch whose inputs the log has.
//
// The ledger and each epoch's last block and seal come from source. The node executes the signed transactions itself,
// and checks the resulting state against the certified root. The head moves last, and what precedes it is invisible and
// equal to what execution writes, so the node can continue from its former head after an error or a crash.
func (w *writer) installSnapshot(
	ctx context.Context, source group.ValueReader, members []snapshotSource, target resolvedOutput,
) error {
	defer func() { w.batch.Reset() }()
	block, err := w.fetchCertifiedBlock(ctx, source, target)
	if err != nil {
		return err
	}
	if err := w.copyEpochs(ctx, source, members, block); err != nil {
		return err
	}
	ledger, err := w.fetchLedger(ctx, source, target.block)
	if err != nil {
		return err
	}
	if err := w.replayTransactions(ctx, source, block); err != nil {
		return err
	}
	state, err := chain.OpenState(w.store.getNode, block, ledger)
	if err != nil {
		return err
	}
	w.store.skippedBlockCount.Add(uint64(target.block - w.state.GetHead().Number))
	w.state = state
	w.bodyHashes = nil
	w.segmentHashes = nil
	w.checkpoints = nil
	w.pruneEpochs(w.store.layout.EpochOfBlock(target.block))
	w.putLedger(target.block)
	w.putEncoded([]byte{prefixCopied}, json.Marshal, target.block)
	w.putEncoded([]byte{prefixSnapshotRoot}, json.Marshal, target.certified)
	return w.commitBatch()
}

func (w *writer) fetchCertifiedBlock(
	ctx context.Context, source group.ValueReader, target resolvedOutput,
) (*chain.Block, error) {
	values, err := source(ctx, [][]byte{w.store.makeBlockKey(target.block)})
	if err != nil {
		return nil, err
	}
	block := new(chain.Block)
	if err := rlp.DecodeBytes(values[0], block); err != nil {
		return nil, err
	}
	if block.Number != target.block || block.ComputeOutputRoot() != target.root {
		return nil, fmt.Errorf("block %d has output root %s, and block %d resolved to %s",
			block.Number, block.ComputeOutputRoot(), target.block, target.root)
	}
	return block, nil
}

func (w *writer) fetchLedger(
	ctx context.Context, source group.ValueReader, block protocol.Uint64,
) (chain.Ledger, error) {
	ledger := make(chain.Ledger, 0, w.store.config.Accounts*chain.AccountSize)
	var keys [][]byte
	for offset := 0; offset < cap(ledger); offset += ledgerChunkSize {
		keys = append(keys, w.store.makeLedgerKey(block, offset))
	}
	for page := range slices.Chunk(keys, ledgerChunksPerCall) {
		chunks, err := source(ctx, page)
		if err != nil {
			return nil, err
		}
		ledger = append(ledger, slices.Concat(chunks...)...)
	}
	return ledger, nil
}

// replayTransactions stores the inclusions and the trie nodes of the blocks from the head to last.
func (w *writer) replayTransactions(ctx context.Context, source group.ValueReader, last *chain.Block) error {
	head := w.state.GetHead()
	replay := chain.NewUserAccounts(w.store.getNode, head.AccountsRoot)
	for block := head.Number; block < last.Number; {
		page, err := w.log.ReadInputs(block, last.Number)
		if err != nil {
			return err
		}
		if err := w.replayPage(ctx, source, replay, page); err != nil {
			return err
		}
		block = page.LastBlock
	}
	root, err := replay.Commit()
	if err == nil && root != last.AccountsRoot {
		return fmt.Errorf("%w: the transactions up to block %d give accounts root %s, expected %s",
			chain.ErrStateMismatch, last.Number, root, last.AccountsRoot)
	}
	return err
}

func (w *writer) replayPage(
	ctx context.Context, source group.ValueReader, replay *chain.UserAccounts, page group.Page,
) error {
	var keys [][]byte
	var blocks []*chain.Block
	messagesByBlock := map[protocol.Uint64][]*chain.Message{}
	for _, inputs := range page.Inputs {
		messages, err := w.applyTransactions(replay.ApplyMessage, inputs.GetTransactions())
		if err == nil {
			_, err = replay.Commit() // epochRebuilder needs the nodes of every block.
		}
		if err != nil {
			return err
		}
		number := protocol.Uint64(inputs.GetBlock())
		if len(messages) > 0 {
			keys = append(keys, makeKey(prefixMessages, number))
			blocks = append(blocks, &chain.Block{Number: number})
			messagesByBlock[number] = messages
		}
	}
	// The hash of a skipped block depends on its ledger, and remains only in the source's inclusions.
	values, err := source(ctx, keys)
	if err != nil {
		return err
	}
	for index, block := range blocks {
		var inclusions [1]legacyInclusion
		if err := json.Unmarshal(values[index], &inclusions); err != nil {
			return err
		}
		block.Hash = inclusions[0].BlockHash
		w.putMessages(block, messagesByBlock[block.Number])
	}
	w.putNodes(replay.TakeNodes())
	return w.commitBatch()
}

// copyEpochs stores the last block and the inputs root of each unfinished epoch up to the certified block.
// The node reports their roots as its own, so a majority of the other members must have the same values. Otherwise
// source would count twice in the majority on which monitors pause.
func (w *writer) copyEpochs(
	ctx context.Context, source group.ValueReader, members []snapshotSource, certified *chain.Block,
) error {
	lastEpoch := w.store.layout.EpochOfBlock(certified.Number)
	var keys [][]byte
	for epoch := w.store.layout.EpochOfBlock(w.state.GetHead().Number + 1); epoch <= lastEpoch; epoch++ {
		keys = append(keys, makeKey(prefixLastBlock, epoch), makeKey(prefixInputsRoot, epoch))
	}
	for page := range slices.Chunk(keys, 2*epochsPerCall) {
		values, err := source(ctx, page)
		if err != nil {
			return err
		}
		if err := confirmValues(ctx, members, page, values); err != nil {
			return err
		}
		for index, key := range page {
			w.putValue(key, values[index])
		}
		if err := w.commitBatch(); err != nil {
			return err
		}
	}
	// The host's voter signs this block's root as the parent of the next epoch, so it depends on no other member.
	copied, err := w.store.readBlock(makeKey(prefixLastBlock, lastEpoch))
	if err == nil && *copied != *certified {
		return fmt.Errorf("the copied block %d differs from the certified one", certified.Number)
	}
	return err
}

// confirmValues returns nil if a majority of members has the expected values for keys.
func confirmValues(ctx context.Context, members []snapshotSource, keys, expected [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	compareValues := func(ctx context.Context, member snapshotSource) (bool, error) {
		values, err := member.readValues(ctx, keys)
		return slices.EqualFunc(values, expected, bytes.Equal), err
	}
	isEqual, err := opstack.QueryMajorityOf(ctx, members, compareValues)
	if err == nil && !isEqual {
		return fmt.Errorf("%w: a majority of the other members has other epochs than the source", ErrChainMismatch)
	}
	return err
}
