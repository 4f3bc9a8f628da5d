package opstack

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"

	"arbiter/protocol"
)

func TestDecodeTransferFindsTheRecipientAndTheToken(t *testing.T) {
	token, other := protocol.Address{1}, protocol.Address{2}
	recipient, target := protocol.Address{3}, protocol.Address{4}
	amount, zero := big.NewInt(1000), new(big.Int)
	encodeCall := func(selector, typeNames string, values ...any) []byte {
		return append(common.FromHex(selector), packValues(newArguments(strings.Fields(typeNames)...), values...)...)
	}
	newWithdrawal := func(sender protocol.Address, message []byte) Withdrawal {
		return Withdrawal{Sender: messengerAddress, Data: encodeCall(
			"d764ad0b", "uint256 address address uint256 uint256 bytes", zero, sender, target, zero, zero, message)}
	}
	etherCall := encodeCall("1635f5fd", "address address uint256 bytes", other, recipient, amount, []byte{})
	tokenCall := encodeCall(
		"0166a07a", "address address address address uint256 bytes", token, other, other, recipient, amount, []byte{})
	assert.Equal(t, &Transfer{Recipient: recipient}, newWithdrawal(standardBridgeAddress, etherCall).DecodeTransfer())
	assert.Equal(t, &Transfer{Recipient: target}, newWithdrawal(other, tokenCall).DecodeTransfer())
	withdrawal := newWithdrawal(standardBridgeAddress, tokenCall)
	assert.Equal(t, &Transfer{recipient, token, (*hexutil.Big)(amount), other}, withdrawal.DecodeTransfer())
	assert.Nil(t, Withdrawal{Sender: other, Data: withdrawal.Data}.DecodeTransfer())
	assert.Nil(t, Withdrawal{Sender: messengerAddress, Data: withdrawal.Data[:100]}.DecodeTransfer())
}
