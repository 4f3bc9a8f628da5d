package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// causeClauses complete "because ...". MACHINE stands for Cause.Machine, and PARENT for the previous epoch.
var causeClauses = map[CauseKind]string{
	CauseRollupOutage:   "the rollup was down",
	CauseLostMajority:   "the replicas had no majority",
	CauseExecutorOutage: "no executor answered",
	CauseBridgeOutage:   "no bridge answered",
	CauseL1Outage:       "the L1 node failed or lagged",
	CauseSlowWorker:     "its tasks ran slowly, most of all on MACHINE",
	CauseTooFewSlots:    "there were too few slots for its proofs",
	CauseSlowData:       "its tasks waited for their data, most of all on MACHINE",
	CauseComputation:    "its last proof had to be computed",
	CauseProver:         "it was disputed, frozen or unproven, and no task of a proof was running",
	CauseSlowRollup:     "the rollup produced its blocks more slowly than usual",
	CauseFinalization:   "its last block was finalized later than usual",
	CauseSealer:         "the seal was sent late",
	CauseProposer:       "the correct claim was proposed or endorsed late",
	CauseEarlierEpoch:   "it waited for epoch PARENT to resolve",
	CauseRootCheck:      "the voters' rollup nodes confirmed its root late",
	CauseBridge:         "the bridges were slow or paused",
	CauseStuckRelayer:   "no relayer got its root onto L1",
	CauseStuckFinalizer: "no finalizer was able to prove and pay its withdrawals",
}

// describeCriticalPath returns one sentence.
func describeCriticalPath(t *Timeline) string {
	verb := "was"
	if !t.IsComplete {
		verb = "is so far"
	}
	sentence := fmt.Sprintf("Epoch %d %s on time", t.Epoch, verb)
	switch {
	case t.Cause.Kind != CauseNone:
		sentence = fmt.Sprintf("Epoch %d %s %s late, mainly because %s (%s)",
			t.Epoch, verb, FormatDuration(t.DelayMs), describeCause(t), FormatDuration(t.Cause.DurationMs))
	case isSealedBeforeRecording(t):
		sentence = fmt.Sprintf("Epoch %d has no recorded delay, but it was already sealed when this replica's records "+
			"of it began", t.Epoch)
	case len(t.Phases) > 0:
		longest := slices.MaxFunc(t.Phases, func(a, b Phase) int {
			return cmp.Compare(a.GetDurationMs(), b.GetDurationMs())
		})
		sentence += fmt.Sprintf(", and its longest phase is %q with %s",
			longest.Name, FormatDuration(longest.GetDurationMs()))
	}
	if gapMs := t.SumOutagesMs(ServiceRecorder); gapMs > 0 {
		sentence += fmt.Sprintf("; this replica has no records for %s, which may hide a delay", FormatDuration(gapMs))
	}
	if t.Cause.Kind != CauseNone && t.OmittedTaskCount > 0 {
		sentence += fmt.Sprintf("; %d of its tasks have no record", t.OmittedTaskCount)
	}
	return sentence + "."
}

// isSealedBeforeRecording is true after a restore, for example, which keeps the pending epochs and no record.
func isSealedBeforeRecording(t *Timeline) bool {
	return slices.ContainsFunc(t.Phases, func(p Phase) bool {
		return p.Name == PhaseSeal && !p.IsOpen && p.EndUnixMs == t.Phases[0].StartUnixMs
	})
}

func describeCause(t *Timeline) string {
	clause, machine := causeClauses[t.Cause.Kind], t.Cause.Machine
	switch {
	case t.Cause.Kind == CauseLostMajority && machine != "":
		return clause + " without " + machine
	case t.Cause.Kind == CauseComputation && machine != "":
		return clause + ", mostly on " + machine
	}
	return strings.NewReplacer("MACHINE", machine, "PARENT", fmt.Sprint(t.Epoch-1)).Replace(clause)
}

// SumOutagesMs returns the time in which any of the services was down.
func (t *Timeline) SumOutagesMs(services ...Service) int64 {
	var intervals []Interval
	for _, outage := range t.Outages {
		if slices.Contains(services, outage.Service) {
			intervals = append(intervals, outage.Interval)
		}
	}
	return newIntervalSet(intervals).getDurationMs()
}

// FormatDuration returns a text such as "4.2 s" or "1h3m20s".
func FormatDuration(durationMs int64) string {
	duration := time.Duration(durationMs) * time.Millisecond
	if duration < 2*time.Minute {
		return fmt.Sprintf("%.1f s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}
