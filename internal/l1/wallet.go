package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval = 200 * time.Millisecond
	// stuckBlockCount is the number of blocks after which Send replaces an earlier transaction that is still pending.
	stuckBlockCount = 3
	// receiptTimeout is how long a node may lack the receipt of a transaction whose nonce it reports as used.
	receiptTimeout = 30 * time.Second
)

// ErrInsufficientFunds means that a wallet cannot pay for a transaction.
var ErrInsufficientFunds = errors.New("insufficient funds on L1")

var (
	errPending = errors.New("the transaction is pending")
	// errNonceTaken means that a call was certainly not made.
	errNonceTaken = errors.New("another transaction of the key has used the nonce")
)

// Wallet sends the transactions of one key. Transactions of the same key must not be sent concurrently.
type Wallet struct {
	// PollInterval is the time between queries for a pending transaction.
	PollInterval time.Duration
	// Logger gets each transaction at level Info, and each reason for which Send waits at level Warn.
	Logger *slog.Logger

	client *Client
	signer *protocol.Signer
	// chainID is nil until the first transaction.
	chainID *big.Int
	// nextNonce follows the last transaction of Submit, or is 0 once Send has seen a later one included.
	nextNonce uint64
	// lastBlock has the last transaction of Send. A node with an earlier head would report its nonce as unused.
	lastBlock uint64
}

// NewWallet returns the wallet of a key.
func (c *Client) NewWallet(signer *protocol.Signer) *Wallet {
	return &Wallet{PollInterval: pollInterval, Logger: slog.New(slog.DiscardHandler), client: c, signer: signer}
}

// Address returns the address that pays for the transactions.
func (w *Wallet) Address() protocol.Address { return w.signer.Address() }

// EstimateGas simulates the call, and returns its gas without a margin. It fails if the call would revert.
func (w *Wallet) EstimateGas(ctx context.Context, call Call) (uint64, error) {
	message := ethereum.CallMsg{From: w.Address(), To: &call.To, Data: call.Data, Value: ToWei(call.Value)}
	if !call.Value.IsZero() {
		balance, err := w.client.BalanceAt(ctx, w.Address(), nil)
		if err != nil {
			return 0, err
		}
		if balance.Cmp(message.Value) < 0 {
			return 0, w.newFundsError(balance, call.Description, message.Value)
		}
	}
	gas, err := w.client.EstimateGas(ctx, message)
	if err != nil {
		return 0, fmt.Errorf("simulate %s: %w", call.Description, explainRevert(err))
	}
	return max(gas, call.MinimumGas, 1), nil
}

func (w *Wallet) newFundsError(funds *big.Int, purpose string, required *big.Int) error {
	return fmt.Errorf("%w: %s has %s available, and %s needs %s",
		ErrInsufficientFunds, w.Address(), ToAmount(funds), purpose, ToAmount(required))
}

// SignTransaction returns the transaction that makes call.
func (w *Wallet) SignTransaction(
	ctx context.Context, call Call, nonce, gas uint64, fees Fees,
) (_ *types.Transaction, err error) {
	if w.chainID == nil {
		w.chainID, err = w.client.ChainID(ctx)
		if err != nil {
			return nil, err
		}
	}
	return types.SignNewTx(w.signer.PrivateKey(), types.LatestSignerForChainID(w.chainID), &types.DynamicFeeTx{
		Nonce: nonce, Gas: gas, GasTipCap: fees.Tip, GasFeeCap: fees.Cap,
		To: &call.To, Data: call.Data, Value: ToWei(call.Value),
	})
}

// Submit broadcasts the call once, after the key's pending transactions, and does not wait for a block.
func (w *Wallet) Submit(ctx context.Context, call Call) (protocol.Hash, error) {
	sender := NewSender(w, unlimitedFee)
	state, err := sender.readLatestAccount(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	nonce, err := w.client.PendingNonceAt(ctx, w.Address())
	if err != nil {
		return protocol.Hash{}, err
	}
	// The node updates its pending nonce asynchronously, so it can still lack this wallet's last transaction.
	a := sender.getAttempt(max(nonce, w.nextNonce))
	_, err = sender.sendBatch(ctx, state, a, NewSingleBatch(call), Fees{})
	if err != nil {
		return protocol.Hash{}, err
	}
	w.nextNonce = a.nonce + 1
	return a.accepted.Hash(), nil
}

// Send makes the call at most once, and returns when the node's latest block includes it. It fails if the call reverts.
// It first waits for the key's pending transactions, unless call.IsUrgent, and replaces the first one that is stuck.
func (w *Wallet) Send(ctx context.Context, call Call) (*types.Receipt, error) {
	for {
		nonce, err := w.waitForNonce(ctx, call.IsUrgent)
		if err != nil {
			return nil, err
		}
		receipt, err := w.sendWithNonce(ctx, call, nonce)
		if !errors.Is(err, errNonceTaken) {
			return receipt, err
		}
	}
}

// waitForNonce returns the key's first unused nonce, once that has no pending transaction or a stuck one.
func (w *Wallet) waitForNonce(ctx context.Context, isUrgent bool) (nonce uint64, err error) {
	// firstHeads has the head at which each nonce was first seen to be the next one.
	firstHeads := map[uint64]uint64{}
	err = w.pollWithWarnings(ctx, func() error {
		header, err := w.client.GetHead(ctx)
		if err != nil {
			return err
		}
		head := header.Number.Uint64()
		pending, pendingError := w.client.PendingNonceAt(ctx, w.Address())
		included, includedError := w.client.NonceAt(ctx, w.Address(), header.Number)
		if err := errors.Join(pendingError, includedError); err != nil {
			return err
		}
		if head < w.lastBlock {
			return fmt.Errorf("the L1 node is behind block %d", w.lastBlock)
		}
		nonce = included
		if max(pending, w.nextNonce) <= nonce {
			return nil
		}
		if _, isKnown := firstHeads[nonce]; !isKnown {
			firstHeads[nonce] = head
		}
		if !isUrgent && head < firstHeads[nonce]+stuckBlockCount {
			return fmt.Errorf("wait for nonce %d of %s: %w", nonce, w.Address(), errPending)
		}
		w.Logger.Warn("replacing a pending L1 transaction of this key", "nonce", nonce)
		return nil
	})
	return nonce, err
}

// sendWithNonce uses no other nonce, so at most one of its transactions can be included.
func (w *Wallet) sendWithNonce(ctx context.Context, call Call, nonce uint64) (*types.Receipt, error) {
	sender := NewSender(w, unlimitedFee)
	a := sender.getAttempt(nonce)
	var hasFailed bool
	err := w.pollWithWarnings(ctx, func() error {
		state, err := sender.readLatestAccount(ctx)
		if err != nil || state.nonce > nonce {
			return err
		}
		if a.nextCheck > state.head.Number.Uint64() {
			return errPending
		}
		err = sender.updateAttempt(ctx, state, a, NewSingleBatch(call))
		// A first failure can mean that a block has just included an earlier transaction of this call.
		isFailure := a.accepted == nil && (isRevert(err) || errors.Is(err, ErrInsufficientFunds))
		if isFailure && (hasFailed || len(a.hashes) == 0) {
			return service.MarkPermanent(err)
		}
		hasFailed = isFailure
		return cmp.Or(err, errPending)
	})
	if err != nil && len(a.hashes) > 0 {
		return nil, fmt.Errorf("%s was sent as transaction %s, which can still be included: %w",
			call.Description, a.hashes[len(a.hashes)-1], err)
	} else if err != nil {
		return nil, err
	}
	w.nextNonce = 0
	if len(a.hashes) == 0 {
		return nil, fmt.Errorf("send %s: %w", call.Description, errNonceTaken)
	}
	receipt, err := w.waitForReceipt(ctx, a.hashes)
	if err != nil {
		return nil, fmt.Errorf("nonce %d of %s is used, but the L1 node has no receipt of %s, sent as %v: %w",
			nonce, w.Address(), call.Description, a.hashes, err)
	}
	w.lastBlock = receipt.BlockNumber.Uint64()
	if receipt.Status != types.ReceiptStatusSuccessful {
		return nil, fmt.Errorf("%s reverted in transaction %s", call.Description, receipt.TxHash)
	}
	if call.checkReceipt != nil {
		return receipt, call.checkReceipt(receipt)
	}
	return receipt, nil
}

// waitForReceipt returns the receipt of any of the transactions.
func (w *Wallet) waitForReceipt(ctx context.Context, hashes []protocol.Hash) (receipt *types.Receipt, err error) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	err = service.WaitUntil(ctx, w.PollInterval, func() (err error) {
		for _, hash := range slices.Backward(hashes) {
			receipt, err = w.client.TransactionReceipt(ctx, hash)
			if err == nil {
				break
			}
		}
		return err
	})
	return receipt, err
}

// pollWithWarnings is service.WaitUntil, and logs each new error of check except errPending.
func (w *Wallet) pollWithWarnings(ctx context.Context, check func() error) error {
	var lastError error
	var lastWarning string
	return service.WaitUntil(ctx, w.PollInterval, func() error {
		if lastError != nil && !errors.Is(lastError, errPending) && lastError.Error() != lastWarning {
			lastWarning = lastError.Error()
			w.Logger.Warn("retrying on L1", "error", lastError)
		}
		lastError = check()
		return lastError
	})
}

func (s *Sender) readLatestAccount(ctx context.Context) (accountState, error) {
	head, err := s.wallet.client.GetHead(ctx)
	if err != nil {
		return accountState{}, err
	}
	return s.readAccount(ctx, head)
}
