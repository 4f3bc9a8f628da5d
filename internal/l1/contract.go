package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/protocol"
)

// ErrNotDeployed means that an address has no code in the block that was read.
var ErrNotDeployed = errors.New("the contract is not deployed")

// Contract is an artifact at an address.
type Contract struct {
	Address  protocol.Address
	artifact *Artifact
	client   *Client
	// block is the block that Read queries, or nil for the latest.
	block *big.Int
}

// Call is the content of an L1 transaction.
type Call struct {
	// Description names the call in logs and errors.
	Description string           `json:"description"`
	To          protocol.Address `json:"to"`
	Data        hexutil.Bytes    `json:"data"`
	Value       protocol.Amount  `json:"value"`
	// MinimumGas replaces a lower estimate.
	MinimumGas uint64 `json:"-"`
}

// BindContract returns the contract at address.
func (c *Client) BindContract(artifact *Artifact, address protocol.Address) Contract {
	return Contract{Address: address, artifact: artifact, client: c}
}

// AtBlock returns a copy that reads the state after a block. A negative number is an rpc.BlockNumber tag.
func (c Contract) AtBlock(number *big.Int) Contract {
	c.block = number
	return c
}

// NewCall encodes a call of a method.
func (c Contract) NewCall(method string, arguments ...any) Call {
	return Call{
		Description: c.artifact.Name + "." + method,
		To:          c.Address,
		Data:        c.artifact.encodeCall(method, arguments...),
	}
}

// Read returns the result of a view method. T is the Go type of its only output, or a struct of its named outputs.
func Read[T any](ctx context.Context, contract Contract, method string, arguments ...any) (T, error) {
	var result T
	call := contract.NewCall(method, arguments...)
	output, err := contract.client.CallContract(ctx, ethereum.CallMsg{To: &call.To, Data: call.Data}, contract.block)
	switch {
	case err != nil:
		err = explainRevert(err)
	case len(output) == 0:
		err = ErrNotDeployed
	default:
		err = contract.artifact.ABI.UnpackIntoInterface(&result, method, output)
	}
	if err != nil {
		return result, fmt.Errorf("read %s at %s: %w", call.Description, call.To, err)
	}
	return result, nil
}

// readAmount returns the result of a view method whose output is a uint256 of wei.
func (c Contract) readAmount(ctx context.Context, method string, arguments ...any) (protocol.Amount, error) {
	wei, err := Read[*big.Int](ctx, c, method, arguments...)
	if err != nil {
		return protocol.Amount{}, err
	}
	return ToAmount(wei), nil
}

// ToAmount converts a number of wei that fits a uint256.
func ToAmount(wei *big.Int) protocol.Amount {
	var word [32]byte
	wei.FillBytes(word[:])
	return protocol.AmountFromBytes(word)
}

// ToWei converts an amount.
func ToWei(amount protocol.Amount) *big.Int {
	word := amount.Bytes()
	return new(big.Int).SetBytes(word[:])
}
