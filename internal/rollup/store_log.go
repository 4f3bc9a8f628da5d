package rollup

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/rollup/inputlog"
	"arbiter/protocol"
)

// maxPageSize ends a page of inputs, in stored bytes.
const maxPageSize = 1 << 20

// storedRecord is the input log's record, and the deployment under which its members were chosen.
type storedRecord struct {
	inputlog.Record
	GenesisHash protocol.Hash `json:"genesisHash"`
}

// storedTransaction is an element of a value under prefixInputs, and the matching field of an inclusion.
type storedTransaction struct {
	Encoded []byte `json:"transaction"`
}

// Save implements inputlog.Storage.
func (s *store) Save(record inputlog.Record, inputs []inputlog.BlockInputs, mustSync bool) error {
	values := map[string]any{string(prefixRecord): storedRecord{Record: record, GenesisHash: s.genesis.Hash()}}
	for _, block := range inputs {
		transactions := make([]storedTransaction, len(block.Transactions))
		for index, encoded := range block.Transactions {
			transactions[index].Encoded = encoded
		}
		values[string(makeKey(prefixInputs, block.Block))] = transactions
	}
	return s.writeJSON(values, &pebble.WriteOptions{Sync: mustSync})
}

// writeJSON stores values by key, atomically.
func (s *store) writeJSON(values map[string]any, options *pebble.WriteOptions) error {
	return s.useDatabase(func() error {
		batch := s.db.NewBatch()
		defer batch.Close()
		for key, value := range values {
			encoded, err := json.Marshal(value)
			if err != nil {
				return err
			}
			if err := batch.Set([]byte(key), encoded, nil); err != nil {
				return err
			}
		}
		return batch.Commit(options)
	})
}

// ReadInputs implements inputlog.Storage. For an executed block it returns only the included transactions, which give
// the same block.
func (s *store) ReadInputs(afterBlock, lastBlock protocol.Uint64) (inputlog.Page, error) {
	page := inputlog.Page{LastBlock: lastBlock}
	err := s.useDatabase(func() error {
		// Execution moves a block from the second prefix to the first. One iterator sees it under exactly one.
		iterator, err := s.db.NewIter(&pebble.IterOptions{UpperBound: []byte{prefixMessages + 1}})
		if err != nil {
			return err
		}
		executedErr := appendInputs(&page, iterator, prefixMessages, afterBlock)
		pendingErr := appendInputs(&page, iterator, prefixInputs, afterBlock)
		return errors.Join(executedErr, pendingErr, iterator.Close())
	})
	return page, err
}

// appendInputs adds the blocks under prefix to page. It lowers page.LastBlock if they exceed maxPageSize.
func appendInputs(page *inputlog.Page, iterator *pebble.Iterator, prefix byte, afterBlock protocol.Uint64) error {
	size := 0
	for iterator.SeekGE(makeKey(prefix, afterBlock+1)); iterator.Valid() && iterator.Key()[0] == prefix; iterator.Next() {
		inputs := inputlog.BlockInputs{Block: protocol.Uint64(binary.BigEndian.Uint64(iterator.Key()[1:]))}
		if inputs.Block > page.LastBlock {
			break
		}
		var transactions []storedTransaction
		if err := json.Unmarshal(iterator.Value(), &transactions); err != nil {
			return err
		}
		for _, transaction := range transactions {
			inputs.Transactions = append(inputs.Transactions, transaction.Encoded)
		}
		page.Inputs = append(page.Inputs, inputs)
		size += len(iterator.Value())
		if size > maxPageSize {
			page.LastBlock = inputs.Block
		}
	}
	return iterator.Error()
}
