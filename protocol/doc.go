// Package protocol defines the arbiter's public wire types, hashes, signatures and error codes.
package protocol

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

type (
	// Hash is a 32-byte root or identifier.
	Hash = common.Hash
	// Address is an Ethereum address.
	Address = common.Address
	// Uint64 is an integer that JSON encodes as a hex quantity.
	Uint64 = hexutil.Uint64
)
