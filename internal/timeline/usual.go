package timeline

import "slices"

// minSampleCount keeps one partly observed or late epoch from defining the usual durations.
const minSampleCount = 3

// UsualDurations describes the variable phases of the preceding epochs. It has PhaseWindow only if validity proofs have
// resolved most of them.
type UsualDurations struct {
	// UsualMs holds the medians.
	UsualMs map[PhaseName]int64 `json:"usualMs,omitzero"`
	// FenceMs holds the upper quartiles plus 1.5 times the interquartile ranges. Only a longer phase is an outlier.
	FenceMs map[PhaseName]int64 `json:"fenceMs,omitzero"`
}

// ComputeUsualDurations returns those of the epoch after the records.
func ComputeUsualDurations(records []*Record) UsualDurations {
	samples, unprovenCount := map[PhaseName][]int64{}, 0
	for _, record := range records {
		if record.Times[LastBlock] == record.Times[FirstBlock] { // It belongs to a backlog.
			continue
		}
		for _, phase := range record.ListObservedPhases(0) {
			switch isWindow := phase.Name == PhaseWindow; {
			case slices.ContainsFunc(record.Outages, phase.isStoppedBy):
			case phaseRules[phase.Name].isVariable || isWindow && record.IsProven:
				samples[phase.Name] = append(samples[phase.Name], phase.GetDurationMs())
			case isWindow:
				unprovenCount++
			}
		}
	}
	if unprovenCount >= len(samples[PhaseWindow]) {
		delete(samples, PhaseWindow)
	}
	usual := UsualDurations{map[PhaseName]int64{}, map[PhaseName]int64{}}
	for name, durations := range samples {
		if count := len(durations); count >= minSampleCount {
			slices.Sort(durations)
			lower, upper := durations[count/4], durations[3*count/4]
			usual.UsualMs[name], usual.FenceMs[name] = durations[count/2], upper+3*(upper-lower)/2
		}
	}
	return usual
}

func (p Phase) isStoppedBy(outage Outage) bool {
	return slices.Contains(phaseRules[p.Name].services, outage.Service) && p.Overlaps(outage.Interval)
}

// getToleranceMs returns by how much a phase can exceed its usual duration without a delay.
func (u UsualDurations) getToleranceMs(name PhaseName) int64 {
	return max(u.UsualMs[name]/2, u.FenceMs[name]-u.UsualMs[name])
}
