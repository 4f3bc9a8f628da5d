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

// rootGas is enough for one root under the Amsterdam rules.
const rootGas = 1_000_000

// relayer belongs to the goroutine of its poller.
type relayer struct {
	config  Config
	arbiter source
	locator *l1.Locator
	wallet  *l1.Wallet
	sender  *l1.Sender
	metrics *metrics

	// head is the latest L1 block, and contracts, progress and balance are the state after it.
	head      *types.Header
	contracts *l1.Contracts
	progress  l1.Progress
	balance   protocol.Amount
	// acceptsRoots is false while the factory would refuse a game, or the portal would never trust it. Such a game
	// would still use up its epoch.
	acceptsRoots bool
	// deliveryError is why a root that resolved now could not be delivered after head, or nil.
	deliveryError error
	// progressTime is when progress last changed or nothing was left to send.
	progressTime time.Time
}

// Run relays until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	signer, err := c.Key.Open(ctx, runtime)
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
	poller := service.NewPoller(service.PollerOptions{
		Task: "relaying", Logger: runtime.Logger, Interval: time.Duration(c.PollInterval), Timeout: l1.RoundTimeout,
	}, r.runRound)
	runtime.SetReadiness(poller.CheckReadiness)
	return poller.Run(ctx)
}

func newRelayer(
	c Config, domain *protocol.Domain, signer protocol.DigestSigner, arbiter source, runtime *service.Runtime,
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
	if err := r.readHead(ctx); err != nil {
		return err
	}
	batches, planError := r.planBatches(ctx, r.contracts)
	if len(batches) == 0 && planError == nil {
		r.progressTime = time.Now()
	}
	sendError := r.sender.SendBatches(ctx, r.head, batches...)
	return errors.Join(planError, sendError, r.deliveryError, r.checkReserve(), l1.CheckHeadAge(r.head), r.checkStall())
}

// readHead reads the L1 state once per block.
func (r *relayer) readHead(ctx context.Context) error {
	head, err := r.locator.Client.GetHead(ctx)
	if err != nil {
		return err
	}
	if r.head != nil && head.Hash() == r.head.Hash() {
		return nil
	}
	contracts, err := r.locator.RefreshContracts(ctx)
	if err != nil {
		return err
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
	r.contracts = contracts
	r.deliveryError = r.checkDelivery(ctx, contracts)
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

// checkDelivery returns an error unless the relayer could pay for a root, and the portal would then accept it.
// It also sets acceptsRoots.
func (r *relayer) checkDelivery(ctx context.Context, contracts *l1.Contracts) error {
	problems, err := contracts.FindRegistrationProblems(ctx)
	r.acceptsRoots = len(problems) == 0
	for _, problem := range problems {
		if problem.Kind != protocol.L1NotAttached { // The deployment only runs beside a chain.
			err = errors.Join(err, errors.New(problem.Detail))
		}
	}
	return errors.Join(err, r.sender.CheckFunds(ctx, r.head, "a root", rootGas))
}

func (r *relayer) checkStall() error {
	if timeout := time.Duration(r.config.StallTimeout); time.Since(r.progressTime) > timeout {
		return fmt.Errorf("L1 has included none of the waiting calls for more than %s", timeout)
	}
	return nil
}
