package opstack

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"arbiter/protocol"
)

// MessagePasser is the address of the L2ToL1MessagePasser predeploy.
var MessagePasser = common.HexToAddress("0x4200000000000000000000000000000000000016")

// ErrInvalidCall means that call data is not an initiateWithdrawal call.
var ErrInvalidCall = errors.New("call data is not " + initiateSignature)

const (
	initiateSignature = "initiateWithdrawal(address,uint256,bytes)"
	// DefaultGasLimit is the L1 gas limit of a withdrawal that a plain transfer to the message passer starts.
	DefaultGasLimit = 100_000
)

var (
	initiateSelector  = crypto.Keccak256([]byte(initiateSignature))[:4]
	initiateArguments = newArguments("address", "uint256", "bytes")
	logTopic          = crypto.Keccak256Hash(
		[]byte("MessagePassed(uint256,address,address,uint256,uint256,bytes,bytes32)"),
	)
	logArguments = newArguments("uint256", "uint256", "bytes", "bytes32")
)

// Withdrawal adds the OP Stack's hash and ABI encodings to a protocol.Withdrawal.
type Withdrawal protocol.Withdrawal

// EncodeNonce returns the nonce of the withdrawal with the index: message version 1 in the top two bytes.
func EncodeNonce(index uint64) hexutil.U256 { return hexutil.U256{0: index, 3: 1 << 48} }

// Hash returns the withdrawal hash.
func (w Withdrawal) Hash() protocol.Hash {
	const wordSize, headWordCount = len(protocol.Hash{}), 7
	// This is abi.encode of the six fields. The generic encoder takes five times as long as the hash.
	head := [headWordCount]protocol.Hash{
		(*uint256.Int)(&w.Nonce).Bytes32(), common.BytesToHash(w.Sender[:]), common.BytesToHash(w.Target[:]),
		w.Value.Bytes(), (*uint256.Int)(&w.GasLimit).Bytes32(),
		uint256.NewInt(uint64((headWordCount - 1) * wordSize)).Bytes32(), uint256.NewInt(uint64(len(w.Data))).Bytes32(),
	}
	padding := make([]byte, -len(w.Data)&(wordSize-1))
	return crypto.Keccak256Hash(protocol.HashesToBytes(head[:]), w.Data, padding)
}

// GetStorageSlot returns the message passer's slot for sentMessages[withdrawalHash].
func GetStorageSlot(withdrawalHash protocol.Hash) protocol.Hash {
	var mappingSlot protocol.Hash
	return crypto.Keccak256Hash(withdrawalHash[:], mappingSlot[:])
}

// GetTrieKey returns the path of a withdrawal in the message passer's storage trie.
func GetTrieKey(withdrawalHash protocol.Hash) protocol.Hash {
	slot := GetStorageSlot(withdrawalHash)
	return crypto.Keccak256Hash(slot[:])
}

// NewLog returns the withdrawal's MessagePassed event.
func (w Withdrawal) NewLog() *types.Log {
	return &types.Log{
		Address: MessagePasser,
		Topics: []protocol.Hash{
			logTopic,
			common.BigToHash(toBig(w.Nonce)),
			common.BytesToHash(w.Sender[:]),
			common.BytesToHash(w.Target[:]),
		},
		Data: packValues(logArguments, w.getValue(), toBig(w.GasLimit), []byte(w.Data), w.Hash()),
	}
}

// EncodeCall returns the initiateWithdrawal call data for Target, GasLimit and Data.
func (w Withdrawal) EncodeCall() []byte {
	return slices.Concat(initiateSelector, packValues(initiateArguments, w.Target, toBig(w.GasLimit), []byte(w.Data)))
}

// DecodeCall returns the withdrawal, without its Nonce, that a call to the message passer starts.
// Empty callData withdraws to the sender.
func DecodeCall(sender protocol.Address, value protocol.Amount, callData []byte) (Withdrawal, error) {
	withdrawal := Withdrawal{Sender: sender, Target: sender, Value: value, GasLimit: hexutil.U256{DefaultGasLimit}}
	if len(callData) == 0 {
		return withdrawal, nil
	}
	encoded, hasSelector := bytes.CutPrefix(callData, initiateSelector)
	if !hasSelector {
		return Withdrawal{}, ErrInvalidCall
	}
	values, err := initiateArguments.Unpack(encoded)
	if err != nil {
		return Withdrawal{}, fmt.Errorf("%w: %w", ErrInvalidCall, err)
	}
	withdrawal.Target = values[0].(protocol.Address)
	withdrawal.GasLimit = hexutil.U256(*uint256.MustFromBig(values[1].(*big.Int)))
	withdrawal.Data = values[2].([]byte)
	return withdrawal, nil
}

func (w Withdrawal) getValue() *big.Int { return protocol.Hash(w.Value.Bytes()).Big() }

func toBig(value hexutil.U256) *big.Int { return (*uint256.Int)(&value).ToBig() }

func newArguments(typeNames ...string) abi.Arguments {
	arguments := make(abi.Arguments, len(typeNames))
	for index, name := range typeNames {
		argumentType, err := abi.NewType(name, "", nil)
		if err != nil {
			panic(fmt.Sprintf("ABI type %q: %v", name, err))
		}
		arguments[index].Type = argumentType
	}
	return arguments
}

// packValues panics if the Go types of values do not match arguments. No value can cause that.
func packValues(arguments abi.Arguments, values ...any) []byte {
	encoded, err := arguments.Pack(values...)
	if err != nil {
		panic(fmt.Sprintf("ABI encoding: %v", err))
	}
	return encoded
}
