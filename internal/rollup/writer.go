package rollup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// ErrChainMismatch means that the configuration, the genesis, the data directory and the arbiter's seals
// do not all describe one chain.
var ErrChainMismatch = group.ErrChainMismatch

// writer executes blocks and appends them to a store, in batches that are atomic.
type writer struct {
	store *store
	// log is set before applyLog runs.
	log   *group.Log
	state *chain.State
	// retainedEpochs is the number of completed epochs that stay provable. 0 retains all.
	retainedEpochs protocol.Uint64
	prunedEpoch    protocol.Uint64

	batch *pebble.Batch
	// batchErr holds the errors of the writes to batch. commitBatch returns it.
	batchErr error
	// commitDuration is that of the last commitBatch.
	commitDuration time.Duration
	transfers      chain.Transfers
	// bodyHashes covers the unfinished segment. segmentHashes and checkpoints cover the unfinished epoch.
	bodyHashes, segmentHashes, checkpoints []protocol.Hash
}

// openWriter writes block 0 to an empty store, or rebuilds and checks the state at the store's head.
func openWriter(ctx context.Context, store *store, retainedEpochs protocol.Uint64) (*writer, error) {
	if size := store.config.GetBulkWitnessSize(store.genesis); size > maxBulkWitnessSize {
		return nil, fmt.Errorf("chain.accounts and chain.transfers_per_block give %d bytes per segment, limit %d",
			size, maxBulkWitnessSize)
	}
	if genesis := store.genesis; genesis.AnchorBlock%genesis.BlocksPerEpoch != 0 {
		return nil, fmt.Errorf(
			"%w: the genesis has anchor block %d, expected the last block of an epoch: a multiple of %d",
			ErrChainMismatch, genesis.AnchorBlock, genesis.BlocksPerEpoch)
	}
	w := &writer{store: store, retainedEpochs: retainedEpochs, batch: store.db.NewBatch()}
	if err := w.convertInclusions(ctx); err != nil {
		return nil, err
	}
	head, err := store.readBlock([]byte{prefixHead})
	if errors.Is(err, errNotFound) {
		return w, w.writeGenesis()
	}
	if err != nil {
		return nil, err
	}
	return w, w.resumeChain(ctx, head)
}

// formatChainConfig returns the text that pins a store to its configuration.
func formatChainConfig(c *ChainConfig) []byte {
	userBalance := protocol.Hash(protocol.Amount(c.UserBalance).Bytes()).Big()
	return fmt.Appendf(nil,
		"seed=%d accounts=%d transfers_per_block=%d blocks_per_snapshot=%d funded_users=%v user_balance=%s",
		c.Seed, c.Accounts, c.TransfersPerBlock, c.BlocksPerSnapshot, c.FundedUsers, userBalance)
}

func (s *store) checkChainConfig() error {
	stored, err := s.readBytes([]byte{prefixConfig})
	if err != nil {
		return err
	}
	if configured := formatChainConfig(s.config); !bytes.Equal(stored, configured) {
		return fmt.Errorf("%w: [chain] has %s, data_dir was created with %s", ErrChainMismatch, configured, stored)
	}
	return nil
}

func (w *writer) writeGenesis() error {
	state, err := w.store.config.newGenesisState(w.store.getNode)
	if err != nil {
		return err
	}
	w.state = state
	block := state.GetHead()
	if err := checkAnchor(w.store.genesis, block); err != nil {
		return err
	}
	w.putValue([]byte{prefixConfig}, formatChainConfig(w.store.config))
	w.putEncoded(w.store.makeBlockKey(0), rlp.EncodeToBytes, block)
	w.putLedger(0)
	return w.commitBatch()
}

func (w *writer) resumeChain(ctx context.Context, head *chain.Block) error {
	if err := w.store.checkChainConfig(); err != nil {
		return err
	}
	w.store.setHead(head)
	ledger, err := w.store.rebuildLedger(ctx, head.Number)
	if err != nil {
		return err
	}
	w.state, err = chain.OpenState(w.store.getNode, head, ledger)
	if err != nil {
		return err
	}
	for number := head.Number - head.Number%w.store.genesis.BlocksPerEpoch + 1; number <= head.Number; number++ {
		block, err := w.store.getBlock(number)
		if err != nil {
			return err
		}
		w.accumulateHashes(block)
	}
	return nil
}

// applyTransactions passes the transactions to apply, and returns the valid ones.
func (w *writer) applyTransactions(apply func(*chain.Message) error, transactions [][]byte) ([]*chain.Message, error) {
	var messages []*chain.Message
	decoded, errs := chain.DecodeMessages(transactions, w.store.genesis.ChainID, runtime.GOMAXPROCS(0))
	for index, message := range decoded {
		err := errs[index]
		if err == nil {
			err = apply(message)
		}
		if err == nil {
			messages = append(messages, message)
		} else if !errors.Is(err, chain.ErrInvalidTransaction) {
			return nil, err
		}
	}
	return messages, nil
}

// appendBlock executes the next block, to which the sequencer has offered the transactions.
func (w *writer) appendBlock(transactions [][]byte) error {
	messages, err := w.applyTransactions(w.state.ApplyMessage, transactions)
	if err != nil {
		return err
	}
	w.transfers = w.store.config.generateTransfers(w.transfers, w.state.GetHead().Number+1)
	block, err := w.state.FinishBlock(w.transfers)
	if err != nil {
		return err
	}
	if err := checkAnchor(w.store.genesis, block); err != nil {
		return err
	}
	w.putEncoded(w.store.makeBlockKey(block.Number), rlp.EncodeToBytes, block)
	if len(messages) > 0 {
		w.putMessages(block, messages)
	}
	w.accumulateHashes(block)
	if w.store.findSnapshotBlock(block.Number) == block.Number {
		w.putLedger(block.Number)
	}
	if block.Number%w.store.genesis.BlocksPerEpoch == 0 {
		w.finishEpoch(w.store.layout.EpochOfBlock(block.Number))
	}
	return nil
}

// commitBatch makes the appended blocks durable, and then visible.
func (w *writer) commitBatch() error {
	start := time.Now()
	w.putNodes(w.state.TakeNodes())
	head := w.state.GetHead()
	w.putEncoded([]byte{prefixHead}, rlp.EncodeToBytes, head)
	if w.batchErr == nil {
		w.batchErr = errors.Join(w.batch.Commit(pebble.Sync), w.batch.Close())
	}
	if w.batchErr != nil {
		return fmt.Errorf("write block %d: %w", head.Number, w.batchErr)
	}
	w.batch = w.store.db.NewBatch()
	w.commitDuration = time.Since(start)
	w.store.setHead(head)
	return nil
}

func (w *writer) putNodes(nodes map[protocol.Hash][]byte) {
	for hash, node := range nodes {
		w.putValue(makeHashKey(prefixNode, hash), node)
	}
}

func (w *writer) accumulateHashes(block *chain.Block) {
	w.bodyHashes = append(w.bodyHashes, block.BodyHash)
	if block.Number%w.store.genesis.BlocksPerSegment == 0 {
		w.segmentHashes = append(w.segmentHashes, chain.HashSegment(block.Number, w.bodyHashes))
		w.checkpoints = append(w.checkpoints, block.ComputeOutputRoot())
		w.bodyHashes = w.bodyHashes[:0]
	}
}

func (w *writer) finishEpoch(epoch protocol.Uint64) {
	w.putValue(makeKey(prefixInputsRoot, epoch), chain.ComputeInputsRoot(w.segmentHashes).Bytes())
	w.putValue(makeEpochKey(epoch, kindCheckpoints, 0), protocol.HashesToBytes(w.checkpoints))
	w.putValue(makeKey(prefixCheckpoints, epoch), protocol.HashesToBytes(w.checkpoints))
	w.putValue(makeEpochKey(epoch, kindSegmentHashes, 0), protocol.HashesToBytes(w.segmentHashes))
	w.segmentHashes = w.segmentHashes[:0]
	w.checkpoints = w.checkpoints[:0]
	resolved := w.store.resolved.Load()
	if resolved == nil || w.retainedEpochs == 0 || epoch <= w.retainedEpochs {
		return
	}
	// After a wrong root, a new deployment settles the epochs from the first wrong one again.
	lastBlock := min(resolved.block, protocol.Uint64(w.store.matchedBlock.Load()))
	w.pruneEpochs(min(epoch-w.retainedEpochs, w.store.layout.EpochOfBlock(lastBlock)))
}

// pruneEpochs deletes the data under prefixEpoch up to lastEpoch. Overlapping range deletions slow Pebble's reads,
// so only the first call covers earlier epochs, which remain if retained_epochs was reduced.
func (w *writer) pruneEpochs(lastEpoch protocol.Uint64) {
	if lastEpoch <= w.prunedEpoch {
		return
	}
	err := w.batch.DeleteRange(makeKey(prefixEpoch, w.prunedEpoch+1), makeKey(prefixEpoch, lastEpoch+1), nil)
	w.prunedEpoch = lastEpoch
	w.batchErr = errors.Join(w.batchErr, err)
}

func (w *writer) putLedger(block protocol.Uint64) {
	ledger := w.state.GetLedger()
	for offset := 0; offset < len(ledger); offset += ledgerChunkSize {
		w.putValue(w.store.makeLedgerKey(block, offset), ledger[offset:min(offset+ledgerChunkSize, len(ledger))])
	}
}

func (w *writer) putEncoded(key []byte, encode func(any) ([]byte, error), value any) {
	encoded, err := encode(value)
	w.batchErr = errors.Join(w.batchErr, err)
	w.putValue(key, encoded)
}

func (w *writer) putValue(key, value []byte) {
	w.batchErr = errors.Join(w.batchErr, w.batch.Set(key, value, nil))
}
