package agent

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// readinessGracePeriod hides the moment after each seal in which a healthy agent is behind.
	readinessGracePeriod = time.Second
	readinessInterval    = 100 * time.Millisecond
)

// readiness reports a failed check once no run of all checks has passed for readinessGracePeriod.
type readiness struct {
	logger       *slog.Logger
	checks       []func() error
	lastPassTime atomic.Pointer[time.Time]
}

func (r *readiness) check() error {
	for _, check := range r.checks {
		if err := check(); err != nil {
			if passTime := r.lastPassTime.Load(); passTime != nil && time.Since(*passTime) < readinessGracePeriod {
				return nil
			}
			return err
		}
	}
	r.lastPassTime.Store(new(time.Now()))
	return nil
}

// run samples the checks, and logs each change of readiness after the grace period that follows the start.
func (r *readiness) run(ctx context.Context) error {
	startTime := time.Now()
	wasReady := true
	for ticks := time.Tick(readinessInterval); Receive(ctx, ticks); {
		err := r.check()
		if wasReady == (err == nil) || time.Since(startTime) < readinessGracePeriod {
			continue
		}
		wasReady = err == nil
		if wasReady {
			r.logger.Info("ready")
		} else {
			r.logger.Warn("not ready", "error", err)
		}
	}
	return nil
}
