package service

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func startPoller(t *testing.T, options PollerOptions, runRound func(context.Context) error) *Poller {
	options.Logger = slog.New(slog.DiscardHandler)
	poller := NewPoller(options, runRound)
	var runner sync.WaitGroup
	runner.Go(func() { assert.NoError(t, poller.Run(t.Context())) })
	t.Cleanup(runner.Wait)
	return poller
}

func TestPollerTimeoutGrowsUntilASlowRoundSucceeds(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		options := PollerOptions{Interval: time.Hour, Timeout: time.Second}
		poller := startPoller(t, options, func(ctx context.Context) error {
			Sleep(ctx, 3*time.Second)
			return ctx.Err()
		})
		synctest.Wait()
		require.ErrorIs(t, poller.CheckReadiness(), ErrStarting)
		require.ErrorIs(t, poller.RequestRound(t.Context()), context.DeadlineExceeded)
		require.False(t, poller.HasSucceeded())
		require.NoError(t, poller.RequestRound(t.Context()))
		require.NoError(t, poller.CheckReadiness())

		poller.Wake()
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, poller.CheckReadiness(), "more than 1s")
		require.True(t, poller.HasSucceeded())
	})
}

func TestConcurrentRequestsShareOneRound(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		poller := startPoller(t, PollerOptions{Interval: time.Hour}, func(ctx context.Context) error {
			Sleep(ctx, time.Second)
			return nil
		})
		synctest.Wait()
		start := time.Now()
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() { assert.NoError(t, poller.RequestRound(t.Context())) })
		}
		callers.Wait()
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestPollerStopsOnlyAtTheFatalError(t *testing.T) {
	fatal := errors.New("fatal")
	results := []error{nil, errors.New("transient"), fatal}
	options := PollerOptions{Logger: slog.New(slog.DiscardHandler), FatalError: fatal}
	poller := NewPoller(options, func(context.Context) error {
		result := results[0]
		results = results[1:]
		return result
	})
	require.ErrorIs(t, poller.Run(t.Context()), fatal)
}
