package opstack

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/protocol"
)

// Whoever finalizes a withdrawal must give its target at least the withdrawal's gas limit, and pays only for the gas
// that the target uses. If the target needs more than the limit, anyone can finalize the withdrawal without paying it.
const (
	// SafeGasLimit covers a target that writes 17 new storage slots under the Amsterdam rules.
	SafeGasLimit = 2_000_000
	// MaxGasLimit leaves the portal its own gas within the 16,777,216 that one L1 transaction can execute.
	MaxGasLimit = 15_000_000
)

// IncludedWithdrawal is a withdrawal in a block, and the result of rollup_getWithdrawal.
type IncludedWithdrawal struct {
	Withdrawal      Withdrawal      `json:"withdrawal"`
	BlockNumber     protocol.Uint64 `json:"blockNumber"`
	TransactionHash protocol.Hash   `json:"transactionHash"`
}

// AccountProof is the result of eth_getProof (EIP-1186).
type AccountProof struct {
	Address      protocol.Address `json:"address"`
	AccountProof []hexutil.Bytes  `json:"accountProof"`
	Balance      protocol.Amount  `json:"balance"`
	CodeHash     protocol.Hash    `json:"codeHash"`
	Nonce        protocol.Uint64  `json:"nonce"`
	StorageHash  protocol.Hash    `json:"storageHash"`
	StorageProof []StorageProof   `json:"storageProof"`
}

// StorageProof is the proof of one slot in an AccountProof.
type StorageProof struct {
	Key   protocol.Hash   `json:"key"`
	Value *hexutil.Big    `json:"value"`
	Proof []hexutil.Bytes `json:"proof"`
}

// SignWithdrawal returns a transaction without fees that withdraws value to target.
// nonce is the signer's account nonce.
func SignWithdrawal(
	signer *protocol.Signer, chainID, nonce protocol.Uint64, target protocol.Address, value protocol.Amount,
) *types.Transaction {
	withdrawal := NewWithdrawal(target, value, SafeGasLimit)
	content := newWithdrawalCall(chainID, nonce, withdrawal.getValue(), withdrawal.EncodeCall(), gasPrices{})
	transaction, _ := SignTransaction(context.Background(), signer, content) // A *protocol.Signer cannot fail.
	return transaction
}

// NewWithdrawal returns the part of a withdrawal of ETH that its sender chooses.
func NewWithdrawal(target protocol.Address, value protocol.Amount, gasLimit uint64) Withdrawal {
	return Withdrawal{Target: target, Value: value, GasLimit: hexutil.U256{gasLimit}}
}

// gasPrices are a node's suggestions in wei. The reference rollup's are zero.
type gasPrices struct{ total, tip hexutil.Big }

func (c *Client) getGasPrices(ctx context.Context) (prices gasPrices, err error) {
	prices.total, err = callNodes[hexutil.Big](ctx, c, "eth_gasPrice")
	if err == nil && prices.total.ToInt().Sign() > 0 {
		prices.tip, err = callNodes[hexutil.Big](ctx, c, "eth_maxPriorityFeePerGas")
	}
	return prices, err
}

func newWithdrawalCall(
	chainID, nonce protocol.Uint64, value *big.Int, calldata []byte, prices gasPrices,
) *types.DynamicFeeTx {
	return &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(uint64(chainID)),
		Nonce:   uint64(nonce), Gas: DefaultGasLimit, To: &MessagePasser,
		Value: value, Data: calldata,
		// The cap lets the base fee double.
		GasTipCap: prices.tip.ToInt(), GasFeeCap: new(big.Int).Lsh(prices.total.ToInt(), 1),
	}
}

// GetWithdrawal is SelectWithdrawal without an index.
func (c *Client) GetWithdrawal(ctx context.Context, hash protocol.Hash) (*IncludedWithdrawal, error) {
	return c.SelectWithdrawal(ctx, hash, nil)
}

// SelectWithdrawal returns the element of listWithdrawals at index, or nil if there is none at all.
// A nil index selects the only element. One faulty node can invent the result, so a payer must verify it.
func (c *Client) SelectWithdrawal(ctx context.Context, hash protocol.Hash, index *uint) (*IncludedWithdrawal, error) {
	withdrawals, err := c.listWithdrawals(ctx, hash)
	if err != nil {
		return nil, err
	}
	return selectWithdrawal(withdrawals, hash, index)
}

// ConfirmWithdrawal is SelectWithdrawal for a result that nobody else verifies. Of three or more nodes, a majority
// must have the withdrawal, or for a nil result lack it.
func (c *Client) ConfirmWithdrawal(ctx context.Context, hash protocol.Hash, index *uint) (*IncludedWithdrawal, error) {
	if !c.canOutvoteOne() {
		return c.SelectWithdrawal(ctx, hash, index)
	}
	withdrawals, err := c.listConfirmedWithdrawals(ctx, hash)
	if err != nil {
		return nil, err
	}
	return selectWithdrawal(withdrawals, hash, index)
}

func selectWithdrawal(withdrawals []*IncludedWithdrawal, hash protocol.Hash, index *uint) (*IncludedWithdrawal, error) {
	count := uint(len(withdrawals))
	switch {
	case count == 0:
		return nil, nil
	case index == nil && count == 1:
		return withdrawals[0], nil
	case index == nil || *index >= count:
		return nil, fmt.Errorf("transaction %s has %d withdrawals, expected an index below that", hash, count)
	}
	return withdrawals[*index], nil
}

// BuildProof returns the proof of a withdrawal against the output root of block. It does not verify the proof.
func (c *Client) BuildProof(ctx context.Context, withdrawalHash protocol.Hash, block protocol.Uint64) (Proof, error) {
	return queryPreferringMajority(ctx, c, func(ctx context.Context, node *Node) (Proof, error) {
		return node.buildSlotProof(ctx, GetStorageSlot(withdrawalHash), block)
	})
}

func (n *Node) buildSlotProof(ctx context.Context, slot protocol.Hash, block protocol.Uint64) (Proof, error) {
	var account AccountProof
	if err := n.callMethod(ctx, &account, "eth_getProof", MessagePasser, []protocol.Hash{slot}, block); err != nil {
		return Proof{}, err
	}
	var header *struct{ Hash, StateRoot protocol.Hash }
	if err := n.callMethod(ctx, &header, "eth_getBlockByNumber", block, false); err != nil {
		return Proof{}, err
	}
	if header == nil || len(account.StorageProof) != 1 {
		return Proof{}, fmt.Errorf("%w: no header or storage proof for block %d", ErrUnknown, block)
	}
	return Proof{
		OutputRootProof: OutputRootProof{
			StateRoot: header.StateRoot, MessagePasserStorageRoot: account.StorageHash, LatestBlockhash: header.Hash,
		},
		WithdrawalProof: account.StorageProof[0].Proof,
	}, nil
}
