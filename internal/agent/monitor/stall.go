package monitor

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// stallCheck measures the oldest unresolved epoch's excess delay. It uses the monitor's monotonic clock, because
// arbiter time stands still during an outage.
type stallCheck struct {
	*agent.Agent
	maxExcessDelay time.Duration
	excessDelay    prometheus.Gauge
	// seals holds, in order, each unresolved epoch that was the last sealed one at some run.
	seals []observedSeal
}

type observedSeal struct {
	epoch protocol.Uint64
	time  time.Time
}

func newStallCheck(connection *agent.Agent, maxExcessDelay time.Duration, metrics promauto.Factory) *stallCheck {
	return &stallCheck{Agent: connection, maxExcessDelay: maxExcessDelay, excessDelay: metrics.NewGauge(prometheus.GaugeOpts{
		Name: "arbiter_monitor_excess_delay_seconds", Help: "Time since the oldest unresolved epoch was first seen sealed, beyond the window.",
	})}
}

func (c *stallCheck) findProblem(context.Context) (string, error) {
	view, _ := c.Tracker.Watch()
	if len(c.seals) == 0 || c.seals[len(c.seals)-1].epoch < view.SealedEpoch {
		c.seals = append(c.seals, observedSeal{epoch: view.SealedEpoch, time: time.Now()})
	}
	for len(c.seals) > 0 && c.seals[0].epoch <= view.ResolvedEpoch {
		c.seals = c.seals[1:]
	}
	var delay time.Duration
	if len(c.seals) > 0 {
		delay = max(0, time.Since(c.seals[0].time)-c.Domain.Window())
	}
	c.excessDelay.Set(delay.Seconds())
	if delay <= c.maxExcessDelay {
		return "", nil
	}
	return fmt.Sprintf("epoch %d is unresolved %s after one window", view.ResolvedEpoch+1, delay.Round(time.Millisecond)), nil
}
