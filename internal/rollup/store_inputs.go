package rollup

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// writeJSON durably stores a value under a key of one byte.
func (s *store) writeJSON(key byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.useDatabase(func() error { return s.db.Set([]byte{key}, encoded, pebble.Sync) })
}

// GetHead implements group.Chain.
func (s *store) GetHead() opstack.BlockID {
	head := s.head.Load()
	return opstack.BlockID{Hash: head.Hash, Number: uint64(head.Number)}
}

// ScanInputs implements group.Chain. The included transactions give the same block as the offered ones.
func (s *store) ScanInputs(lastBlock uint64, yield func(*grouppb.BlockInputs) bool) error {
	return s.scanTransactions(prefixMessages, 0, func(inputs *grouppb.BlockInputs) bool {
		return inputs.GetBlock() <= lastBlock && yield(inputs)
	})
}

// scanTransactions reads the blocks after afterBlock under prefixMessages or prefixInputs.
func (s *store) scanTransactions(prefix byte, afterBlock protocol.Uint64, yield func(*grouppb.BlockInputs) bool) error {
	return s.useDatabase(func() error {
		bounds := pebble.IterOptions{LowerBound: makeKey(prefix, afterBlock+1), UpperBound: []byte{prefix + 1}}
		iterator, err := s.db.NewIter(&bounds)
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			var transactions []struct {
				Encoded []byte `json:"transaction"`
			}
			if err := json.Unmarshal(iterator.Value(), &transactions); err != nil {
				return errors.Join(err, iterator.Close())
			}
			inputs := &grouppb.BlockInputs{Block: binary.BigEndian.Uint64(iterator.Key()[1:])}
			for _, transaction := range transactions {
				inputs.Transactions = append(inputs.Transactions, transaction.Encoded)
			}
			if !yield(inputs) {
				break
			}
		}
		return iterator.Close()
	})
}
