package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	durations     *prometheus.HistogramVec
	errors        *prometheus.CounterVec
	subscriptions prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "arbiter_api_request_duration_seconds",
			Help:    "Time from reading a JSON-RPC request to its result or error.",
			Buckets: []float64{0.001, 0.0025, 0.01, 0.025, 0.1, 0.25, 1, 2.5},
		}, []string{"method"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "arbiter_api_errors_total", Help: "JSON-RPC errors by reason.",
		}, []string{"reason"}),
		subscriptions: factory.NewGauge(
			prometheus.GaugeOpts{Name: "arbiter_api_subscriptions", Help: "Open subscriptions."},
		),
	}
}
