package replica

import "github.com/prometheus/client_golang/prometheus"

// RegisterMetrics exposes the replica's state as arbiter_replica_* metrics.
func (r *Replica) RegisterMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, read func() uint64) {
		options := prometheus.GaugeOpts{Name: "arbiter_replica_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(read()) }))
	}
	addCounter := func(name, help string, read func() uint64) {
		options := prometheus.CounterOpts{Name: "arbiter_replica_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(read()) }))
	}
	state := r.published.Load
	addGauge("applied_index", "Index of the last applied log entry.", func() uint64 { return state().Index })
	addGauge("sealed_epoch", "Last sealed epoch.", func() uint64 { return uint64(state().summary.SealedEpoch) })
	addGauge("resolved_epoch", "Last resolved epoch.", func() uint64 { return uint64(state().summary.ResolvedEpoch) })
	addGauge("pending_claims", "Number of pending claims.", func() uint64 { return uint64(state().summary.PendingClaimCount) })
	addGauge("voters", "Number of voting members.", func() uint64 { return uint64(len(state().cluster.voterIDs)) })
	addGauge("is_leader", "1 on the leader, and 0 on other replicas.", func() uint64 {
		if s := r.session.Load(); s != nil && s.leaderID.Load() == s.id {
			return 1
		}
		return 0
	})
	addCounter("leader_changes", "Terms in which this replica has seen a leader.", r.leaderChangeCount.Load)
	addCounter("recoveries", "Times that an untrusted data directory was replaced from the peers.", r.recoveryCount.Load)
	addCounter("divergences", "Times that the state differed from that of a majority.", r.divergenceCount.Load)
	addCounter("log_rejections", "Committed submissions that the state machine rejected.", r.logRejectionCount.Load)
}
