package opstack

import (
	"bytes"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/protocol"
)

var (
	messengerAddress      = common.HexToAddress("0x4200000000000000000000000000000000000007")
	standardBridgeAddress = common.HexToAddress("0x4200000000000000000000000000000000000010")
)

// Transfer is what a withdrawal through the messenger delivers. Its own target is the messenger on L1.
type Transfer struct {
	Recipient protocol.Address `json:"recipient"`
	// Token is an L1 address. Without it and TokenAmount, the recipient gets the withdrawal's value.
	Token       protocol.Address `json:"token,omitzero"`
	TokenAmount *hexutil.Big     `json:"tokenAmount,omitempty"`
	// L2Token is the contract whose tokens were burned. Anyone can create one that names Token as its counterpart.
	L2Token protocol.Address `json:"-"`
}

// DecodeTransfer returns nil unless the messenger has sent the withdrawal.
func (w Withdrawal) DecodeTransfer() *Transfer {
	if w.Sender != messengerAddress {
		return nil
	}
	relay := unpackCall(w.Data, "relayMessage", "uint256", "address", "address", "uint256", "uint256", "bytes")
	if relay == nil {
		return nil
	}
	message := relay[5].([]byte)
	ether := unpackCall(message, "finalizeBridgeETH", "address", "address", "uint256", "bytes")
	token := unpackCall(message, "finalizeBridgeERC20", "address", "address", "address", "address", "uint256", "bytes")
	switch isFromBridge := relay[1] == standardBridgeAddress; {
	case isFromBridge && ether != nil:
		return &Transfer{Recipient: ether[1].(protocol.Address)}
	case isFromBridge && token != nil:
		return &Transfer{
			Recipient: token[3].(protocol.Address),
			Token:     token[0].(protocol.Address), TokenAmount: (*hexutil.Big)(token[4].(*big.Int)),
			L2Token: token[1].(protocol.Address),
		}
	}
	return &Transfer{Recipient: relay[2].(protocol.Address)}
}

// unpackCall returns the arguments in callData, or nil unless it calls the function with that name and those types.
func unpackCall(callData []byte, name string, typeNames ...string) []any {
	selector := crypto.Keccak256([]byte(name + "(" + strings.Join(typeNames, ",") + ")"))[:4]
	encoded, hasSelector := bytes.CutPrefix(callData, selector)
	if !hasSelector {
		return nil
	}
	values, _ := newArguments(typeNames...).Unpack(encoded) // It returns nil with an error.
	return values
}
