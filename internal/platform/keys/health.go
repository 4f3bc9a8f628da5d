package keys

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// idleProbeInterval is the time without a signature after which a healthy signer is probed. A monitor signs
	// nothing for months, and must know beforehand that it cannot pause.
	idleProbeInterval = 10 * time.Second
	// healthCheckInterval is also the time between the probes of an unhealthy signer.
	healthCheckInterval = time.Second
)

// keyHealth reports on the key that a service currently uses. A key in memory is always healthy.
type keyHealth struct {
	getKey func() protocol.DigestSigner
}

// watchKey adds the key's health to the readiness and the metrics of runtime, and probes the key until ctx ends.
func watchKey(ctx context.Context, runtime *service.Runtime, getKey func() protocol.DigestSigner) {
	health := keyHealth{getKey: getKey}
	runtime.SetSignerReadiness(health.checkReadiness)
	metrics := promauto.With(runtime.Registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "arbiter_signer_up", Help: "0 if the last request to the external signer failed or took over 1 s.",
	}, func() float64 {
		if health.checkReadiness() != nil {
			return 0
		}
		return 1
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "arbiter_signer_duration_seconds", Help: "Duration of the last request to the external signer.",
	}, health.newReader(func(key *externalKey) float64 { return key.lastResult.Load().duration.Seconds() }))
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_signer_failures_total", Help: "Failed requests to the external signer of the current key.",
	}, health.newReader(func(key *externalKey) float64 { return float64(key.failureCount.Load()) }))
	go health.probeKey(ctx, runtime.Logger)
}

func (h keyHealth) newReader(read func(*externalKey) float64) func() float64 {
	return func() float64 {
		if key, isExternal := h.getKey().(*externalKey); isExternal {
			return read(key)
		}
		return 0
	}
}

func (h keyHealth) checkReadiness() error {
	if key, isExternal := h.getKey().(*externalKey); isExternal {
		return key.checkHealth()
	}
	return nil
}

func (h keyHealth) probeKey(ctx context.Context, logger *slog.Logger) {
	wasHealthy := true
	for delay := time.Duration(0); service.Sleep(ctx, delay); delay = healthCheckInterval {
		key, isExternal := h.getKey().(*externalKey)
		if !isExternal {
			continue
		}
		if key.checkHealth() != nil || time.Since(key.lastResult.Load().endTime) >= idleProbeInterval {
			_, _ = key.requestSignature(ctx, hashProbe(0)) // checkHealth returns the result.
		}
		err := key.checkHealth()
		switch {
		case ctx.Err() != nil:
		case err != nil && wasHealthy:
			logger.Error("the external signer is unavailable or slow", "error", err)
		case err == nil && !wasHealthy:
			logger.Info("the external signer is available again")
		}
		wasHealthy = err == nil
	}
}
