package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// portalWithdrawal takes one withdrawal through the portal.
type portalWithdrawal struct {
	*l1Session
	*opstack.IncludedWithdrawal
	contracts *l1.Contracts
	rollup    *opstack.Client
	// head is the latest L1 block after the reads from which the next call was derived.
	head *types.Header
}

func newL1FinalizeCommand() *cli.Command {
	return &cli.Command{
		Name:      "finalize",
		Usage:     "prove a rollup withdrawal at the portal, wait for the portal's delay, and have it paid",
		ArgsUsage: "HASH",
		Description: "HASH is that of the L2 transaction. --keystore pays the gas, and the portal pays the\n" +
			"withdrawal's target. Running the command again with the same key continues where it stopped.",
		Flags:  newL1Flags(24*time.Hour, cliutil.NewKeyFlags(newRollupURLFlag(), newIndexFlag())...),
		Action: withContracts(finalizeWithdrawal),
	}
}

func finalizeWithdrawal(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	var hash protocol.Hash
	err := cliutil.ParseArgument(s.command, &hash)
	if err != nil {
		return err
	}
	w := &portalWithdrawal{l1Session: s, contracts: contracts}
	network, err := loadNetworkWithOverrides(s.command)
	if err != nil {
		return err
	}
	w.rollup, err = opstack.NewFailoverClient(network.GetL2URLs(), &s.domain.Genesis)
	if err != nil {
		return err
	}
	defer w.rollup.Close()
	w.IncludedWithdrawal, err = w.rollup.SelectWithdrawal(ctx, hash, readIndexFlag(s.command))
	if err != nil {
		return err
	}
	if w.IncludedWithdrawal == nil {
		return fmt.Errorf("the rollup has no withdrawal or transaction %s", hash)
	}
	for {
		call, err := w.proveAndWait(ctx)
		if err == nil {
			err = w.markReorganization(ctx, s.sendAndPrint(ctx, call))
		}
		if !errors.Is(err, errProofLost) && !errors.Is(err, errReorganized) {
			return err
		}
		w.printProgress("%v", err)
	}
}

var errReorganized = errors.New("starting again after a reorganization")

// markReorganization adds errReorganized to the error of a call that is not pending, if the chain no longer has w.head.
func (w *portalWithdrawal) markReorganization(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, l1.ErrPaymentFails) || errors.As(err, new(*l1.UnconfirmedError)) {
		return err
	}
	header, readError := w.client.HeaderByNumber(ctx, w.head.Number)
	if errors.Is(readError, ethereum.NotFound) || (readError == nil && header.Hash() != w.head.Hash()) {
		return fmt.Errorf("%w: %w", errReorganized, err)
	}
	return err
}

func (s *l1Session) newRollupClient() (*opstack.Client, error) {
	network, err := loadNetworkWithOverrides(s.command)
	if err != nil {
		return nil, err
	}
	return opstack.NewFailoverClient(findRollupURLs(s.command, network), &s.domain.Genesis)
}

var errAlreadyFinalized = errors.New("the portal has already finalized the withdrawal")

func (w *portalWithdrawal) checkNotFinalized(ctx context.Context) error {
	isFinalized, err := w.contracts.IsFinalized(ctx, w.Withdrawal.Hash())
	if isFinalized {
		return errAlreadyFinalized
	}
	return err
}

// lostProofTimeout keeps a node that briefly lags from causing a second proof.
const lostProofTimeout = time.Minute

var errProofLost = errors.New("a reorganization or the portal's guardian has voided the proof")

// proveAndWait returns the call that finalizes the withdrawal, once the portal would accept it.
func (w *portalWithdrawal) proveAndWait(ctx context.Context) (call l1.Call, err error) {
	err = w.checkNotFinalized(ctx)
	if err == nil {
		err = w.proveWithdrawal(ctx)
	}
	if err != nil {
		return l1.Call{}, err
	}
	lastProvenTime := time.Now()
	err = w.waitWithProgress(ctx, func() error {
		isProven, err := w.contracts.IsProven(ctx, &w.Withdrawal, w.wallet.Address())
		if isProven || err != nil {
			lastProvenTime = time.Now()
		} else if time.Since(lastProvenTime) > lostProofTimeout {
			return errProofLost
		}
		call, err = w.contracts.NewFinalizeCall(ctx, &w.Withdrawal, w.wallet.Address())
		if err == nil {
			call, err = w.contracts.GuardPayment(ctx, call)
		}
		return errors.Join(w.checkNotFinalized(ctx), err)
	})
	return call, err
}

var errAlreadyProven = errors.New("the key has already proven the withdrawal")

// proveWithdrawal sends no second proof, which would restart the portal's delay.
func (w *portalWithdrawal) proveWithdrawal(ctx context.Context) error {
	isProven, err := w.contracts.IsProven(ctx, &w.Withdrawal, w.wallet.Address())
	if err != nil || isProven {
		return err
	}
	var call l1.Call
	err = w.waitWithProgress(ctx, func() (err error) {
		call, err = w.newProveCall(ctx)
		return err
	})
	if err != nil {
		return err
	}
	// The proof of an interrupted run can have been pending, or the node behind, at the read above.
	call.CheckState = func(ctx context.Context, block *big.Int) error {
		isProven, err := w.contracts.AtBlock(block).IsProven(ctx, &w.Withdrawal, w.wallet.Address())
		if isProven {
			return service.MarkPermanent(errAlreadyProven)
		}
		return err
	}
	receipt, err := w.wallet.Send(ctx, call)
	if errors.Is(err, errAlreadyProven) {
		return nil
	} else if err == nil {
		w.printProgress("proved in transaction %s", receipt.TxHash)
	}
	return w.markReorganization(ctx, err)
}

// newProveCall fails until the portal would accept a proof.
func (w *portalWithdrawal) newProveCall(ctx context.Context) (l1.Call, error) {
	contracts, err := w.contracts.FollowPortal(ctx) // A game's index refers to the portal's current factory.
	if err != nil {
		return l1.Call{}, err
	}
	game, err := contracts.FindGame(ctx, w.BlockNumber)
	if err != nil {
		return l1.Call{}, err
	}
	proof, err := w.rollup.BuildProof(ctx, w.Withdrawal.Hash(), game.L2BlockNumber)
	if err != nil {
		return l1.Call{}, err
	}
	isPaused, err := w.contracts.IsPaused(ctx)
	if isPaused || err != nil {
		return l1.Call{}, cmp.Or(err, errors.New("the portal is paused"))
	}
	return w.contracts.NewProveCall(&w.Withdrawal, game, proof), w.contracts.CheckGameAge(ctx, game)
}

// waitWithProgress polls check, and prints each new reason for waiting. It sets w.head.
func (w *portalWithdrawal) waitWithProgress(ctx context.Context, check func() error) error {
	var lastReason string
	return service.WaitUntil(ctx, l1PollInterval, func() error {
		err := check()
		if err == nil {
			w.head, err = w.client.GetHead(ctx)
		}
		switch {
		case errors.Is(err, l1.ErrPaymentFails), errors.Is(err, errAlreadyFinalized), errors.Is(err, errProofLost):
			return service.MarkPermanent(err)
		case err != nil && err.Error() != lastReason:
			lastReason = err.Error()
			w.printProgress("waiting: %q", lastReason)
		}
		return err
	})
}
