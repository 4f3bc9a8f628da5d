package rollup

import (
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// inclusion is the stored record of a signed transaction in a block.
type inclusion struct {
	chain.Message
	// Encoded is the transaction in binary. Its JSON form cannot be decoded for every transaction that a user can sign.
	Encoded     []byte          `json:"transaction"`
	BlockNumber protocol.Uint64 `json:"blockNumber"`
	BlockHash   protocol.Hash   `json:"blockHash"`
	Index       uint            `json:"index"`
	LogIndex    uint            `json:"logIndex"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (i *inclusion) UnmarshalJSON(data []byte) error {
	type fields inclusion
	if err := json.Unmarshal(data, (*fields)(i)); err != nil {
		return err
	}
	i.Transaction = new(types.Transaction)
	return i.Transaction.UnmarshalBinary(i.Encoded)
}

func (w *writer) putMessages(block *chain.Block, messages []*chain.Message) {
	var inclusions []inclusion
	var logCount uint
	for index, message := range messages {
		encoded, err := message.Transaction.MarshalBinary()
		w.batchErr = errors.Join(w.batchErr, err)
		included := inclusion{
			Message: *message, Encoded: encoded, BlockNumber: block.Number, BlockHash: block.Hash, Index: uint(index),
			LogIndex: logCount,
		}
		inclusions = append(inclusions, included)
		w.putEncoded(makeHashKey(prefixTransaction, message.Transaction.Hash()), json.Marshal, included)
		if message.Withdrawal != nil {
			w.putEncoded(makeHashKey(prefixTransaction, message.Withdrawal.Hash()), json.Marshal, included)
			logCount++
		}
	}
	w.putEncoded(makeKey(prefixMessages, block.Number), json.Marshal, inclusions)
}

// getInclusions returns the signed transactions of a block that is not after the head.
func (s *store) getInclusions(block protocol.Uint64) (inclusions []*inclusion, err error) {
	err = s.readJSON(makeKey(prefixMessages, block), &inclusions)
	return inclusions, err
}

// findInclusion looks up a transaction hash or a withdrawal hash. It returns nil if there is none.
func (s *store) findInclusion(hash protocol.Hash) (found *inclusion, err error) {
	err = s.readJSON(makeHashKey(prefixTransaction, hash), &found)
	if err != nil || found == nil || found.BlockNumber > s.head.Load().Number {
		return nil, err
	}
	return found, nil
}

// readJSON leaves target unchanged if key is absent.
func (s *store) readJSON(key []byte, target any) error {
	decode := func(value []byte) error { return json.Unmarshal(value, target) }
	if err := s.readValue(key, decode); !errors.Is(err, errNotFound) {
		return err
	}
	return nil
}
