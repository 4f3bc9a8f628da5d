package finalizer

import (
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

type metrics struct {
	withdrawals                       *prometheus.GaugeVec
	skipped                           prometheus.Counter
	listedBlock, balance, feeFraction prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newOptions := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "arbiter_finalizer_" + name, Help: help}
	}
	return &metrics{
		withdrawals: factory.NewGaugeVec(
			newOptions("withdrawals", "Listed withdrawals whose payment is not final, by stage."), []string{"stage"}),
		skipped: factory.NewCounter(prometheus.CounterOpts(
			newOptions("skipped_withdrawals_total", "Withdrawals that are left to their users, such as dust."))),
		listedBlock: factory.NewGauge(newOptions("listed_block", "Last L2 block whose withdrawals are listed.")),
		balance:     factory.NewGauge(newOptions("balance_ether", "L1 balance of the finalizer's key.")),
		feeFraction: factory.NewGauge(newOptions("daily_fee_ratio", "Used part of the allowance of daily_fee_limit.")),
	}
}

func (f *finalizer) recordMetrics() {
	counts := map[stage]int{}
	for _, e := range f.queue.entries {
		counts[f.queue.getStage(e)]++
	}
	for _, name := range stages {
		f.metrics.withdrawals.WithLabelValues(string(name)).Set(float64(counts[name]))
	}
	f.metrics.balance.Set(convertToEther(f.spending.Balance))
	f.metrics.feeFraction.Set(convertToEther(f.spending.Fees) / convertToEther(f.config.getAllowance()))
}

func convertToEther(amount protocol.Amount) float64 {
	wei, _ := l1.ToWei(amount).Float64()
	return wei / params.Ether
}
