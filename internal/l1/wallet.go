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

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval = 200 * time.Millisecond
	// stuckBlockCount is the number of blocks after which Send replaces an earlier transaction that is still pending.
	stuckBlockCount = 3
)

// ErrInsufficientFunds means that a wallet cannot pay for a transaction.
var ErrInsufficientFunds = errors.New("insufficient funds on L1")

// ErrNonceTaken means that a call was certainly not made.
var ErrNonceTaken = opstack.ErrNonceTaken

var errPending = errors.New("the transaction is pending")

// UnconfirmedError means that a call was sent, and may have been made or may still be. Its reason is outcome_unknown.
type UnconfirmedError struct{ error }

// Unwrap returns the reason and the cause.
func (e *UnconfirmedError) Unwrap() error { return e.error }

// Wallet sends the transactions of one key. It is not safe for concurrent use, but several wallets can share a key.
type Wallet struct {
	// PollInterval is the time between queries for a pending transaction.
	PollInterval time.Duration
	// Logger gets each transaction at level Info, and each reason for which Send waits at level Warn.
	Logger *slog.Logger
	// LastNonce is the nonce of the last call that Send or Resend has tried to make.
	LastNonce uint64
	// ReportNonce, unless nil, gets each new LastNonce before a transaction with it is sent.
	ReportNonce func(nonce uint64)

	client *Client
	signer protocol.DigestSigner
	// chainID is nil until the first transaction.
	chainID *big.Int
	// nextNonce follows the last transaction of Submit, or is 0 once Send has seen a later one included.
	nextNonce uint64
	// lastBlock has the last transaction of Send. A node with an earlier head would report its nonce as unused.
	lastBlock uint64
}

// NewWallet returns the wallet of a key.
func (c *Client) NewWallet(signer protocol.DigestSigner) *Wallet {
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
	return opstack.SignTransaction(ctx, w.signer, &types.DynamicFeeTx{
		ChainID: w.chainID, Nonce: nonce, Gas: gas, GasTipCap: fees.Tip, GasFeeCap: fees.Cap,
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
// After any error but an UnconfirmedError, no transaction of the call is pending.
func (w *Wallet) Send(ctx context.Context, call Call) (*types.Receipt, error) {
	for {
		sequence, err := w.waitForNonce(ctx, call.IsUrgent)
		if err != nil {
			return nil, err
		}
		receipt, err := sequence.Send(ctx, call)
		if !errors.Is(err, ErrNonceTaken) {
			return receipt, err
		}
	}
}

// waitForNonce starts at the key's first unused nonce, once that has no pending transaction or a stuck one.
func (w *Wallet) waitForNonce(ctx context.Context, isUrgent bool) (*Sequence, error) {
	sequence := &Sequence{wallet: w}
	// firstHeads has the head at which each nonce was first seen to be the next one.
	firstHeads := map[uint64]uint64{}
	err := w.pollWithWarnings(ctx, func() error {
		header, err := w.client.GetHead(ctx)
		if err != nil {
			return err
		}
		head := header.Number.Uint64()
		pending, pendingError := w.client.PendingNonceAt(ctx, w.Address())
		nonce, includedError := w.client.NonceAt(ctx, w.Address(), header.Number)
		if err := errors.Join(pendingError, includedError); err != nil {
			return err
		}
		if head < w.lastBlock {
			return fmt.Errorf("the L1 node is behind block %d", w.lastBlock)
		}
		sequence.nonce = nonce
		sequence.Block = header.Number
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
	return sequence, err
}

// sendWithNonce uses no other nonce, so at most one of its transactions can be included.
func (w *Wallet) sendWithNonce(ctx context.Context, call Call, nonce uint64) (*types.Receipt, error) {
	sender := NewSender(w, unlimitedFee)
	a := sender.getAttempt(nonce)
	w.LastNonce = nonce
	if w.ReportNonce != nil {
		w.ReportNonce(nonce)
	}
	batch := NewSingleBatch(call)
	var state accountState
	if call.CheckState != nil {
		batch.NewCall = func(ctx context.Context, _ int) (Call, error) {
			return call, call.CheckState(ctx, state.head.Number)
		}
	}
	var receipt *types.Receipt
	var hasFailed bool
	err := w.pollWithWarnings(ctx, func() (err error) {
		state, err = sender.readLatestAccount(ctx)
		switch {
		case err != nil:
			return err
		case state.nonce > nonce:
			receipt, err = w.findReceipt(ctx, call, a)
			return err
		case state.nonce < nonce && call.CheckState != nil:
			return fmt.Errorf("the latest L1 block lacks the key's transaction with nonce %d", state.nonce)
		case a.nextCheck > state.head.Number.Uint64():
			return errPending
		}
		err = sender.updateAttempt(ctx, state, a, batch)
		// A first failure can mean that a block has just included an earlier transaction of this call.
		isFailure := a.accepted == nil && (isRevert(err) || errors.Is(err, ErrInsufficientFunds))
		if isFailure && (hasFailed || len(a.hashes) == 0) {
			return service.MarkPermanent(err)
		}
		hasFailed = isFailure
		return cmp.Or(err, errPending)
	})
	if err != nil && len(a.hashes) > 0 {
		unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown,
			"%s was sent as transaction %s, which can still be included", call.Description, a.getLastHash())
		return nil, &UnconfirmedError{error: fmt.Errorf("%w: %w", unknown, err)}
	} else if err != nil {
		return nil, err
	}
	w.nextNonce = 0
	if receipt == nil {
		return nil, fmt.Errorf("send %s: %w", call.Description, ErrNonceTaken)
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

// findReceipt returns the receipt of an attempt whose nonce is used, or nil if another transaction has used it.
func (w *Wallet) findReceipt(ctx context.Context, call Call, a *attempt) (*types.Receipt, error) {
	if len(a.hashes) == 0 {
		return nil, nil
	}
	for _, hash := range slices.Backward(a.hashes) {
		if receipt, err := w.client.TransactionReceipt(ctx, hash); err == nil {
			return receipt, nil
		}
	}
	// A reorganization can still give the nonce to the attempt. Only a payment does harm if it is then made twice.
	blockTag := "finalized"
	if call.Value.IsZero() {
		blockTag = "latest"
	}
	hash, err := opstack.FindTransaction(
		WithQuotaWait(ctx), w.client.Client.Client().CallContext, blockTag, w.Address(), a.nonce)
	if err == nil && (hash == protocol.Hash{} || slices.Contains(a.hashes, hash)) {
		err = fmt.Errorf("nonce %d of %s is used: waiting for a receipt, or for another transaction in the %s blocks",
			a.nonce, w.Address(), blockTag)
	}
	return nil, err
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
