package rollup

import (
	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/group"
)

func registerMetrics(registry *prometheus.Registry, store *store, log *group.Log, server *gateway.Server) {
	addGauge := func(name, help string, getValue func() uint64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
	}
	addGauge("arbiter_rollup_head_block", "Last executed block.",
		func() uint64 { return store.GetHead().Number })
	addGauge("arbiter_rollup_committed_block", "Last block whose inputs are known to be on disk on a majority.",
		func() uint64 { return uint64(log.GetView().CommittedBlock) })
	addGauge("arbiter_rollup_completed_epoch", "Last epoch whose blocks are all executed.",
		func() uint64 { return uint64(store.getCompletedEpoch()) })
	addGauge("arbiter_rollup_skipped_blocks", "Blocks that snapshots have covered since the node started.",
		store.skippedBlockCount.Load)
	addGauge("arbiter_rollup_term", "Number of the latest election in which the node took part.",
		func() uint64 { return uint64(log.DescribeSelf().Term) })
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() uint64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("arbiter_rollup_sequencer", "1 if the node is the sequencer.", log.IsSequencer)
	addFlag("arbiter_rollup_voting", "1 if the node is a member that counts toward a majority.", func() bool {
		return log.DescribeSelf().IsVoting
	})
	registry.MustRegister(log.GetSyncHistogram(), prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_rollup_sent_data_bytes_total", Help: "Data sent to executors, without JSON-RPC.",
	}, func() float64 { return float64(server.CountSentBytes()) }))
}

func registerDisagreement(registry *prometheus.Registry, d *disagreement) {
	options := prometheus.GaugeOpts{
		Name:        "arbiter_rollup_disagreement",
		Help:        "1 while the node's chain contradicts the arbiter's seals, the sequencer or the input log.",
		ConstLabels: prometheus.Labels{"with": d.party},
	}
	registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
		if d.isActive.Load() {
			return 1
		}
		return 0
	}))
}
