// Package finalizer takes withdrawals through the portal on L1: all of them as `arbiter finalizer`, or a single one
// for `arbiter l1 finalize`.
//
// The service sends batches to the contract WithdrawalBatcher, which skips every step that is done or would fail. In
// each L1 block it derives them anew from that contract's state. So a crash, a reorganization and a second finalizer
// can cost gas, but never a payment, and never restart a delay. journal/finalizer.md has the alternatives.
package finalizer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	formatVersion = 1
	// queueCapacity is the value of queue.capacity. It bounds the memory and the file.
	queueCapacity = 100_000
	// backlogEpochCount is the number of new roots in one block that shows that the relayers deliver a backlog.
	backlogEpochCount = 8
	// paymentGas is the gas limit of a transaction with one usual step.
	paymentGas = l1.BatcherHeadroom + 1_000_000
)

// rollupSource is the part of *opstack.Client that the finalizer reads.
type rollupSource interface {
	FindCursorInLogs(
		ctx context.Context, earlierBlock, block protocol.Uint64, outputRoot protocol.Hash,
	) (opstack.WithdrawalCursor, error)
	ListWithdrawalPage(
		ctx context.Context, from opstack.PageCursor, block protocol.Uint64, outputRoot protocol.Hash,
	) ([]opstack.IncludedWithdrawal, opstack.PageCursor, error)
	proofSource
}

// finalizer belongs to the goroutine that calls runRound.
type finalizer struct {
	config  Config
	logger  *slog.Logger
	rollup  rollupSource
	locator *l1.Locator
	sender  *l1.Sender
	metrics *metrics
	lister  *lister
	// wakeLister does not block.
	wakeLister func()
	// paidEpoch and isPortalPaused are the only fields that the status server reads.
	paidEpoch      atomic.Uint64
	isPortalPaused atomic.Bool

	file     statefile.File[progress]
	saveTime time.Time
	queue    queue
	// cursor follows the last withdrawal that queue has received, or is nil.
	cursor   *opstack.PageCursor
	spending spending

	// The remaining fields describe the state after queue.head.
	contracts *l1.Contracts
	// game is nil while the portal would accept no proof.
	game *l1.Game
	// mustWait means that the next block gets no transaction.
	mustWait   bool
	fundsError error
	plan
}

// plan is what the finalizer sends for the next block.
type plan struct {
	// remainingGas is the part of the block's budget that batches leaves.
	remainingGas uint64
	batches      []l1.Batch
	// hasPayments and hasProofs mean that batches needs no further one of that step.
	hasPayments, hasProofs bool
}

// Run proves and finalizes withdrawals until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	domain, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	lock, err := datadir.OpenRecomputable(string(c.DataDir),
		datadir.Pin{Service: "finalizer", FormatVersion: formatVersion, GenesisHash: domain.GenesisHash})
	if err != nil {
		return err
	}
	defer lock.Close()
	signer, err := c.Key.Open(ctx, runtime)
	if err != nil {
		return err
	}
	rollup, err := connect.NewRollupClient(c.L2URLs, c.L2CA, &domain.Genesis)
	if err != nil {
		return err
	}
	defer rollup.Close()
	f, err := newFinalizer(c, domain, signer, rollup, runtime)
	if err != nil {
		return err
	}
	options := service.PollerOptions{
		Task: "finalizing", Logger: runtime.Logger, Interval: time.Duration(c.PollInterval), Timeout: l1.RoundTimeout,
	}
	sending := service.NewPoller(options, f.runRound)
	options.Task = "listing withdrawals"
	listing := service.NewPoller(options, f.lister.listPages)
	f.wakeLister = listing.Wake
	runtime.SetReadiness(func() error { return errors.Join(sending.CheckReadiness(), listing.CheckReadiness()) })
	group, ctx := errgroup.WithContext(ctx)
	if c.StatusListen != "" {
		listener, err := net.Listen("tcp", c.StatusListen)
		if err != nil {
			return fmt.Errorf("status_listen: %w", err)
		}
		group.Go(func() error { return f.serveStatus(ctx, listener, runtime.CheckReadiness) })
	}
	group.Go(func() error { return listing.Run(ctx) })
	return errors.Join(sending.Run(ctx), group.Wait(), f.saveProgress())
}

func newFinalizer(
	c Config, domain *protocol.Domain, signer protocol.DigestSigner, rollup rollupSource, runtime *service.Runtime,
) (*finalizer, error) {
	selected, selectionError := c.getSelection(domain)
	locator, locatorError := l1.Location{L1URL: c.L1URL}.NewLocator(domain)
	if err := errors.Join(selectionError, locatorError); err != nil {
		return nil, err
	}
	wallet := locator.Client.NewWallet(signer)
	wallet.Logger = runtime.Logger
	f := &finalizer{
		config: c, logger: runtime.Logger, rollup: rollup, locator: locator, metrics: newMetrics(runtime.Registry),
		sender: l1.NewSender(wallet, protocol.Amount(c.MaxFeePerGas)), wakeLister: func() {},
		queue: queue{
			caller: signer.Address(), gracePeriod: time.Duration(c.GracePeriod), progressTime: time.Now(),
			capacity: queueCapacity,
		},
		file: statefile.File[progress]{
			FS: runtime.FS, Path: filepath.Join(string(c.DataDir), "progress.json"), OnDamage: statefile.Recompute,
			Logger: runtime.Logger,
		},
	}
	f.lister = &lister{rollup: rollup, selection: selected, metrics: f.metrics, searchBlock: selected.FirstBlock - 1}
	f.loadProgress()
	return f, nil
}

// runRound sends what the next block can take. Its error is the finalizer's readiness.
func (f *finalizer) runRound(ctx context.Context) error {
	isNewHead, err := f.readHead(ctx)
	if err != nil {
		return err
	}
	if !f.queue.isFull() {
		var withdrawals []opstack.IncludedWithdrawal
		withdrawals, f.cursor = f.lister.takeWithdrawals()
		f.queue.appendWithdrawals(withdrawals)
	}
	if len(f.queue.entries) > 0 && !f.mustWait {
		err = f.sendSteps(ctx)
	}
	f.paidEpoch.Store(uint64(f.findPaidEpoch()))
	if isNewHead {
		f.queue.removePaidEntries(ctx)
		for _, e := range f.queue.evictFailedEntries() {
			f.logger.Warn("too many withdrawals have failed, so the oldest is left to its user", "withdrawal", e.hash)
			f.metrics.skipped.Inc()
		}
		f.recordMetrics()
	}
	if len(f.batches) == 0 && err == nil {
		f.queue.progressTime = time.Now()
	}
	if time.Since(f.saveTime) > saveInterval {
		err = errors.Join(err, f.saveProgress())
	}
	return errors.Join(err, f.fundsError, l1.CheckHeadAge(f.queue.head), f.checkStall())
}

// readHead reads the L1 state once per block, and then starts a new plan.
func (f *finalizer) readHead(ctx context.Context) (isNew bool, _ error) {
	head, err := f.locator.Client.GetHead(ctx)
	if err != nil || head.Hash() == f.queue.headHash {
		return false, err
	}
	contracts, err := f.locator.RefreshContracts(ctx)
	if err != nil {
		return false, err
	}
	var game *l1.Game
	switch found, err := contracts.FindProvableGame(ctx, head, 0); {
	case err == nil:
		game = &found
		f.lister.setGame(found)
		f.wakeLister()
	case !l1.IsGameMissing(err):
		return false, err
	}
	isPaused, pauseError := contracts.AtBlock(head.Number).IsPaused(ctx)
	feeError := f.spending.followHead(ctx, contracts.Client, f.queue.caller, head, f.config.getAllowance())
	if err := errors.Join(pauseError, feeError); err != nil {
		return false, err
	}
	// A batch of many roots needs most of a block, and is more urgent than any withdrawal.
	hasRootBacklog := game != nil && f.game != nil &&
		game.L2BlockNumber >= f.game.L2BlockNumber+backlogEpochCount*contracts.Domain.BlocksPerEpoch
	f.isPortalPaused.Store(isPaused)
	f.contracts, f.game, f.mustWait = contracts, game, isPaused || hasRootBacklog
	f.queue.head, f.queue.headHash, f.queue.batcher = head, head.Hash(), contracts.BindBatcher()
	f.fundsError = f.sender.CheckFunds(ctx, head, "a payment", paymentGas)
	// Up to half of a block, the finalizer alone never raises the base fee, and leaves the rest to roots and pauses.
	f.plan = plan{remainingGas: min(f.config.GasPerBlock, head.GasLimit/2)}
	return true, nil
}

// sendSteps completes the plan, and sends it. Payments go first, and are sent before the rollup nodes are asked.
func (f *finalizer) sendSteps(ctx context.Context) (failure error) {
	if !f.hasPayments {
		switch err := f.queue.refreshPage(ctx); {
		case errors.Is(err, l1.ErrNotDeployed):
			creation := l1.NewSingleBatch(f.queue.batcher.Creation)
			creation.Reserve = f.getReserve()
			f.plan = plan{batches: []l1.Batch{creation}, hasPayments: true, hasProofs: true}
		case err != nil:
			return err
		default:
			f.batches, failure = f.planPayments(ctx)
			f.hasPayments = failure == nil || len(f.batches) > 0
		}
	}
	if err := f.sendBatches(ctx); err != nil || !f.hasPayments || f.hasProofs || f.game == nil {
		return errors.Join(failure, err)
	}
	proofs, err := f.planProofs(ctx)
	f.batches = append(f.batches, proofs...)
	f.hasProofs = len(proofs) > 0 // Otherwise the lister can still deliver withdrawals for this block.
	return errors.Join(failure, err, f.sendBatches(ctx))
}

func (f *finalizer) sendBatches(ctx context.Context) error {
	err := f.sender.SendBatches(ctx, f.queue.head, f.batches...)
	if errors.Is(err, l1.ErrInsufficientFunds) && !f.getReserve().IsZero() {
		return fmt.Errorf("the recent fees of %s leave too little of daily_fee_limit: %w", f.spending.Fees, err)
	}
	return err
}

func (f *finalizer) getReserve() protocol.Amount {
	return f.spending.getReserve(f.config.getAllowance())
}

func (f *finalizer) checkStall() error {
	if timeout := time.Duration(f.config.StallTimeout); time.Since(f.queue.progressTime) > timeout {
		return fmt.Errorf("L1 has included no proof and no payment of a waiting withdrawal for more than %s", timeout)
	}
	return nil
}
