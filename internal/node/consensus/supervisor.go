package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/redact"
	"arbiter/protocol"
)

const recoveryRetryInterval = 100 * time.Millisecond

// supervisor is the goroutine that alternates between incarnations and the repairs that their ends call for.
// Other goroutines use only its getters, abort, rebuilds and neededIndex.
type supervisor struct {
	dependencies *dependencies
	// current is nil or has ended while the replica takes no part in Raft. outage then says why.
	current atomic.Pointer[Incarnation]
	outage  atomic.Pointer[string]
	// neededIndex is the index of the last downloaded snapshot, from its first byte until the replica is ready.
	neededIndex atomic.Uint64
	fatalErrors chan error
	rebuilds    chan rebuildRequest

	// startedAt is when the member began to dial its configured peers.
	startedAt time.Time
	// untrustedReason is a reason to recover that is not in the manifest yet.
	untrustedReason error
	// downloadTimeout is how long the source of the next snapshot may send nothing.
	downloadTimeout time.Duration
	// hasQueriedPeers is set once an incarnation of this process has queried its peers and ended.
	hasQueriedPeers bool
	// hasSeenIOError is set if an I/O error has ended an incarnation since the last recoverFromIOError succeeded.
	hasSeenIOError bool
}

func newSupervisor(d *dependencies) *supervisor {
	s := &supervisor{dependencies: d, fatalErrors: make(chan error, 1), downloadTimeout: minDownloadTimeout}
	s.rebuilds = make(chan rebuildRequest)
	s.outage.Store(new("the replica is starting"))
	return s
}

// getIncarnation returns the running incarnation.
func (s *supervisor) getIncarnation() (*Incarnation, error) {
	if current := s.current.Load(); current != nil && current.ctx.Err() == nil {
		return current, nil
	}
	if s.dependencies.directory.IsFull() {
		return nil, ErrDiskFull
	}
	return nil, newRecoveringError(*s.outage.Load())
}

// getServingIncarnation returns the incarnation if its state may be shown to clients.
func (s *supervisor) getServingIncarnation() (*Incarnation, error) {
	current, err := s.getIncarnation()
	if err == nil {
		err = current.checkServing()
	}
	if err != nil {
		return nil, err
	}
	return current, nil
}

// getReadyIncarnation returns the incarnation if it accepts writes and linearizable reads.
func (s *supervisor) getReadyIncarnation() (*Incarnation, error) {
	current, err := s.getIncarnation()
	if err != nil {
		return nil, err
	}
	return current, current.checkReady()
}

// isFatal reports whether only another configuration or release can help.
func isFatal(err error) bool {
	return errors.Is(err, ErrMisconfigured) || protocol.GetReason(err) == protocol.ReasonRuleVersion
}

// abort makes run return err.
func (s *supervisor) abort(err error) {
	select {
	case s.fatalErrors <- err:
	default:
	}
}

// run returns nil when ctx ends, and otherwise only a fatal error.
func (s *supervisor) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case err := <-s.fatalErrors:
			cancel(err)
		case <-ctx.Done():
		}
	}()
	s.startedAt = time.Now()
	s.addConfiguredPeers()
	for ctx.Err() == nil {
		err := s.runUntilRebuild(ctx)
		if isFatal(err) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			s.reportOutage(err)
			service.Sleep(ctx, recoveryRetryInterval)
		}
	}
	if err := context.Cause(ctx); isFatal(err) {
		return err
	}
	return nil
}

func (s *supervisor) reportOutage(cause error) {
	detail := redact.Addresses(cause.Error()) // Clients get it as the status, and as an error.
	previous := s.outage.Swap(&detail)
	if *previous != detail {
		s.dependencies.options.Logger.Warn("replica is out of service", "cause", cause.Error())
	}
}

func (s *supervisor) reportDivergence(cause error) {
	s.dependencies.metrics.DivergenceCount.Add(1)
	s.dependencies.options.Logger.Error("state diverged", "cause", cause)
}

// rebuildRequest is a call of Host.Rebuild.
type rebuildRequest struct {
	edit   func(*storage.Directory) error
	result chan error
}

// runUntilRebuild is runOnce, unless a rebuildRequest interrupts that.
func (s *supervisor) runUntilRebuild(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- s.runOnce(ctx) }()
	select {
	case err := <-result:
		return err
	case request := <-s.rebuilds:
		cancel()
		s.dependencies.options.Logger.Debug("rebuilding the data directory", "interrupted", <-result)
		s.dependencies.publisher.clearState()
		s.addConfiguredPeers()
		request.result <- request.edit(s.dependencies.directory)
		return nil
	}
}

func (s *supervisor) addConfiguredPeers() {
	for name, address := range s.dependencies.options.Peers {
		s.dependencies.peers.Add(name, address)
	}
}

// runOnce runs one repair, or one incarnation.
func (s *supervisor) runOnce(ctx context.Context) error {
	d := s.dependencies
	if err := s.saveUntrustedReason(); err != nil {
		return err
	}
	if err := d.directory.Verify(); err != nil {
		return s.recoverFromMajority(ctx, err)
	}
	start := time.Now()
	store, err := d.directory.OpenStore()
	openDuration := time.Since(start)
	if err != nil {
		// The cause can be transient, so the next attempt opens the store again unless the recovery has replaced it.
		return s.recoverFromMajority(ctx, err)
	}
	cause := s.runIncarnation(ctx, store, func(started *Incarnation) {
		d.options.Logger.Info("replica takes part in Raft", "store_open", openDuration, "startup", time.Since(start))
		s.current.Store(started)
		s.outage.Store(new("the replica is closing its data directory"))
	})
	s.current.Store(nil)
	if errors.Is(cause, errDiverged) {
		s.reportDivergence(cause)
	}
	if errors.Is(cause, errDiverged) || errors.Is(cause, errRolledBack) || storage.IsUntrusted(cause) {
		s.untrustedReason = cause
		d.publisher.discardState()
		return errors.Join(store.Close(), s.saveUntrustedReason())
	}
	if ctx.Err() == nil {
		s.reportOutage(cause) // Closing can wait for the failed disk.
	}
	if err := store.Close(); err != nil {
		return errors.Join(cause, err)
	}
	if lagging, ok := errors.AsType[*laggingError](cause); ok {
		return s.catchUp(ctx, lagging, store.Log.HardState())
	}
	if errors.Is(cause, syscall.EIO) {
		return s.recoverFromIOError(ctx, cause)
	}
	return cause
}

// recoverFromIOError replaces the content once I/O errors repeat, as those of a bad sector do. The directory stays
// trusted, because the cause can be transient and common to a majority.
func (s *supervisor) recoverFromIOError(ctx context.Context, cause error) error {
	if s.hasSeenIOError {
		cause = s.recoverFromMajority(ctx, cause)
	}
	s.hasSeenIOError = cause != nil
	return cause
}

func (s *supervisor) saveUntrustedReason() error {
	reason := s.untrustedReason
	if reason == nil {
		return nil
	}
	err := s.dependencies.directory.Update(func(manifest *storage.Manifest) {
		manifest.UntrustedReason = reason.Error()
		if errors.Is(reason, errDiverged) {
			manifest.DivergedAt = time.Now()
			manifest.DivergedGeneration = manifest.Generation
			manifest.RevokedCertificates = nil // Those of a fork could exclude every source of a snapshot.
		}
	})
	if err != nil {
		return fmt.Errorf("%w; recording that failed: %w", reason, err)
	}
	s.untrustedReason = nil
	return nil
}
