package relayer

import (
	"math/big"

	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

type metrics struct {
	relayedEpoch, waitingEpochs, waitingPayouts, balance prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: "arbiter_relayer_" + name, Help: help})
	}
	return &metrics{
		relayedEpoch:   newGauge("relayed_epoch", "Last epoch whose root is on L1."),
		waitingEpochs:  newGauge("waiting_epochs", "Resolved epochs whose roots are not on L1."),
		waitingPayouts: newGauge("waiting_payouts", "Payouts that the vault has not credited."),
		balance:        newGauge("balance_ether", "L1 balance of the relayer's key."),
	}
}

func (m *metrics) recordState(progress l1.Progress, balanceWei *big.Int) {
	balance, _ := balanceWei.Float64()
	m.balance.Set(balance / params.Ether)
	m.relayedEpoch.Set(float64(progress.NextEpoch - 1))
}

func (m *metrics) recordBacklog(progress l1.Progress, summary protocol.Summary, hasVault bool) {
	m.waitingEpochs.Set(float64(summary.ResolvedEpoch+1) - float64(progress.NextEpoch))
	if hasVault {
		m.waitingPayouts.Set(float64(summary.PayoutCount) - float64(progress.PayoutCount))
	}
}
