package search

import (
	"math"

	"arbiter/internal/harness/bench"
)

// violationScore ranks a wrong result or a stall above every delay.
const violationScore = 1000

// Trial is the outcome of one mix.
type Trial struct {
	Mix
	// Score is the largest ratio of a measure to its target, and LimitingMeasure names that measure.
	Score           float64            `json:"score"`
	LimitingMeasure string             `json:"limitingMeasure"`
	Measures        map[string]float64 `json:"measures"`
	Violations      []string           `json:"violations"`
	// Result is the whole report of the run.
	Result *bench.Report `json:"-"`
}

func scoreTrial(mix Mix, result *bench.Report) *Trial {
	const bytesPerMB = 1e6
	trial := &Trial{Mix: mix, Measures: map[string]float64{}, Violations: result.Violations, Result: result}
	for _, measure := range []struct {
		name          string
		value, target float64
	}{
		{"sealToProposalMs", result.MaxSealToProposalMs, 250},
		{"agentAckMs", result.MaxAgentAckMs, 250},
		{"honestAckMs", result.MaxHonestAckMs, 250},
		{"honestConnectMs", result.MaxHonestConnectMs, 1000},
		{"honestReadMs", result.MaxHonestReadMs, 1000},
		{"proverRestartMs", max(result.ProverColdStartMs, result.ProverFirstJobMs), 1000},
		{"bridgeRestartMs", result.BridgeRestartMs, 1000},
		{"newClientMs", result.MaxNewClientMs, 1000},
		{"resolutionToBridgeMs", result.MaxResolutionToBridgeMs, 250},
		{"replicaMB", math.Round(float64(result.ReplicaPeakRSSBytes) / bytesPerMB), 512},
		{"rollupMB", math.Round(float64(result.RollupPeakRSSBytes) / bytesPerMB), 512},
		{"bridgeMB", math.Round(float64(result.BridgePeakRSSBytes) / bytesPerMB), 512},
	} {
		trial.Measures[measure.name] = measure.value
		if ratio := measure.value / measure.target; ratio > trial.Score {
			trial.Score = ratio
			trial.LimitingMeasure = measure.name
		}
	}
	if len(result.Violations) > 0 {
		trial.Score = violationScore
		trial.LimitingMeasure = "violations"
	}
	return trial
}
