// Package relayer is `arbiter relayer`, which sends signer changes, roots and payouts to L1.
//
// It stores nothing. Each round compares the contracts in the latest L1 block with the arbiter, and sends the
// difference. The contracts verify everything, so a relayer needs no trust and any number can run at once.
package relayer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// relayer belongs to the goroutine of its poller.
type relayer struct {
	config  Config
	arbiter source
	locator *l1.Locator
	wallet  *l1.Wallet
	sender  *l1.Sender
	metrics *metrics

	// head is the latest L1 block, and progress and balance are the state after it.
	head     *types.Header
	progress l1.Progress
	balance  protocol.Amount
	// headTime is when head last changed. progressTime is when progress last changed or nothing was left to send.
	headTime, progressTime time.Time
}

// Run relays until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	signer, err := c.Key.Load()
	if err != nil {
		return err
	}
	// The relay contract holds the signers that count, and every call is simulated against it before it is sent.
	options := client.Options{GenesisHash: domain.GenesisHash, Identity: signer, SkipCertificateVerification: true}
	arbiter, err := c.NewClient(options)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	r, err := newRelayer(c, domain, signer, arbiter, runtime)
	if err != nil {
		return err
	}
	var poller l1.Poller
	runtime.SetReadiness(poller.CheckReadiness)
	poller.Run(ctx, time.Duration(c.PollInterval), runtime.Logger, r.runRound)
	return nil
}

func newRelayer(
	c Config, domain *protocol.Domain, signer *protocol.Signer, arbiter source, runtime *service.Runtime,
) (*relayer, error) {
	locator, err := c.NewLocator(domain)
	if err != nil {
		return nil, err
	}
	wallet := locator.Client.NewWallet(signer)
	wallet.Logger = runtime.Logger
	return &relayer{
		config: c, arbiter: arbiter, locator: locator, wallet: wallet, metrics: newMetrics(runtime.Registry),
		sender: l1.NewSender(wallet, protocol.Amount(c.MaxFeePerGas)),
	}, nil
}

// runRound sends what L1 lacks. Its error is the relayer's readiness.
func (r *relayer) runRound(ctx context.Context) error {
	contracts, err := r.locator.GetContracts(ctx)
	if err != nil {
		return err
	}
	err = r.readHead(ctx, contracts)
	if err != nil {
		return err
	}
	batches, planError := r.planBatches(ctx, contracts)
	if len(batches) == 0 && planError == nil {
		r.progressTime = time.Now()
	}
	sendError := r.sender.SendBatches(ctx, r.head, batches...)
	return errors.Join(planError, sendError, r.checkReserve(), r.checkStall())
}

// readHead reads the L1 state once per block.
func (r *relayer) readHead(ctx context.Context, contracts *l1.Contracts) error {
	head, err := contracts.Client.HeaderByNumber(ctx, nil)
	if err != nil {
		return fmt.Errorf("read the latest L1 block: %w", err)
	}
	if r.head != nil && head.Hash() == r.head.Hash() {
		return nil
	}
	progress, progressError := contracts.GetProgress(ctx, head.Number)
	balance, balanceError := contracts.Client.BalanceAt(ctx, r.wallet.Address(), head.Number)
	if err := errors.Join(progressError, balanceError); err != nil {
		return err
	}
	if progress.NextEpoch != r.progress.NextEpoch || progress.PayoutCount != r.progress.PayoutCount ||
		progress.SignerVersion != r.progress.SignerVersion {
		r.progressTime = time.Now()
	}
	r.head = head
	r.headTime = time.Now()
	r.progress = progress
	r.balance = l1.ToAmount(balance)
	r.metrics.recordState(progress, balance)
	return nil
}

func (r *relayer) checkReserve() error {
	if r.balance.Cmp(protocol.Amount(r.config.RootReserve)) < 0 {
		return fmt.Errorf("%w: %s has %s, which is below root_reserve of %s",
			l1.ErrInsufficientFunds, r.wallet.Address(), r.balance, r.config.RootReserve)
	}
	return nil
}

func (r *relayer) checkStall() error {
	timeout := time.Duration(r.config.StallTimeout)
	switch {
	case time.Since(r.headTime) > timeout:
		return fmt.Errorf("the L1 node has been at block %d for more than %s", r.head.Number, timeout)
	case time.Since(r.progressTime) > timeout:
		return fmt.Errorf("L1 has included none of the waiting calls for more than %s", timeout)
	}
	return nil
}
