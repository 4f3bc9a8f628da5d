package l1

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// arbiterTimeout bounds a request to the arbiter, whose outage must not delay the comparison with the rollup.
	arbiterTimeout = 5 * time.Second
	// verificationConcurrency is the number of claims that the sources are asked about at once.
	verificationConcurrency = 8
)

// ErrWrongGame means that a game on L1 has a root that the rollup or the arbiter contradicts.
var ErrWrongGame = errors.New("wrong root on L1")

// RootSources are what the roots on L1 are compared with. Whoever holds a majority of the replicas' keys can post a
// root to L1 that the arbiter never resolved, so checking the arbiter alone is not enough. They must be safe for
// concurrent use, except for ReportPruned.
type RootSources struct {
	// IsPrunedOrEqual is nil or that method of opstack.Client. It decides a root for which Rollup has no majority.
	IsPrunedOrEqual func(ctx context.Context, epoch protocol.Uint64, root protocol.Hash) bool

	Rollup interface {
		GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	}
	Arbiter epochSource
	// ReportPruned, unless it is nil, gets each epoch whose root is accepted only because the arbiter has it too.
	ReportPruned func(epoch protocol.Uint64)
}

type epochSource interface {
	GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error)
}

// failFastArbiter sends no request after one has timed out. Otherwise faulty replicas could post many roots that the
// rollup can't decide yet, and delay the comparison of an earlier one by arbiterTimeout for each.
type failFastArbiter struct {
	next        epochSource
	hasTimedOut atomic.Bool
}

func (a *failFastArbiter) GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error) {
	if a.hasTimedOut.Load() {
		return protocol.Epoch{}, fmt.Errorf("skipped after an unanswered request to the arbiter: %w",
			context.DeadlineExceeded)
	}
	state, err := a.next.GetEpoch(ctx, epoch)
	if ctx.Err() != nil {
		a.hasTimedOut.Store(true)
	}
	return state, err
}

// verifyClaims yields each claim in order, with the error of verifyClaim. It verifies several at once.
func (s RootSources) verifyClaims(
	ctx context.Context, domain *protocol.Domain, claims []gameClaim,
) iter.Seq2[gameClaim, error] {
	type result struct {
		isPruned bool
		finding  error
	}
	return func(yield func(gameClaim, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var results []chan result
		for index, claim := range claims {
			for len(results) < min(index+verificationConcurrency, len(claims)) {
				next, done := claims[len(results)], make(chan result, 1)
				results = append(results, done)
				running.Go(func() {
					isPruned, finding := s.verifyClaim(ctx, domain, next)
					done <- result{isPruned, finding}
				})
			}
			outcome := <-results[index]
			if outcome.isPruned && s.ReportPruned != nil {
				s.ReportPruned(domain.EpochOfBlock(claim.L2BlockNumber))
			}
			if !yield(claim, outcome.finding) {
				return
			}
		}
	}
}

// verifyClaim returns no error for a correct claim and ErrWrongGame for a wrong one. Any other error leaves it
// undecided. isPruned means that the claim is accepted only because the arbiter has its root too.
func (s RootSources) verifyClaim(
	ctx context.Context, domain *protocol.Domain, claim gameClaim,
) (isPruned bool, _ error) {
	epoch := domain.EpochOfBlock(claim.L2BlockNumber)
	if domain.EpochEndBlock(epoch) != claim.L2BlockNumber {
		return false, fmt.Errorf("%w: a game has L2 block %d, which ends no epoch", ErrWrongGame, claim.L2BlockNumber)
	}
	if s.isPrunedAndResolved(ctx, epoch, claim.Root) {
		return false, nil
	}
	expected, rollupError := s.Rollup.GetEpochRoot(ctx, epoch)
	if rollupError == nil && expected != claim.Root {
		return false, fmt.Errorf("%w: epoch %d has %s, but the rollup has %s",
			ErrWrongGame, epoch, claim.Root, expected)
	} else if rollupError == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, arbiterTimeout)
	defer cancel()
	state, err := s.Arbiter.GetEpoch(ctx, epoch)
	switch {
	case err == nil && (state.Root == nil || *state.Root != claim.Root):
		return false, fmt.Errorf("%w: epoch %d has %s, which the arbiter has not resolved",
			ErrWrongGame, epoch, claim.Root)
	case err == nil && errors.Is(rollupError, opstack.ErrPruned):
		return true, nil // The monitor and the audit also check the arbiter's own history.
	}
	return false, fmt.Errorf("verify the root of epoch %d on L1: %w", epoch, errors.Join(rollupError, err))
}

func (s RootSources) isPrunedAndResolved(ctx context.Context, epoch protocol.Uint64, root protocol.Hash) bool {
	if s.IsPrunedOrEqual == nil || !s.IsPrunedOrEqual(ctx, epoch, root) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, arbiterTimeout)
	defer cancel()
	state, err := s.Arbiter.GetEpoch(ctx, epoch)
	return err == nil && state.Root != nil && *state.Root == root
}

// GetWithdrawalDelay returns the time from a withdrawal's proof to its earliest payment.
func (c *Contracts) GetWithdrawalDelay(ctx context.Context) (time.Duration, error) {
	seconds, err := Read(ctx, c.Portal,
		bindings.Portal.PackProofMaturityDelaySeconds(), bindings.Portal.UnpackProofMaturityDelaySeconds)
	if err != nil {
		return 0, err
	}
	return time.Duration(seconds.Int64()) * time.Second, nil
}
