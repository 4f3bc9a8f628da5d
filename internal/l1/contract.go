package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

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
	// IsUrgent makes Wallet.Send replace a pending transaction of the key at once.
	IsUrgent bool `json:"-"`
	// CheckState, unless it is nil, must succeed before each signature of Wallet.Send. block includes all earlier
	// transactions of the key. An error from service.MarkPermanent ends Send.
	CheckState func(ctx context.Context, block *big.Int) error `json:"-"`
	// checkReceipt, unless it is nil, lets Wallet.Send detect a failure that does not revert the transaction.
	checkReceipt func(*types.Receipt) error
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

// NewCall returns the call with calldata, which a Pack method of the contract's binding returns.
func (c Contract) NewCall(calldata []byte) Call {
	return Call{Description: c.artifact.describeCall(calldata), To: c.Address, Data: calldata}
}

// UnpackFunc is an Unpack method of a contract's binding.
type UnpackFunc[T any] func(output []byte) (T, error)

// Read returns the result of a view method.
func Read[T any](ctx context.Context, contract Contract, calldata []byte, unpack UnpackFunc[T]) (T, error) {
	var result T
	message := ethereum.CallMsg{To: &contract.Address, Data: calldata}
	output, err := contract.client.CallContract(ctx, message, contract.block)
	switch {
	case err != nil:
		err = explainRevert(err)
	case len(output) == 0:
		err = ErrNotDeployed
	default:
		result, err = unpack(output)
	}
	if err != nil {
		return result, fmt.Errorf("read %s at %s: %w", contract.artifact.describeCall(calldata), contract.Address, err)
	}
	return result, nil
}

// newReadTask returns a function that stores the result of Read in target.
func newReadTask[T any](
	ctx context.Context, target *T, contract Contract, calldata []byte, unpack UnpackFunc[T],
) func() error {
	return func() (err error) {
		*target, err = Read(ctx, contract, calldata, unpack)
		return err
	}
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
