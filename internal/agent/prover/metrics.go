package prover

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/agent/prover/schedule"
)

// The values of the action label.
const (
	actionQuery = "query"
	actionJob   = "job"
	actionProof = "proof"
)

type metrics struct {
	startedJobs              map[schedule.JobKind]prometheus.Counter
	acceptedProofs, failures *prometheus.CounterVec
	eliminations             prometheus.Counter
}

func (p *prover) registerMetrics(registry prometheus.Registerer) {
	addCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	faultJobs := addCounter("arbiter_prover_fault_proofs_started_total", "Jobs started against wrong claims.")
	validityJobs := addCounter("arbiter_prover_validity_segments_started_total", "Jobs started for validity proofs.")
	p.metrics = metrics{
		startedJobs: map[schedule.JobKind]prometheus.Counter{
			schedule.JobFault: faultJobs.With(nil), schedule.JobValidity: validityJobs.With(nil),
		},
		acceptedProofs: addCounter("arbiter_prover_proofs_accepted_total", "Proofs that the arbiter accepted.", "kind"),
		failures:       addCounter("arbiter_prover_failures_total", "Failed actions. Each is retried.", "action"),
		eliminations:   addCounter("arbiter_prover_eliminations_total", "Identities that it eliminated.").With(nil),
	}
	for _, action := range []string{actionQuery, actionJob, actionProof} {
		p.metrics.failures.WithLabelValues(action)
	}
	p.AddGauge("arbiter_prover_slots", "Slots of the usable executors.",
		func() float64 { return float64(p.pool.getCapacity().SlotCount) })
	p.AddGauge("arbiter_prover_unusable_executors", "Executors that failed their last health check.",
		func() float64 { return float64(len(p.pool.getErrors())) })
	p.AddGauge("arbiter_prover_stored_results", "Results of jobs before the seal that usable executors hold.",
		func() float64 { return float64(p.pool.countStoredResults()) })
	p.addStatusGauge("arbiter_prover_running_jobs", "Jobs in progress.",
		func(s *schedule.Status) float64 { return float64(s.RunningJobCount) })
	p.addStatusGauge("arbiter_prover_lost_jobs", "Jobs that a discarded chain or a revoked executor may have wasted.",
		func(s *schedule.Status) float64 { return float64(s.LostJobCount) })
	p.addStatusGauge("arbiter_prover_attackers", "Uneliminated identities that back a wrong child of a correct claim.",
		func(s *schedule.Status) float64 { return float64(s.AttackerCount) })
	p.addStatusGauge("arbiter_prover_event_lag_seconds",
		"Arbiter time for which the prover has been reading claims of the oldest epoch that no event delivered.",
		func(s *schedule.Status) float64 { return float64(s.LagMs) / 1000 })
	p.addStatusGauge("arbiter_prover_held_proofs",
		"Convictions and validity proofs that wait until every epoch at risk is backed.",
		func(s *schedule.Status) float64 { return float64(s.HeldProofCount) })
}

func (p *prover) addStatusGauge(name, help string, getValue func(*schedule.Status) float64) {
	p.AddGauge(name, help, func() float64 {
		if status := p.status.Load(); status != nil {
			return getValue(status)
		}
		return 0
	})
}
