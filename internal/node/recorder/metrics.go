package recorder

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/timeline"
)

// durationBuckets reach from 0.25 s to 12 days, which is above a portal's hold.
var durationBuckets = prometheus.ExponentialBuckets(0.25, 2, 23)

var exportedServices = []timeline.Service{
	timeline.ServiceRollup, timeline.ServiceMajority, timeline.ServiceExecutors, timeline.ServiceExecutor,
	timeline.ServiceBridge, timeline.ServiceL1, timeline.ServiceRelayer, timeline.ServiceFinalizer,
}

type metrics struct{ phases, delays *prometheus.HistogramVec }

func newMetrics(registerer prometheus.Registerer, r *Recorder) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getValue()) })
	}
	for _, service := range exportedServices {
		addGauge("arbiter_timeline_open_outages", "Outages of the service that the replica observes now.",
			prometheus.Labels{"service": string(service)}, func() int {
				isOther := func(outage timeline.Outage) bool { return outage.Service != service }
				return len(slices.DeleteFunc(r.listOpenOutages(), isOther))
			})
	}
	for state, getCount := range map[string]func() int{
		"computing": func() int { return r.fleet.Load().ComputingCount },
		"waiting":   func() int { return r.fleet.Load().WaitingCount },
		"idle":      func() int { return r.fleet.Load().IdleCount },
	} {
		addGauge("arbiter_timeline_fleet_slots", "Slots of all executors and workers, by their use.",
			prometheus.Labels{"state": state}, getCount)
	}
	m := &metrics{
		phases: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "arbiter_timeline_phase_seconds", Help: "Wall-clock duration of each phase of an epoch.",
			Buckets: durationBuckets,
		}, []string{"phase"}),
		delays: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "arbiter_timeline_delay_seconds", Help: "Delay of each complete epoch, by its largest cause.",
			Buckets: prometheus.ExponentialBuckets(2, 8, 5),
		}, []string{"cause"}),
	}
	// A rate misses the first observation of a series that has not been exported before.
	for _, name := range timeline.ListPhaseNames() {
		m.phases.WithLabelValues(string(name))
	}
	for _, kind := range timeline.ListCauseKinds() {
		m.delays.WithLabelValues(string(kind))
	}
	return m
}

// measurePhases counts each phase once it has ended, and returns measured with their names.
func (m *metrics) measurePhases(
	record *timeline.Record, measured []timeline.PhaseName, nowUnixMs int64,
) []timeline.PhaseName {
	// Until then, the end of the window can move, and tasks can arrive.
	resolvedUnixMs := record.Times[timeline.Resolved]
	isSettled := resolvedUnixMs != 0 && nowUnixMs-resolvedUnixMs >= closeDelay.Milliseconds()
	if record.HasPortal { // Its hold is known in advance.
		nowUnixMs += record.HoldMs
	}
	for _, phase := range record.ListObservedPhases(nowUnixMs) {
		canChange := !isSettled && (phase.Name == timeline.PhaseWindow || phase.Name == timeline.PhaseProofs)
		if !canChange && !slices.Contains(measured, phase.Name) {
			m.phases.WithLabelValues(string(phase.Name)).Observe(float64(phase.GetDurationMs()) / 1000)
			measured = append(slices.Clip(measured), phase.Name)
		}
	}
	return measured
}

func (m *metrics) measureDelay(summary timeline.Summary) {
	m.delays.WithLabelValues(string(summary.Cause.Kind)).Observe(float64(summary.DelayMs) / 1000)
}
