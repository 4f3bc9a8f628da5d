package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pauserPollInterval = 500 * time.Millisecond
	// pauserCheckInterval is the time between checks that an idle pauser could pause.
	pauserCheckInterval = 15 * time.Second
	// pauseReserveFactor is the rise of the fees after which an idle pauser must still be able to pay for a pause.
	pauseReserveFactor = 10
	// pauseExtensionLead is the time before its expiry at which a pause is extended. It exceeds pauseExpiryNotice.
	pauseExtensionLead = 30 * 24 * time.Hour
)

// Pauser keeps the portal paused for as long as there is a reason. It never unpauses, and lets no pause expire.
type Pauser struct {
	locator *Locator
	wallet  *Wallet
	sender  *Sender
	poller  *service.Poller
	// getReason is nil until Run.
	getReason func() string
	// nextCheck is the time of the next request while there is no reason to pause.
	nextCheck      time.Time
	lastPausedTime time.Time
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
	p := &Pauser{locator: locator, wallet: wallet, sender: sender}
	p.poller = service.NewPoller(service.PollerOptions{
		Task: "guarding the portal", Logger: logger, Interval: pauserPollInterval, Timeout: RoundTimeout,
	}, p.runRoundIfDue)
	return p, nil
}

// Run pauses the portal whenever getReason returns a non-empty text, until ctx ends. It needs no replica.
func (p *Pauser) Run(ctx context.Context, getReason func() string) {
	p.getReason = getReason
	_ = p.poller.Run(ctx) // No error is fatal.
}

// GetLastPausedTime returns when the pauser last saw the portal paused. Only Run's getReason may call it.
func (p *Pauser) GetLastPausedTime() time.Time { return p.lastPausedTime }

func (p *Pauser) runRoundIfDue(ctx context.Context) error {
	reason := p.getReason()
	if reason == "" && time.Now().Before(p.nextCheck) {
		return nil
	}
	if err := p.runRound(ctx, reason); err != nil {
		p.nextCheck = time.Time{}
		return fmt.Errorf("unable to pause the portal: %w", err)
	}
	p.nextCheck = time.Now().Add(pauserCheckInterval)
	return nil
}

// CheckReadiness returns an error if the pauser lacks a current L1 node, a pause call that succeeds, or the ETH for it.
func (p *Pauser) CheckReadiness() error { return p.poller.CheckReadiness() }

func (p *Pauser) runRound(ctx context.Context, reason string) error {
	contracts, err := p.locator.GetContracts(ctx)
	if err != nil {
		return err
	}
	head, headError := contracts.Client.GetHead(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	isAttached, attachedError := contracts.IsAttached(ctx)
	if err := cmp.Or(headError, pausedError, attachedError); err != nil {
		return err
	}
	if !isAttached {
		return CheckHeadAge(head)
	}
	if isPaused {
		p.lastPausedTime = time.Now()
		isDue, err := contracts.isExtensionDue(ctx, head, reason != "")
		if err != nil || !isDue {
			return errors.Join(CheckHeadAge(head), err)
		}
		reason = cmp.Or(reason, "the pause was about to expire")
	}
	call, err := contracts.NewPauseCall(ctx, p.wallet.Address(), reason)
	switch {
	case err != nil:
	case reason != "":
		batch := NewSingleBatch(call)
		batch.ID = call.Description // Another reason does not make a pending pause obsolete.
		err = p.sender.SendBatches(ctx, head, batch)
	default:
		err = p.checkPause(ctx, head, call)
	}
	return errors.Join(CheckHeadAge(head), err)
}

// checkPause returns an error if the call would revert, or if the wallet has too little reserve for it.
func (p *Pauser) checkPause(ctx context.Context, head *types.Header, call Call) error {
	gas, err := p.wallet.EstimateGas(ctx, call)
	if err != nil {
		return err
	}
	return p.sender.CheckFunds(ctx, head, "the reserve for a pause", pauseReserveFactor*gas)
}
