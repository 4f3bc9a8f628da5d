package rollup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// position is a transaction's block number and index. Positions sort as bytes in the order of the chain.
type position [12]byte

func makePosition(block protocol.Uint64, index uint) (p position) {
	binary.BigEndian.PutUint64(p[:], uint64(block))
	binary.BigEndian.PutUint32(p[8:], uint32(index))
	return p
}

func (p position) getBlock() protocol.Uint64 { return protocol.Uint64(binary.BigEndian.Uint64(p[:])) }

func (p position) makeInclusionKey() []byte { return append([]byte{prefixInclusion}, p[:]...) }

func (p position) makeAddressKey(prefix byte, address protocol.Address) []byte {
	key := make([]byte, 0, 1+len(address)+len(p))
	return append(append(append(key, prefix), address[:]...), p[:]...)
}

// inclusion is the stored record of a signed transaction in a block, in RLP. It has everything that takes long to
// derive from the transaction.
type inclusion struct {
	BlockNumber     protocol.Uint64
	BlockHash       protocol.Hash
	Index, LogIndex uint
	Hash            protocol.Hash
	Sender          protocol.Address
	Encoded         []byte
	// Withdrawal is nil for a payment.
	Withdrawal *storedWithdrawal `rlp:"nil"`
}

type storedWithdrawal struct {
	Hash                   protocol.Hash
	Target                 protocol.Address
	Nonce, Value, GasLimit uint256.Int
	Data                   []byte
}

func (i *inclusion) getPosition() position { return makePosition(i.BlockNumber, i.Index) }

// getWithdrawal returns nil for a payment.
func (i *inclusion) getWithdrawal() *opstack.Withdrawal {
	stored := i.Withdrawal
	if stored == nil {
		return nil
	}
	return &opstack.Withdrawal{
		Nonce: hexutil.U256(stored.Nonce), Sender: i.Sender, Target: stored.Target,
		Value: protocol.AmountFromBytes(stored.Value.Bytes32()), GasLimit: hexutil.U256(stored.GasLimit),
		Data: stored.Data,
	}
}

// decodeMessage returns the executed message, without recovering its sender again.
func (i *inclusion) decodeMessage() (*chain.Message, error) {
	message := &chain.Message{Transaction: new(types.Transaction), Sender: i.Sender, Withdrawal: i.getWithdrawal()}
	if i.Withdrawal != nil {
		message.WithdrawalHash = i.Withdrawal.Hash
	}
	return message, message.Transaction.UnmarshalBinary(i.Encoded)
}

// putMessages writes the inclusions of a block's executed messages, and their indexes.
func (w *writer) putMessages(block *chain.Block, messages []*chain.Message) {
	var logCount uint
	for index, message := range messages {
		encoded, err := message.Transaction.MarshalBinary()
		w.batchErr = errors.Join(w.batchErr, err)
		included := &inclusion{
			BlockNumber: block.Number, BlockHash: block.Hash, Index: uint(index), LogIndex: logCount,
			Hash: message.Transaction.Hash(), Sender: message.Sender, Encoded: encoded,
		}
		at := included.getPosition()
		if withdrawal := message.Withdrawal; withdrawal != nil {
			included.Withdrawal = &storedWithdrawal{
				Hash: message.WithdrawalHash, Target: withdrawal.Target, Nonce: uint256.Int(withdrawal.Nonce),
				Value: *uint256.MustFromBig(message.Transaction.Value()), GasLimit: uint256.Int(withdrawal.GasLimit),
				Data: withdrawal.Data,
			}
			w.putValue(makeHashKey(prefixTransaction, message.WithdrawalHash), at[:])
			w.putValue(at.makeAddressKey(prefixSender, withdrawal.Sender), nil)
			w.putValue(at.makeAddressKey(prefixTarget, withdrawal.Target), nil)
			logCount++
		}
		w.putValue(makeHashKey(prefixTransaction, included.Hash), at[:])
		w.putEncoded(at.makeInclusionKey(), rlp.EncodeToBytes, included)
	}
}

// scanInclusions calls visit for the signed transactions of the blocks from firstBlock to lastBlock, in order, until
// it returns false. lastBlock is not after the head. visit must not read the store.
func (s *store) scanInclusions(firstBlock, lastBlock protocol.Uint64, visit func(*inclusion) bool) error {
	lowerBound, upperBound := makeKey(prefixInclusion, firstBlock), makeKey(prefixInclusion, lastBlock+1)
	return s.useIterator(lowerBound, upperBound, func(iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			included := new(inclusion)
			if err := rlp.DecodeBytes(iterator.Value(), included); err != nil || !visit(included) {
				return err
			}
		}
		return nil
	})
}

// getInclusions returns the signed transactions of a block that is not after the head.
func (s *store) getInclusions(block protocol.Uint64) (inclusions []*inclusion, err error) {
	err = s.scanInclusions(block, block, func(included *inclusion) bool {
		inclusions = append(inclusions, included)
		return true
	})
	return inclusions, err
}

func (s *store) getInclusion(at position) (*inclusion, error) {
	included := new(inclusion)
	return included, s.readValue(at.makeInclusionKey(), func(value []byte) error {
		return rlp.DecodeBytes(value, included)
	})
}

// visitInclusions calls visit for the inclusion at each of positions, until it returns false.
func (s *store) visitInclusions(positions []position, visit func(*inclusion) bool) error {
	for _, at := range positions {
		if included, err := s.getInclusion(at); err != nil || !visit(included) {
			return err
		}
	}
	return nil
}

// findPosition looks up a transaction hash or a withdrawal hash.
func (s *store) findPosition(hash protocol.Hash) (at position, isFound bool, err error) {
	err = s.readValue(makeHashKey(prefixTransaction, hash), func(value []byte) error {
		if len(value) != len(at) {
			return fmt.Errorf("the position of %s has %d bytes, expected %d", hash, len(value), len(at))
		}
		at = position(value)
		return nil
	})
	if errors.Is(err, errNotFound) {
		return at, false, nil
	}
	return at, err == nil && at.getBlock() <= s.head.Load().Number, err
}

// findInclusion looks up a transaction hash or a withdrawal hash. It returns nil if there is none.
func (s *store) findInclusion(hash protocol.Hash) (*inclusion, error) {
	at, isFound, err := s.findPosition(hash)
	if !isFound {
		return nil, err
	}
	included, err := s.getInclusion(at)
	if err != nil {
		return nil, err
	}
	return included, nil
}
