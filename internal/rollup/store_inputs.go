package rollup

import (
	"encoding/binary"
	"encoding/json"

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
	var inputs *grouppb.BlockInputs
	err := s.scanInclusions(0, protocol.Uint64(lastBlock), func(included *inclusion) bool {
		if included.Index == 0 {
			if inputs != nil && !yield(inputs) {
				inputs = nil
				return false
			}
			inputs = &grouppb.BlockInputs{Block: uint64(included.BlockNumber)}
		}
		inputs.Transactions = append(inputs.Transactions, included.Encoded)
		return true
	})
	if err == nil && inputs != nil {
		yield(inputs)
	}
	return err
}

// scanTransactions reads the blocks after afterBlock under prefixMessages or prefixInputs.
func (s *store) scanTransactions(prefix byte, afterBlock protocol.Uint64, yield func(*grouppb.BlockInputs) bool) error {
	return s.useIterator(makeKey(prefix, afterBlock+1), []byte{prefix + 1}, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			var transactions []legacyInclusion
			if err := json.Unmarshal(iterator.Value(), &transactions); err != nil {
				return err
			}
			inputs := &grouppb.BlockInputs{Block: binary.BigEndian.Uint64(iterator.Key()[1:])}
			for _, transaction := range transactions {
				inputs.Transactions = append(inputs.Transactions, transaction.Encoded)
			}
			if !yield(inputs) {
				break
			}
		}
		return nil
	})
}
