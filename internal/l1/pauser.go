package l1

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/protocol"
)

const (
	pauserPollInterval = 500 * time.Millisecond
	// pauserCheckInterval is the time between checks that an idle pauser could pause.
	pauserCheckInterval = time.Minute
	// pauserStallTimeout is the time without a new block after which the L1 node counts as stalled.
	pauserStallTimeout = 5 * time.Minute
	// pauseReserveFactor is the rise of the fees after which an idle pauser must still be able to pay for a pause.
	pauseReserveFactor = 10
)

// Pauser keeps the portal paused for as long as there is a reason. It never unpauses.
type Pauser struct {
	poller  Poller
	locator *Locator
	wallet  *Wallet
	sender  *Sender
	logger  *slog.Logger
	// nextCheck is the time of the next request while there is no reason to pause.
	nextCheck time.Time
	// headTime is when the node first reported headHash as its latest block.
	headHash protocol.Hash
	headTime time.Time
}

// NewPauser returns a pauser whose transactions signer pays for.
func NewPauser(
	location Location, domain *protocol.Domain, signer *protocol.Signer, logger *slog.Logger,
) (*Pauser, error) {
	locator, err := location.NewLocator(domain)
	if err != nil {
		return nil, err
	}
	wallet := locator.Client.NewWallet(signer)
	wallet.Logger = logger
	sender := NewSender(wallet, unlimitedFee)
	return &Pauser{locator: locator, wallet: wallet, sender: sender, logger: logger}, nil
}

// Run pauses the portal whenever getReason returns a non-empty text, until ctx ends. It needs no replica.
func (p *Pauser) Run(ctx context.Context, getReason func() string) {
	p.poller.Run(ctx, pauserPollInterval, p.logger, func(ctx context.Context) error {
		reason := getReason()
		if reason == "" && time.Now().Before(p.nextCheck) {
			return nil
		}
		err := p.runRound(ctx, reason)
		if err != nil {
			return fmt.Errorf("unable to pause the portal: %w", err)
		}
		p.nextCheck = time.Now().Add(pauserCheckInterval)
		return nil
	})
}

// CheckReadiness returns an error if the pauser lacks its L1 node, the right to pause or the ETH for it.
func (p *Pauser) CheckReadiness() error { return p.poller.CheckReadiness() }

func (p *Pauser) runRound(ctx context.Context, reason string) error {
	contracts, err := p.locator.GetContracts(ctx)
	if err != nil {
		return err
	}
	head, headError := contracts.Client.HeaderByNumber(ctx, nil)
	isPaused, pausedError := contracts.IsPaused(ctx)
	if err := errors.Join(headError, pausedError); err != nil {
		return err
	}
	if head.Hash() != p.headHash {
		p.headHash = head.Hash()
		p.headTime = time.Now()
	}
	var stallError error
	if time.Since(p.headTime) > pauserStallTimeout {
		stallError = fmt.Errorf("the L1 node has been at block %d for more than %s", head.Number, pauserStallTimeout)
	}
	if isPaused {
		return stallError
	}
	call, err := contracts.NewPauseCall(ctx, p.wallet.Address(), reason)
	switch {
	case err != nil:
	case reason != "":
		err = p.sender.SendBatches(ctx, head, NewSingleBatch(call))
	default:
		err = p.checkPause(ctx, head, call)
	}
	return errors.Join(stallError, err)
}

// checkPause returns an error if the call would revert, or if the wallet has too little reserve for it.
func (p *Pauser) checkPause(ctx context.Context, head *types.Header, call Call) error {
	gas, err := p.wallet.EstimateGas(ctx, call)
	if err != nil {
		return err
	}
	return p.sender.CheckFunds(ctx, head, "the reserve for a pause", pauseReserveFactor*gas)
}
