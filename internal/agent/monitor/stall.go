package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// stallCheck measures the oldest unresolved epoch's excess delay. It uses the monitor's clock, because arbiter time
// does not advance during an outage.
type stallCheck struct {
	monitor     *monitor
	excessDelay prometheus.Gauge
	file        statefile.File[[]observedSeal]
	// seals holds, in order, each unresolved epoch that was the last sealed one at some run.
	seals []observedSeal
}

type observedSeal struct {
	Epoch protocol.Uint64 `json:"epoch"`
	Time  time.Time       `json:"time"`
}

func newStallCheck(m *monitor) (c *stallCheck, err error) {
	c = &stallCheck{monitor: m, file: getStateFile[[]observedSeal](m, "seals", statefile.Recompute)}
	c.excessDelay = m.metrics.NewGauge(prometheus.GaugeOpts{
		Name: "arbiter_monitor_excess_delay_seconds",
		Help: "Time since the oldest unresolved epoch was first seen sealed, beyond the window.",
	})
	c.seals, err = c.file.LoadValue()
	return c, err
}

func (c *stallCheck) findProblem(context.Context) (problem string, err error) {
	view, _ := c.monitor.Tracker.Watch()
	c.seals = slices.DeleteFunc(c.seals, func(seal observedSeal) bool {
		return seal.Epoch <= view.ResolvedEpoch || seal.Epoch > view.SealedEpoch
	})
	if view.SealedEpoch <= view.ResolvedEpoch {
		c.excessDelay.Set(0)
		return "", nil
	}
	if len(c.seals) == 0 || c.seals[len(c.seals)-1].Epoch < view.SealedEpoch {
		c.seals = append(c.seals, observedSeal{Epoch: view.SealedEpoch, Time: time.Now()})
		err = c.file.SaveValue(c.seals)
	}
	delay := max(0, time.Since(c.seals[0].Time)-view.Rules.Parameters.Window())
	c.excessDelay.Set(delay.Seconds())
	if delay > time.Duration(c.monitor.settings.MaxExcessDelay) {
		problem = fmt.Sprintf("epoch %d is unresolved %s after one window",
			view.ResolvedEpoch+1, delay.Round(time.Millisecond))
	}
	return problem, err
}
