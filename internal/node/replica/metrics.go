package replica

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/protocol"
)

// RegisterMetrics exposes the replica's state as arbiter_replica_* metrics.
func (r *Replica) RegisterMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, read func() uint64) {
		options := prometheus.GaugeOpts{Name: "arbiter_replica_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(read()) }))
	}
	addCounter := func(name, help string, counter *atomic.Uint64) {
		options := prometheus.CounterOpts{Name: "arbiter_replica_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(counter.Load()) }))
	}
	getState := r.host.GetState
	getSummary := func() protocol.Summary { return getTournament(getState()).summary }
	directory := r.host.GetDirectory()
	addGauge("applied_index", "Index of the last applied log entry.", func() uint64 { return getState().Index })
	addGauge("sealed_epoch", "Last sealed epoch.", func() uint64 { return uint64(getSummary().SealedEpoch) })
	addGauge("resolved_epoch", "Last resolved epoch.", func() uint64 { return uint64(getSummary().ResolvedEpoch) })
	addGauge("confirmed_epoch", "Last epoch whose root this replica may sign.",
		func() uint64 { return uint64(r.roots.GetStatus().ConfirmedEpoch) })
	addGauge("root_check_failing", "1 while the voter's rollup node is missing, is down or disagrees.",
		func() uint64 { return toNumber(r.roots.GetStatus().Problem != "") })
	addGauge("pending_claims", "Number of pending claims.",
		func() uint64 { return uint64(getSummary().PendingClaimCount) })
	addGauge("voters", "Number of voting members.", func() uint64 { return uint64(len(getState().Members.VoterIDs)) })
	addGauge("is_leader", "1 on the leader, and 0 on other replicas.", func() uint64 { return toNumber(r.IsLeader()) })
	addGauge("disk_full", "1 while writes wait for free space.", func() uint64 { return toNumber(directory.IsFull()) })
	addGauge("rule_version", "Rule version in force.", func() uint64 { return uint64(getState().RuleVersion) })
	addGauge("max_rule_version", "Highest rule version that this program supports.",
		func() uint64 { return uint64(r.options.MaxRuleVersion) })
	addGauge("last_recovery_timestamp_seconds", "Unix time of the last recovery from the peers, or 0.",
		func() uint64 { return toUnixSeconds(directory.Manifest().RecoveredAt) })
	addGauge("last_divergence_timestamp_seconds", "Unix time of the last divergence from a majority, or 0.",
		func() uint64 { return toUnixSeconds(directory.Manifest().DivergedAt) })

	m := r.host.GetMetrics()
	addGauge("election_timeout_milliseconds", "Silence after which this replica, as a follower, replaces its leader.",
		func() uint64 { return uint64(time.Duration(m.SilenceTimeout.Load()).Milliseconds()) })
	addCounter("leader_changes", "Terms in which this replica has seen a leader.", &m.LeaderChangeCount)
	addCounter("slow_leader_transfers", "Times that a majority has replaced this replica as a slow leader.",
		&m.SlowLeaderTransferCount)
	addCounter("recoveries", "Times that an untrusted data directory was replaced from the peers.", &m.RecoveryCount)
	addCounter("divergences", "Times that the state differed from that of a majority.", &m.DivergenceCount)
	addCounter("log_rejections", "Committed submissions that the state machine rejected.", &r.logRejectionCount)
	registry.MustRegister(m.SyncSeconds)
}

func toNumber(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func toUnixSeconds(instant time.Time) uint64 { return uint64(max(instant.Unix(), 0)) }
