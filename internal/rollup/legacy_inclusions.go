package rollup

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// conversionBatchSize is the number of blocks that convertInclusions commits at once.
const conversionBatchSize = 1024

// legacyInclusion is an inclusion in format versions 1 to 3. The members still send each other this form.
type legacyInclusion struct {
	Sender      protocol.Address    `json:"sender"`
	Withdrawal  *opstack.Withdrawal `json:"withdrawal"`
	Encoded     []byte              `json:"transaction"`
	BlockNumber protocol.Uint64     `json:"blockNumber"`
	BlockHash   protocol.Hash       `json:"blockHash"`
}

// convertInclusions replaces the values under prefixMessages. Each batch is atomic, so a restart continues the work.
func (w *writer) convertInclusions(ctx context.Context) error {
	return w.store.useIterator([]byte{prefixMessages}, []byte{prefixMessages + 1}, func(blocks *pebble.Iterator) error {
		for blocks.First(); blocks.Valid(); {
			for count := 0; count < conversionBatchSize && blocks.Valid(); count++ {
				if err := w.convertBlock(blocks.Key(), blocks.Value()); err != nil {
					return err
				}
				blocks.Next()
			}
			if err := errors.Join(w.flushBatch(), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *writer) convertBlock(key, value []byte) error {
	var inclusions []legacyInclusion
	if err := json.Unmarshal(value, &inclusions); err != nil {
		return err
	}
	var block chain.Block
	var messages []*chain.Message
	for _, included := range inclusions {
		block.Number, block.Hash = included.BlockNumber, included.BlockHash
		message := &chain.Message{
			Transaction: new(types.Transaction), Sender: included.Sender, Withdrawal: included.Withdrawal,
		}
		if err := message.Transaction.UnmarshalBinary(included.Encoded); err != nil {
			return err
		}
		if message.Withdrawal != nil {
			message.WithdrawalHash = message.Withdrawal.Hash()
		}
		messages = append(messages, message)
	}
	w.putMessages(&block, messages)
	return w.batch.Delete(key, nil)
}

// encodeFirstInclusion returns a list with a block's first legacyInclusion, from which a member that installs a
// snapshot takes the block's hash.
func (s *store) encodeFirstInclusion(block protocol.Uint64) ([]byte, error) {
	first, err := s.getInclusion(makePosition(block, 0))
	if err != nil {
		return nil, err
	}
	return json.Marshal([]legacyInclusion{{Encoded: first.Encoded, BlockNumber: block, BlockHash: first.BlockHash}})
}
