package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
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

// Pauser keeps the portal paused for as long as there is a reason. It never unpauses, and lets no pause expire
// unless it is a deputy, which cannot extend one.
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
	// pausedHead is the block in which the last round found the portal paused for a reason, and had nothing to send.
	pausedHead protocol.Hash
	canPause   atomic.Bool
}

// NewPauser returns a pauser whose transactions signer pays for.
func NewPauser(
	location Location, domain *protocol.Domain, signer protocol.DigestSigner, logger *slog.Logger,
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
	if reason != "" { // A quota that is smaller than one round would otherwise restart the round forever.
		ctx = WithQuotaWait(ctx)
	}
	if err := p.runRound(ctx, reason); err != nil {
		p.nextCheck = time.Time{}
		return fmt.Errorf("unable to pause the portal: %w", err)
	}
	p.nextCheck = time.Now().Add(pauserCheckInterval)
	return nil
}

// CanPause reports whether the last simulated pause has paused the portal, and the wallet could pay for it. It is safe
// for concurrent use.
func (p *Pauser) CanPause() bool { return p.canPause.Load() }

// CheckReadiness returns an error unless CanPause holds, or the portal has never trusted the deployment.
func (p *Pauser) CheckReadiness() error { return p.poller.CheckReadiness() }

func (p *Pauser) runRound(ctx context.Context, reason string) error {
	var canPause bool
	defer func() { p.canPause.Store(canPause) }()
	head, err := p.locator.Client.GetHead(ctx)
	if err != nil {
		return err
	}
	if head.Hash() == p.pausedHead && CheckHeadAge(head) == nil {
		canPause = true
		p.lastPausedTime = time.Now()
		return nil
	}
	contracts, err := p.locator.RefreshContracts(ctx)
	if err != nil {
		return err
	}
	isPaused, pausedError := contracts.IsPaused(ctx)
	isAttached, attachedError := contracts.IsAttached(ctx)
	if err := cmp.Or(pausedError, attachedError); err != nil {
		return err
	}
	if isPaused {
		p.lastPausedTime = time.Now()
	}
	route, err := contracts.FindPauseRoute(ctx, p.wallet)
	switch {
	case err != nil:
	case isAttached && !isPaused && reason != "":
		err = p.sendPause(ctx, head, route, reason)
	case isAttached && isPaused && route.isExtensionDue(head, reason != ""):
		err = p.sendPause(ctx, head, route, cmp.Or(reason, "the pause was about to expire"))
	default:
		if !isPaused || !route.IsExhausted(head) {
			err = p.checkPause(ctx, head, route)
		}
		if err == nil && isPaused && reason != "" {
			p.pausedHead = head.Hash()
		}
	}
	ageError := CheckHeadAge(head)
	canPause = err == nil && ageError == nil
	if !isAttached { // A trial shows whether the pauser could pause, but does not require it.
		return ageError
	}
	return errors.Join(ageError, err)
}

// sendPause also sends a pause that the node cannot simulate. The next round reads its effect from the portal.
func (p *Pauser) sendPause(ctx context.Context, head *types.Header, route *PauseRoute, reason string) error {
	_, simulationError := route.Simulate(ctx)
	if errors.Is(simulationError, ErrPauseIneffective) {
		return simulationError
	}
	// The ID is constant, because another reason does not make a pending pause obsolete.
	batch := Batch{ID: "pause", Count: 1, NewCall: func(ctx context.Context, _ int) (Call, error) {
		return route.NewCall(ctx, reason)
	}}
	return errors.Join(simulationError, p.sender.SendBatches(ctx, head, batch))
}

// checkPause returns an error if a pause would have no effect, or if the wallet has too little reserve for it.
func (p *Pauser) checkPause(ctx context.Context, head *types.Header, route *PauseRoute) error {
	gas, err := route.Simulate(ctx)
	if err != nil {
		return err
	}
	return p.sender.CheckFunds(ctx, head, "the reserve for a pause", pauseReserveFactor*gas)
}
