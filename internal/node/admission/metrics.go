package admission

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/platform/fairqueue"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

type metrics struct {
	submissions, evictions *prometheus.CounterVec
	accepted, refusals     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, c *Controller) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_api_connections", Help: "Open client connections."},
		func() float64 { return float64(c.sessions.CountEntries()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "arbiter_api_buffered_bytes", Help: "Memory held by requests and responses."},
		func() float64 { return float64(c.sessions.GetHeldBytes()) })
	for index, parameters := range classParameters {
		registerQueueMetrics(factory, c.capacity.queues[index][:], prometheus.Labels{"class": parameters.metricLabel})
	}
	submissions := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "arbiter_admission_submissions_total",
		Help: "Submissions by outcome: accepted, retry, or the reason of the error.",
	}, []string{"outcome"})
	return &metrics{
		submissions: submissions, accepted: submissions.WithLabelValues("accepted"),
		evictions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "arbiter_admission_evictions_total",
			Help: "Connections closed at the limit on connections or memory.",
		}, []string{"limit"}),
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "arbiter_admission_overloaded_total",
			Help: "Requests refused as overloaded before they were decoded.",
		}),
	}
}

func registerQueueMetrics(factory promauto.Factory, queues []*fairqueue.Queue, labels prometheus.Labels) {
	sumStatistics := func() (sum fairqueue.Statistics) {
		for _, queue := range queues {
			statistics := queue.GetStatistics()
			sum.QueuedCost += statistics.QueuedCost
			sum.TotalCost += statistics.TotalCost
		}
		return sum
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "arbiter_admission_queued_seconds",
		Help: "Estimated CPU time of the queued client work.", ConstLabels: labels,
	}, func() float64 { return sumStatistics().QueuedCost.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_admission_work_seconds_total",
		Help: "Estimated CPU time of the finished client work.", ConstLabels: labels,
	}, func() float64 { return sumStatistics().TotalCost.Seconds() })
}

func (m *metrics) countOutcome(outcome tournament.Outcome) {
	switch {
	case outcome.Err != nil:
		m.submissions.WithLabelValues(string(protocol.GetReason(outcome.Err))).Inc()
	case outcome.IsRetry:
		m.submissions.WithLabelValues("retry").Inc()
	default:
		m.accepted.Inc()
	}
}
