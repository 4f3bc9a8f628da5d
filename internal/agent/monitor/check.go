package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/internal/agent"
)

// check repeats one step in a goroutine of its own, so that a slow source delays no other check. A step has no
// timeout: a slow one makes the monitor not ready, and keeps its progress.
type check struct {
	name     string
	interval time.Duration
	step     func(context.Context) error
	// getTrigger optionally returns a channel that ends the interval after the next step early.
	getTrigger func() <-chan struct{}
	// lastResult is nil until a step has ended.
	lastResult atomic.Pointer[stepResult]
}

type stepResult struct {
	endTime time.Time
	err     error
}

func (c *check) run(ctx context.Context) error {
	for ctx.Err() == nil {
		var trigger <-chan struct{}
		if c.getTrigger != nil {
			trigger = c.getTrigger()
		}
		err := c.step(ctx)
		c.lastResult.Store(&stepResult{endTime: time.Now(), err: err})
		select {
		case <-trigger:
		case <-time.After(c.interval):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (c *check) checkCurrent() error {
	result := c.lastResult.Load()
	switch {
	case result == nil || time.Since(result.endTime) > c.interval+agent.RequestTimeout:
		return fmt.Errorf("check %s has not finished yet", c.name)
	case result.err != nil:
		return fmt.Errorf("check %s: %w", c.name, result.err)
	}
	return nil
}

// alert is one series of arbiter_monitor_alert. Calls of setProblem must not overlap.
type alert struct {
	monitor  *monitor
	name     string
	isFiring atomic.Bool
	// updateTime is that of the last setProblem. It is set if isFiring is.
	updateTime atomic.Pointer[time.Time]
}

// newAlert reports an alert that fired before the restart until setProblem is called. That alone causes no action.
func (m *monitor) newAlert(name string) *alert {
	if m.savedAlerts.isFiring(name) {
		m.alerts.WithLabelValues(name).Set(1)
	}
	return &alert{monitor: m, name: name}
}

// setProblem fires the alert, or ends it if problem is empty.
func (a *alert) setProblem(problem string) {
	isFiring := problem != ""
	a.updateTime.Store(new(time.Now()))
	wasFiring := a.isFiring.Swap(isFiring)
	a.monitor.savedAlerts.setFiring(a.name, isFiring)
	value := 0.0
	if isFiring {
		value = 1
	}
	a.monitor.alerts.WithLabelValues(a.name).Set(value)
	switch {
	case isFiring && !wasFiring:
		a.monitor.Logger.Error("alert is firing", "alert", a.name, "problem", problem)
	case wasFiring && !isFiring:
		a.monitor.Logger.Info("alert has ended", "alert", a.name)
	}
}

// needsAction reports whether the alert fires, and has been confirmed recently or since lastActionTime. An alert keeps
// its state while its source is unreachable, which is no reason to act a second time.
func (a *alert) needsAction(lastActionTime time.Time) bool {
	if !a.isFiring.Load() {
		return false
	}
	updateTime := *a.updateTime.Load()
	return updateTime.After(lastActionTime) || time.Since(updateTime) < 2*time.Duration(a.monitor.settings.Interval)
}

// errUnjudged keeps an alert's state while an epoch can't be judged. The agent's own readiness reports that.
var errUnjudged = errors.New("a sealed epoch is not judged yet")

func checkAllJudged(view agent.View) error {
	if view.IsCurrent() || errors.Is(view.Err, agent.ErrDiverged) {
		return nil
	}
	return errUnjudged
}
