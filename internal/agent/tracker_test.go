package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

var errNotSafe = errors.New("the epoch is not safe")

// modelRollup has two segments per epoch. The root of epoch e is {e}.
type modelRollup struct{ safeEpoch atomic.Uint64 }

func (r *modelRollup) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if uint64(epoch) > r.safeEpoch.Load() {
		return protocol.Hash{}, errNotSafe
	}
	return protocol.Hash{byte(epoch)}, nil
}

func (r *modelRollup) GetCheckpoints(ctx context.Context, firstEpoch protocol.Uint64, _ int) ([][]protocol.Hash, error) {
	root, err := r.GetEpochRoot(ctx, firstEpoch)
	return [][]protocol.Hash{{{byte(firstEpoch), 1}, root}}, err
}

// startTracker returns a function that reports a summary and returns the view once the tracker is idle or retrying.
func startTracker(t *testing.T, safeEpoch uint64) (*modelRollup, func(protocol.Summary) View) {
	rollup := new(modelRollup)
	rollup.safeEpoch.Store(safeEpoch)
	tracker := NewTracker(&protocol.Genesis{BlocksPerEpoch: 2, BlocksPerSegment: 1}, rollup, protocol.Summary{})
	go func() { _ = tracker.Run(t.Context()) }()
	return rollup, func(summary protocol.Summary) View {
		tracker.ObserveSummary(summary)
		time.Sleep(2 * maxBackoff)
		view, _ := tracker.Watch()
		return view
	}
}

func TestTrackerJudgesOnlySealedEpochsThatTheRollupHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rollup, observe := startTracker(t, 2)
		view := observe(protocol.Summary{SealedEpoch: 3})
		require.Len(t, view.Chain.Claims, 2)
		require.ErrorIs(t, view.Err, errNotSafe)
		require.False(t, view.IsCurrent())

		rollup.safeEpoch.Store(9)
		view = observe(protocol.Summary{})
		require.Len(t, view.Chain.Claims, 3)
		require.Equal(t, view.Chain.FindClaim(2).ID, view.Chain.FindClaim(3).Parent)
		require.True(t, view.IsCurrent())
	})
}

func TestTrackerFollowsTheResolvedClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, observe := startTracker(t, 9)
		claims := observe(protocol.Summary{SealedEpoch: 4}).Chain.Claims

		view := observe(protocol.Summary{ResolvedEpoch: 1, ResolvedClaimID: claims[0].ID, ResolvedRoot: protocol.Hash{1}})
		require.Equal(t, claims[1:], view.Chain.Claims)
		require.Nil(t, view.Chain.FindClaim(1))

		// Another claim with the correct final root.
		view = observe(protocol.Summary{ResolvedEpoch: 2, ResolvedClaimID: protocol.Hash{77}, ResolvedRoot: protocol.Hash{2}})
		require.Equal(t, protocol.Hash{77}, view.Chain.FindClaim(3).Parent)
		require.True(t, view.IsCurrent())

		view = observe(protocol.Summary{ResolvedEpoch: 3, ResolvedClaimID: protocol.Hash{78}, ResolvedRoot: protocol.Hash{3, 31: 1}})
		require.ErrorIs(t, view.Err, ErrDiverged)
		require.Empty(t, view.Chain.Claims)
	})
}

func TestReadinessHasAGracePeriodOnlyAfterItsFirstPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := errNotSafe
		r := &readiness{logger: slog.New(slog.DiscardHandler), checks: []func() error{func() error { return err }}}
		require.ErrorIs(t, r.check(), errNotSafe)
		err = nil
		require.NoError(t, r.check())
		err = errNotSafe
		require.NoError(t, r.check())
		time.Sleep(readinessGracePeriod)
		require.ErrorIs(t, r.check(), errNotSafe)
	})
}
