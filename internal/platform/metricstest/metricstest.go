// Package metricstest reads counters and gauges in tests.
package metricstest

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// ReadValues returns the sums of the series called name, by the value of their first label, or "" without one.
func ReadValues(t testing.TB, registry prometheus.Gatherer, name string) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, metric := range family.GetMetric() {
			key := ""
			if labels := metric.GetLabel(); len(labels) > 0 {
				key = labels[0].GetValue()
			}
			values[key] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values
}

// SumValues returns the sum of all series called name.
func SumValues(t testing.TB, registry prometheus.Gatherer, name string) (sum float64) {
	for _, value := range ReadValues(t, registry, name) {
		sum += value
	}
	return sum
}
