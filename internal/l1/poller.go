package l1

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
)

// The timeouts end a round whose request hangs.
const (
	initialRoundTimeout = 30 * time.Second
	maxRoundTimeout     = 16 * time.Minute
)

// RoundFunc is one round of a Poller.
type RoundFunc func(context.Context) error

// Poller repeats one round of L1 work, and reports the latest result as readiness. Its zero value is ready for use.
type Poller struct {
	result atomic.Pointer[error]
}

// Run calls runRound after each interval until ctx ends. It logs each change between success and failure.
// The timeout of a round doubles whenever it expires, so that a slow node costs time but not progress.
func (p *Poller) Run(ctx context.Context, interval time.Duration, logger *slog.Logger, runRound RoundFunc) {
	timeout := initialRoundTimeout
	wasFailing := false
	for {
		roundContext, cancel := context.WithTimeout(ctx, timeout)
		// Readiness must not wait for a timeout that has grown.
		overdueTimer := time.AfterFunc(initialRoundTimeout, func() {
			p.result.Store(new(fmt.Errorf("a round of requests has taken more than %s", initialRoundTimeout)))
		})
		err := runRound(roundContext)
		if overdueTimer.Stop() {
			timeout = initialRoundTimeout
		} else if roundContext.Err() != nil {
			timeout = min(2*timeout, maxRoundTimeout)
		}
		cancel()
		if ctx.Err() != nil {
			return
		}
		p.result.Store(&err)
		if err != nil && !wasFailing {
			logger.Warn("L1 work is failing and will be retried", "error", err)
		} else if err == nil && wasFailing {
			logger.Info("L1 work succeeds again")
		}
		wasFailing = err != nil
		service.Sleep(ctx, interval)
	}
}

// CheckReadiness returns the error of the latest round. It is safe for concurrent use.
func (p *Poller) CheckReadiness() error {
	if result := p.result.Load(); result != nil {
		return *result
	}
	return service.ErrStarting
}
