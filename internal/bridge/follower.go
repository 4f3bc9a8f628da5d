package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval    = 200 * time.Millisecond
	haltLogInterval = time.Minute
	// summaryTimeout only turns an outage into an error that names its cause.
	summaryTimeout = 30 * time.Second
	// rootTimeout ends the wait for a resolved root that has no certificate.
	rootTimeout = 2 * time.Second
	// majorityPollInterval limits how long the hold runs during a pause that one replica omits.
	majorityPollInterval = time.Second
	// holdSaveInterval is the most that a crash adds to a hold.
	holdSaveInterval = time.Second
	holdLease        = client.HoldLease
)

// arbiterClient is the part of client.Client that the bridge uses. It returns only roots with a verified certificate.
type arbiterClient interface {
	client.LinkVerifier
	client.ReleaseLister
	GetConfig(ctx context.Context) (protocol.Config, error)
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
	GetPayouts(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
	GetGovernance(
		ctx context.Context, from protocol.Uint64, limit int,
	) (protocol.Page[protocol.GovernanceRecord], error)
	SubmitAll(ctx context.Context, submissions []*protocol.Submission) []client.Outcome
	ControlBridge(ctx context.Context, signer protocol.DigestSigner, control protocol.BridgeControl) error
}

// replicaClient is the part of client.Client with which the bridge reads one replica.
type replicaClient interface {
	client.LinkVerifier
	client.PayerReplica
	connect.RulesReader
	StreamRoots(ctx context.Context, from protocol.Uint64) iter.Seq2[protocol.Root, error]
}

// followerOptions are the immutable dependencies of a follower.
type followerOptions struct {
	domain   *protocol.Domain
	arbiter  arbiterClient
	replicas []replicaClient
	// signer is nil if the bridge has no key.
	signer protocol.DigestSigner
	store  *store
	logger *slog.Logger
	// trusted has only the roots that SelectRoots returns.
	trusted       config.TrustedHistory
	proofSources  []proofSource
	portalSources []portalSource
	peers         []*peer
	signers       []protocol.Address
	hold          time.Duration
	// withdrawals is nil if the bridge pays only claims.
	withdrawals    withdrawalSource
	spoolDirectory string
}

// follower keeps the record in step with the arbiter. Roots, releases and the bond lists each have their own poller, so
// that neither a long list nor a root without a certificate delays anything else.
type follower struct {
	followerOptions
	clock *client.HoldClock
	// resolvedEpoch, sealedEpoch and listedCount are those of the last summary.
	resolvedEpoch, sealedEpoch, listedCount atomic.Uint64
	// paidEpoch is the last epoch whose automatic payment is complete.
	paidEpoch atomic.Uint64
	// truncationCount is the number of consecutive rounds that found other releases. The release poller owns it.
	truncationCount int
	// rootsCurrentAt is when fetchRoots last succeeded.
	rootsCurrentAt atomic.Pointer[time.Time]
	// isControlOmitted is the last result of pollMajority.
	isControlOmitted atomic.Bool
	rootProgress     rootProgress
	// rules is nil until the control poller has read them.
	rules   atomic.Pointer[protocol.Rules]
	custody *custody
	// nextRevocationCheck is zero unless the record has an unconfirmed revocation. The control poller owns it.
	nextRevocationCheck time.Time
	// claims holds the releases in progress, by withdrawal hash.
	claims singleflight.Group
	// trustedRoots maps the epoch of each of trusted.Roots to it, and is immutable.
	trustedRoots map[protocol.Uint64]protocol.Root

	controlPoller *service.Poller
	rootPoller    *service.Poller
	releasePoller *service.Poller
	custodyPoller *service.Poller
}

func newFollower(options followerOptions) *follower {
	f := &follower{followerOptions: options}
	f.clock = client.NewHoldClock(options.store.getHeader().HoldTime)
	f.rootsCurrentAt.Store(new(time.Time))
	f.custody = newCustody(f)
	f.trustedRoots = map[protocol.Uint64]protocol.Root{}
	for _, root := range f.trusted.Roots {
		f.trustedRoots[root.Epoch] = root
	}
	newPoller := func(task string, timeout time.Duration, runRound func(context.Context) error) *service.Poller {
		return service.NewPoller(service.PollerOptions{
			Task: task, Logger: f.logger, Interval: pollInterval, Timeout: timeout, FatalError: ErrContradiction,
		}, runRound)
	}
	f.controlPoller = newPoller("reading the arbiter's summary", 0, f.synchronizeControl)
	f.rootPoller = newPoller("reading roots", rootTimeout, f.fetchRoots)
	f.releasePoller = newPoller("reading releases", 0, f.synchronizeReleases)
	f.custodyPoller = newPoller("reading deposits and payouts", 0, f.custody.synchronizeLists)
	return f
}

func (f *follower) getReader() client.PayerReader[replicaClient] {
	return client.PayerReader[replicaClient]{Domain: f.domain, Signers: f.signers, Replicas: f.replicas}
}

// checkReadiness returns nil if the bridge would release a valid claim, unless an operator has paused or denied it.
func (f *follower) checkReadiness() error { return cmp.Or(f.checkCanPay(), f.checkRootsCurrent()) }

func (f *follower) checkRootsCurrent() error {
	nextEpoch := uint64(f.store.getHeader().Epoch) + 1
	if nextEpoch <= f.resolvedEpoch.Load() && time.Since(*f.rootsCurrentAt.Load()) > 2*pollInterval {
		return fmt.Errorf("no replica has sent the root of epoch %d with a majority of the pinned signers", nextEpoch)
	}
	return nil
}

// checkCanPay is checkReadiness for a claim against a recorded root.
func (f *follower) checkCanPay() error {
	if err := cmp.Or(f.store.getHeader().CheckNotHalted(), f.controlPoller.CheckReadiness()); err != nil {
		return err
	}
	if idleTime := f.clock.GetTimeSinceRenewal(); idleTime > holdLease {
		return fmt.Errorf("no replica with a majority has answered for %s", idleTime.Round(time.Second))
	}
	err := cmp.Or(f.releasePoller.CheckReadiness(), f.checkCanRelease(), f.custodyPoller.CheckReadiness())
	if errors.Is(err, service.ErrStarting) {
		return protocol.Errorf(protocol.ReasonRecovering,
			"the bridge is reading the arbiter's lists, and has %d of %d releases",
			f.store.getHeader().getReplicatedCount(), f.listedCount.Load())
	}
	return err
}

// run follows the arbiter until ctx ends. A halted bridge keeps running, so that it can report the cause.
func (f *follower) run(ctx context.Context) error {
	if f.store.getHeader().HaltCause == "" {
		if err := saveItems(f.store, f.trusted.Releases, (*transaction).trustRelease); err != nil {
			return err
		}
		contradiction := f.followArbiter(ctx)
		if contradiction == nil {
			return nil
		}
		if err := f.setHaltCause(contradiction.Error()); err != nil {
			return errors.Join(contradiction, err)
		}
	}
	for ctx.Err() == nil {
		f.logger.Error("the bridge has halted and pays nothing until 'arbiter bridge resume --config' succeeds",
			"cause", f.store.getHeader().HaltCause)
		service.Sleep(ctx, haltLogInterval)
	}
	return nil
}

// followArbiter returns the first ErrContradiction, or nil once ctx ends.
func (f *follower) followArbiter(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, poller := range []*service.Poller{f.controlPoller, f.rootPoller, f.releasePoller, f.custodyPoller} {
		group.Go(func() error { return poller.Run(ctx) })
	}
	group.Go(func() error {
		return service.NewPoller(service.PollerOptions{
			Task: "reading the summaries of all replicas", Logger: f.logger, Interval: majorityPollInterval,
		}, f.pollMajority).Run(ctx)
	})
	for _, source := range f.proofSources {
		group.Go(func() error { return proofFetcher{f.followerOptions, source}.run(ctx) })
	}
	group.Go(func() error {
		f.watchForPortal(ctx)
		return nil
	})
	group.Go(func() error {
		f.payAutomatically(ctx)
		return nil
	})
	for index := range f.peers {
		group.Go(func() error { return f.watchPeer(ctx, index) })
	}
	for _, replica := range f.replicas {
		group.Go(func() error { return f.followReplica(ctx, replica) })
	}
	return group.Wait()
}

// fetchSummary returns the arbiter's summary if its last root agrees with the record. The summary is linearizable, so
// a count below one that was recorded before the call is a rollback and not a lagging replica.
func (f *follower) fetchSummary(ctx context.Context) (protocol.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	recorded := f.store.getHeader()
	summary, err := f.arbiter.GetSummary(ctx)
	if err != nil {
		return summary, fmt.Errorf("read the arbiter's summary: %w", err)
	}
	firstVersion := summary.Bridge.Version // Its replica also serves the lists.
	summary = f.overruleSummary(ctx, summary, recorded)
	if recorded.Control.Paused || recorded.ArePayoutsPaused || recorded.IsDenialUnconfirmed ||
		recorded.isNewDenial(summary) || f.isControlOmitted.Load() {
		if summary.Bridge, err = f.confirmForRecord(ctx, summary.Bridge); err != nil {
			return summary, fmt.Errorf("confirm the bridge state: %w", err)
		}
	}
	err = f.checkControlVersion(ctx, min(firstVersion, summary.Bridge.Version), recorded.Control.Version)
	if err := cmp.Or(err, recorded.checkLostItems(summary)); err != nil {
		return summary, err
	}
	if summary.ResolvedEpoch < recorded.Epoch {
		return summary, newRollbackError("root", summary.ResolvedEpoch, recorded.Epoch)
	}
	f.resolvedEpoch.Store(uint64(summary.ResolvedEpoch))
	f.sealedEpoch.Store(uint64(summary.SealedEpoch))
	f.listedCount.Store(uint64(summary.ReleaseCount))
	return summary, f.checkLastRoot(ctx, summary)
}

// synchronizeControl follows pauses, denials and the bridge's role.
func (f *follower) synchronizeControl(ctx context.Context) error {
	summary, err := f.fetchSummary(ctx)
	if err != nil {
		return err
	}
	f.clock.RenewLease(summary.Bridge.Paused)
	if err := f.saveControl(summary.Bridge); err != nil {
		return err
	}
	if err := f.confirmDenial(ctx); err != nil {
		return err
	}
	f.rootProgress.observeSummary(f.store.getHeader().Epoch, summary.ResolvedEpoch)
	if summary.ResolvedEpoch > f.store.getHeader().Epoch {
		f.rootPoller.Wake()
	}
	return f.synchronizeRules(ctx, summary.ConfigVersion)
}

func (f *follower) saveControl(control protocol.BridgeState) error {
	return f.updateControl(func(protocol.BridgeState) protocol.BridgeState { return control })
}

// updateControl replaces the recorded bridge state by the result of change, and keeps a permanent denial.
func (f *follower) updateControl(change func(protocol.BridgeState) protocol.BridgeState) error {
	return f.store.updateState(func(t *transaction) error {
		permanent := t.header.getPermanentDenial()
		control := change(t.header.Control).Merge(permanent)
		t.header.IsDenialUnconfirmed = control.DeniedEpoch != permanent.DeniedEpoch && len(f.replicas) > 1
		t.header.ConfirmedDeniedEpoch = permanent.DeniedEpoch
		holdTime := f.clock.GetTime()
		if control != t.header.Control || holdTime >= t.header.HoldTime+holdSaveInterval {
			t.header.HoldTime = holdTime
		}
		t.header.Control = control
		t.header.RequiresSigner = true
		return nil
	})
}

// clearHalt resumes a halted bridge if the arbiter agrees with the whole record.
func (f *follower) clearHalt(ctx context.Context) error {
	summary, err := f.fetchSummary(ctx)
	if err != nil {
		return err
	}
	if err := f.custody.checkLists(ctx, summary); err != nil {
		return err
	}
	if err := f.custody.compareDeposits(ctx); err != nil {
		return err
	}
	return f.setHaltCause("")
}

func (f *follower) setHaltCause(cause string) error {
	return f.store.updateState(func(t *transaction) error {
		t.header.HaltCause = cause
		return nil
	})
}
