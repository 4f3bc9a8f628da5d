package finalizer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// lostProofTimeout keeps a node that briefly lags from causing a second proof.
const lostProofTimeout = time.Minute

var (
	errAlreadyFinalized = errors.New("the portal has already finalized the withdrawal")
	errAlreadyProven    = errors.New("the withdrawal is already proven")
	errProofLost        = errors.New("a reorganization or the portal's guardian has voided the proof")
	errReorganized      = errors.New("starting again after a reorganization")
)

// SingleWithdrawal takes one withdrawal through the portal, with a user's key.
type SingleWithdrawal struct {
	*opstack.IncludedWithdrawal
	Contracts    *l1.Contracts
	Rollup       proofSource
	Wallet       *l1.Wallet
	PollInterval time.Duration
	// ReportProgress gets each transaction, and each new reason for waiting.
	ReportProgress func(format string, arguments ...any)

	// head is the latest L1 block after the reads from which the next call was derived.
	head *types.Header
}

// Payment is the call that has paid a withdrawal, and its transaction.
type Payment struct {
	Description     string
	TransactionHash protocol.Hash
}

// Finalize waits for the root, proves the withdrawal unless a finalizer has, waits for the portal's delay, and returns
// once the portal has paid. It also succeeds if a finalizer has paid first.
func (w *SingleWithdrawal) Finalize(ctx context.Context) (Payment, error) {
	for {
		var receipt *types.Receipt
		call, err := w.proveAndWait(ctx)
		if err == nil {
			receipt, err = w.Wallet.Send(ctx, call)
			err = w.markReorganization(ctx, err)
		}
		switch {
		case err == nil:
			return Payment{Description: call.Description, TransactionHash: receipt.TxHash}, nil
		case !errors.Is(err, errProofLost) && !errors.Is(err, errReorganized):
			return w.findAutomaticPayment(ctx, err)
		}
		w.ReportProgress("%v", err)
	}
}

// findAutomaticPayment returns failure, unless a finalizer has proven the withdrawal and the portal has paid it.
func (w *SingleWithdrawal) findAutomaticPayment(ctx context.Context, failure error) (Payment, error) {
	if isProven, _ := w.Contracts.IsProven(ctx, &w.Withdrawal, w.Contracts.BindBatcher().Address); !isProven {
		return Payment{}, failure
	}
	if payment := w.Contracts.FindPayment(ctx, w.Withdrawal.Hash()); payment != (protocol.Hash{}) {
		return Payment{Description: "nothing, because it is already paid", TransactionHash: payment}, nil
	}
	return Payment{}, failure
}

// markReorganization adds errReorganized to the error of a call that is not pending, if the chain no longer has w.head.
func (w *SingleWithdrawal) markReorganization(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, l1.ErrPaymentFails) || errors.As(err, new(*l1.UnconfirmedError)) {
		return err
	}
	header, readError := w.Contracts.Client.HeaderByNumber(ctx, w.head.Number)
	if errors.Is(readError, ethereum.NotFound) || (readError == nil && header.Hash() != w.head.Hash()) {
		return fmt.Errorf("%w: %w", errReorganized, err)
	}
	return err
}

func (w *SingleWithdrawal) checkNotFinalized(ctx context.Context) error {
	isFinalized, err := w.Contracts.IsFinalized(ctx, w.Withdrawal.Hash())
	if isFinalized {
		return errAlreadyFinalized
	}
	return err
}

// findSubmitter returns the key's address or the batcher's, if that has a valid proof after block. Otherwise it returns
// zero. Nobody else can restart the delay of those two proofs.
func (w *SingleWithdrawal) findSubmitter(ctx context.Context, block *big.Int) (protocol.Address, error) {
	for _, submitter := range []protocol.Address{w.Wallet.Address(), w.Contracts.BindBatcher().Address} {
		if isProven, err := w.Contracts.AtBlock(block).IsProven(ctx, &w.Withdrawal, submitter); isProven || err != nil {
			return submitter, err
		}
	}
	return protocol.Address{}, nil
}

// proveAndWait returns the call that finalizes the withdrawal, once the portal would accept it.
func (w *SingleWithdrawal) proveAndWait(ctx context.Context) (call l1.Call, err error) {
	err = w.checkNotFinalized(ctx)
	if err == nil {
		err = w.proveWithdrawal(ctx)
	}
	if err != nil {
		return l1.Call{}, err
	}
	lastProvenTime := time.Now()
	err = w.waitWithProgress(ctx, func() error {
		submitter, err := w.findSubmitter(ctx, nil)
		if submitter != (protocol.Address{}) {
			lastProvenTime = time.Now()
		} else if time.Since(lastProvenTime) > lostProofTimeout {
			return errProofLost
		}
		if err == nil {
			call, err = w.Contracts.NewFinalizeCall(ctx, &w.Withdrawal, submitter)
		}
		if err == nil {
			call, err = w.Contracts.GuardPayment(ctx, call)
		}
		return errors.Join(w.checkNotFinalized(ctx), err)
	})
	return call, err
}

// proveWithdrawal sends no second proof, which would restart the portal's delay.
func (w *SingleWithdrawal) proveWithdrawal(ctx context.Context) error {
	checkUnproven := func(ctx context.Context, block *big.Int) error {
		submitter, err := w.findSubmitter(ctx, block)
		if err == nil && submitter != (protocol.Address{}) {
			return service.MarkPermanent(errAlreadyProven)
		}
		return err
	}
	var call l1.Call
	err := w.waitWithProgress(ctx, func() (err error) {
		if err = checkUnproven(ctx, nil); err == nil {
			call, err = w.newProveCall(ctx)
		}
		return err
	})
	if err == nil {
		// The proof of an interrupted run can have been pending, or the node behind, at the read above.
		call.CheckState = checkUnproven
		var receipt *types.Receipt
		if receipt, err = w.Wallet.Send(ctx, call); err == nil {
			w.ReportProgress("proved in transaction %s", receipt.TxHash)
		} else if !errors.Is(err, errAlreadyProven) {
			return w.markReorganization(ctx, err)
		}
	}
	if errors.Is(err, errAlreadyProven) {
		return nil
	}
	return err
}

// newProveCall fails until the portal would accept a proof.
func (w *SingleWithdrawal) newProveCall(ctx context.Context) (l1.Call, error) {
	contracts, contractsError := w.Contracts.FollowPortal(ctx) // A game's index refers to the portal's current factory.
	head, headError := w.Contracts.Client.GetHead(ctx)
	if err := cmp.Or(contractsError, headError); err != nil {
		return l1.Call{}, err
	}
	game, err := contracts.FindProvableGame(ctx, head, w.BlockNumber)
	if err != nil {
		return l1.Call{}, err
	}
	proof, err := buildProof(ctx, w.Rollup, &w.Withdrawal, game)
	if err != nil {
		return l1.Call{}, err
	}
	isPaused, err := contracts.IsPaused(ctx)
	if isPaused || err != nil {
		return l1.Call{}, cmp.Or(err, errors.New("the portal is paused"))
	}
	return contracts.NewProveCall(&w.Withdrawal, game, proof), nil
}

// waitWithProgress polls check, and reports each new reason for waiting. It sets w.head.
func (w *SingleWithdrawal) waitWithProgress(ctx context.Context, check func() error) error {
	var lastReason string
	return service.WaitUntil(ctx, w.PollInterval, func() error {
		err := check()
		if err == nil {
			w.head, err = w.Contracts.Client.GetHead(ctx)
		}
		switch {
		case errors.Is(err, errAlreadyProven):
		case errors.Is(err, l1.ErrPaymentFails), errors.Is(err, errAlreadyFinalized), errors.Is(err, errProofLost):
			return service.MarkPermanent(err)
		case err != nil && err.Error() != lastReason:
			lastReason = err.Error()
			w.ReportProgress("waiting: %q", lastReason)
		}
		return err
	})
}
