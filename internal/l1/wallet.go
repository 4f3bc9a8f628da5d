package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const pollInterval = 200 * time.Millisecond

// ErrInsufficientFunds means that a wallet cannot pay for a transaction.
var ErrInsufficientFunds = errors.New("insufficient funds on L1")

// Wallet sends the transactions of one key. Transactions of the same key must not be sent concurrently.
type Wallet struct {
	// PollInterval is the time between queries for a pending transaction.
	PollInterval time.Duration

	client *Client
	signer *protocol.Signer
	// nextNonce follows the last transaction of Submit, or is 0 once Send has seen that transaction included.
	nextNonce uint64
}

// Fees are the EIP-1559 prices of a transaction, in wei per unit of gas.
type Fees struct{ Tip, Cap *big.Int }

// NewWallet returns the wallet of a key.
func (c *Client) NewWallet(signer *protocol.Signer) *Wallet {
	return &Wallet{PollInterval: pollInterval, client: c, signer: signer}
}

// SuggestFees returns the node's suggested tip, and a cap that allows the base fee of head to double.
func (c *Client) SuggestFees(ctx context.Context, head *types.Header) (Fees, error) {
	if head.BaseFee == nil {
		return Fees{}, fmt.Errorf("L1 block %d has no base fee", head.Number)
	}
	tip, err := c.SuggestGasTipCap(ctx)
	if err != nil {
		return Fees{}, fmt.Errorf("read the suggested tip: %w", err)
	}
	feeCap := new(big.Int).Lsh(head.BaseFee, 1)
	return Fees{Tip: tip, Cap: feeCap.Add(feeCap, tip)}, nil
}

// Address returns the address that pays for the transactions.
func (w *Wallet) Address() protocol.Address { return w.signer.Address() }

// EstimateGas simulates the call and returns a gas limit for it. It fails if the call would revert.
func (w *Wallet) EstimateGas(ctx context.Context, call Call) (uint64, error) {
	if !call.Value.IsZero() {
		if err := w.checkBalance(ctx, call.Description, ToWei(call.Value)); err != nil {
			return 0, err
		}
	}
	message := ethereum.CallMsg{From: w.Address(), To: &call.To, Data: call.Data, Value: ToWei(call.Value)}
	gas, err := w.client.EstimateGas(ctx, message)
	if err != nil {
		return 0, fmt.Errorf("simulate %s: %w", call.Description, explainRevert(err))
	}
	gas = max(gas, call.MinimumGas)
	// The margin covers state that changes before inclusion. Unused gas costs nothing.
	return gas + gas/4, nil
}

// Broadcast signs a transaction and gives it to the node.
func (w *Wallet) Broadcast(ctx context.Context, call Call, nonce, gas uint64, fees Fees) (protocol.Hash, error) {
	chainID, err := w.client.ChainID(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	transaction, err := types.SignNewTx(w.signer.PrivateKey(), types.LatestSignerForChainID(chainID),
		&types.DynamicFeeTx{
			Nonce: nonce, Gas: gas, GasTipCap: fees.Tip, GasFeeCap: fees.Cap,
			To: &call.To, Data: call.Data, Value: ToWei(call.Value),
		})
	if err != nil {
		return protocol.Hash{}, err
	}
	if err := w.checkBalance(ctx, call.Description, transaction.Cost()); err != nil {
		return protocol.Hash{}, err
	}
	err = w.client.SendTransaction(ctx, transaction)
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("send %s as transaction %s: %w", call.Description, transaction.Hash(), err)
	}
	return transaction.Hash(), nil
}

// checkBalance returns ErrInsufficientFunds unless the wallet has the wei that purpose needs.
func (w *Wallet) checkBalance(ctx context.Context, purpose string, required *big.Int) error {
	balance, err := w.client.BalanceAt(ctx, w.Address(), nil)
	if err == nil && balance.Cmp(required) < 0 {
		return fmt.Errorf("%w: %s has %s, and %s needs %s",
			ErrInsufficientFunds, w.Address(), ToAmount(balance), purpose, ToAmount(required))
	}
	return err
}

// Submit broadcasts the call after the key's pending transactions, at the suggested fees.
func (w *Wallet) Submit(ctx context.Context, call Call) (protocol.Hash, error) {
	gas, err := w.EstimateGas(ctx, call)
	if err != nil {
		return protocol.Hash{}, err
	}
	head, err := w.client.HeaderByNumber(ctx, nil)
	if err != nil {
		return protocol.Hash{}, err
	}
	fees, err := w.client.SuggestFees(ctx, head)
	if err != nil {
		return protocol.Hash{}, err
	}
	nonce, err := w.client.PendingNonceAt(ctx, w.Address())
	if err != nil {
		return protocol.Hash{}, err
	}
	// The node updates its pending nonce asynchronously, so it can still lack this wallet's last transaction.
	nonce = max(nonce, w.nextNonce)
	hash, err := w.Broadcast(ctx, call, nonce, gas, fees)
	if err == nil {
		w.nextNonce = nonce + 1
	}
	return hash, err
}

// Send submits the call, and waits until a block includes it. It fails if the transaction reverts.
func (w *Wallet) Send(ctx context.Context, call Call) (*types.Receipt, error) {
	hash, err := w.Submit(ctx, call)
	if err != nil {
		return nil, err
	}
	var receipt *types.Receipt
	err = service.WaitUntil(ctx, w.PollInterval, func() (err error) {
		receipt, err = w.client.TransactionReceipt(ctx, hash)
		return err
	})
	if err != nil {
		return nil,
			fmt.Errorf("%s was sent as transaction %s, which can still be included: %w", call.Description, hash, err)
	}
	w.nextNonce = 0
	if receipt.Status != types.ReceiptStatusSuccessful {
		return nil, fmt.Errorf("%s reverted in transaction %s", call.Description, hash)
	}
	return receipt, nil
}

// waitUntilIdle returns once the node has no pending transaction of the key.
func (w *Wallet) waitUntilIdle(ctx context.Context) error {
	return service.WaitUntil(ctx, w.PollInterval, func() error {
		pending, pendingError := w.client.PendingNonceAt(ctx, w.Address())
		included, includedError := w.client.NonceAt(ctx, w.Address(), nil)
		if err := errors.Join(pendingError, includedError); err != nil {
			return service.MarkPermanent(err)
		}
		if pending > included {
			return fmt.Errorf("%s has %d pending L1 transactions", w.Address(), pending-included)
		}
		return nil
	})
}
