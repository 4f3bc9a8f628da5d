package timeline

import (
	"cmp"
	"maps"
	"slices"

	"arbiter/internal/platform/tasklog"
)

const (
	// minDelayMs is the delay from which an epoch is late.
	minDelayMs = 2000
	// minPhaseDelayMs exceeds the error of an observation. Less counts only during an outage.
	minPhaseDelayMs = 1000
)

// phaseRule says who is responsible for the delay of a phase.
type phaseRule struct {
	// services are those whose outage stops the phase. The first of them that was down is responsible.
	services []Service
	// cause is responsible for the rest.
	cause CauseKind
	// isVariable marks a phase whose expected duration is its usual one.
	isVariable bool
}

var phaseRules = map[PhaseName]phaseRule{
	PhaseBlocks:       {[]Service{ServiceRollup}, CauseSlowRollup, true},
	PhaseFinalization: {[]Service{ServiceRollup}, CauseFinalization, true},
	PhaseSeal:         {[]Service{ServiceMajority, ServiceRollup}, CauseSealer, false},
	PhaseProposal:     {[]Service{ServiceMajority, ServiceRollup}, CauseProposer, false},
	// Arbiter time stops only while no majority is ready.
	PhaseWindow:      {[]Service{ServiceMajority}, CauseLostMajority, false},
	PhaseResolution:  {[]Service{ServiceMajority}, CauseProver, false},
	PhaseCertificate: {[]Service{ServiceMajority, ServiceRollup}, CauseRootCheck, false},
	PhaseBridge:      {[]Service{ServiceMajority, ServiceBridge}, CauseBridge, false},
	PhaseL1:          {[]Service{ServiceMajority, ServiceL1, ServiceRelayer}, CauseStuckRelayer, true},
	PhaseHold:        {[]Service{ServiceMajority, ServiceBridge}, CauseBridge, false},
	PhasePayment:     {[]Service{ServiceMajority, ServiceBridge, ServiceRollup}, CauseBridge, true},
}

// ListPhaseNames returns all names, in any order.
func ListPhaseNames() []PhaseName { return append(slices.Collect(maps.Keys(phaseRules)), PhaseProofs) }

// ListCauseKinds returns all kinds, in any order.
func ListCauseKinds() []CauseKind { return append(slices.Collect(maps.Keys(causeClauses)), CauseNone) }

var outageCauses = map[Service]CauseKind{
	ServiceRollup: CauseRollupOutage, ServiceMajority: CauseLostMajority, ServiceExecutors: CauseExecutorOutage,
	ServiceBridge: CauseBridgeOutage, ServiceL1: CauseL1Outage, ServiceRelayer: CauseStuckRelayer,
	ServiceFinalizer: CauseStuckFinalizer,
}

// Input is what a timeline is built from.
type Input struct {
	Record
	// Tasks is in the order of the tasks' ends. The delay does not depend on it, but the causes do.
	Tasks     []tasklog.Record
	NowUnixMs int64
	// HasBacklog is set if the executors have unfinished jobs, whose running tasks have no record yet.
	HasBacklog bool
}

// causeKey is a Cause without its duration.
type causeKey struct {
	kind    CauseKind
	machine string
}

// analysis divides the delay of one epoch.
type analysis struct {
	Input
	durationsMs   map[causeKey]float64
	rollupOutages intervalSet
	// unassigned is the time of the current phase that has no cause yet, of which delayLeftMs is delay.
	unassigned  intervalSet
	delayLeftMs int64
	phase       *Phase
}

// Analyze returns the timeline of an epoch, without Replica, Proofs and Tasks. AddTasks completes it.
func Analyze(input Input) *Timeline {
	a := &analysis{Input: input, durationsMs: map[causeKey]float64{}}
	result := &Timeline{
		Phases: input.ListPhases(input.NowUnixMs), Outages: append([]Outage{}, input.Outages...),
		Proofs: []Proof{}, Tasks: []Task{}, OmittedTaskCount: input.OmittedTaskCount,
	}
	result.Epoch, result.IsComplete = input.Epoch, input.IsComplete()
	for index := range result.Phases {
		switch a.phase = &result.Phases[index]; {
		case a.phase.Name == PhaseProofs:
		case a.phase.Name == PhasePayment && a.HasPortal:
			a.dividePortalPayment()
		default:
			a.dividePhase()
		}
		result.DelayMs += a.phase.DelayMs
	}
	result.Causes, result.Cause = a.listCauses(), Cause{Kind: CauseNone}
	if result.DelayMs >= minDelayMs {
		result.Cause = result.Causes[0]
	}
	result.CriticalPath = describeCriticalPath(result)
	return result
}

// getExpectedMs returns the duration of the phase without any delay. isKnown is false until a variable phase has a
// usual duration.
func (a *analysis) getExpectedMs() (expectedMs int64, isKnown bool) {
	usualMs, isKnown := a.UsualMs[a.phase.Name]
	switch name := a.phase.Name; {
	case phaseRules[name].isVariable || name == PhaseWindow && a.expectsProof():
		return usualMs, isKnown
	case name == PhaseWindow:
		return a.WindowMs, true
	case name == PhaseHold:
		return a.HoldMs, true
	}
	return 0, true
}

// expectsProof reports whether a validity proof has ended the window, or usually does.
func (a *analysis) expectsProof() bool {
	_, isUsuallyProven := a.UsualMs[PhaseWindow]
	return a.IsProven || isUsuallyProven
}

func (a *analysis) dividePhase() {
	phase, rule := a.phase, phaseRules[a.phase.Name]
	expectedMs, isKnown := a.getExpectedMs()
	a.unassigned, a.delayLeftMs = intervalSet{phase.Interval}, max(0, phase.GetDurationMs()-expectedMs)
	if slices.Contains(rule.services, ServiceMajority) { // Arbiter time can show that outage within a gap.
		a.assignOutages(ServiceMajority)
	}
	// A gap is no evidence of a delay, nor of the outage of a service that the replica could not reach.
	a.assignOutages(ServiceRecorder)
	for _, service := range rule.services {
		a.assignOutages(service)
	}
	isProving := phase.Name == PhaseResolution || phase.Name == PhaseWindow && a.expectsProof()
	isUsual := (rule.isVariable || isProving) && (!isKnown || a.delayLeftMs <= a.getToleranceMs(phase.Name))
	if phase.Name == PhaseWindow && !a.IsProven {
		a.assignDelay(causeKey{kind: CauseProposer}, a.LateClaimMs)
	}
	switch {
	case isUsual || a.delayLeftMs < minPhaseDelayMs:
	case isProving:
		a.divideWaitForProofs()
	default:
		a.assignDelay(causeKey{kind: rule.cause}, a.delayLeftMs)
	}
}

// dividePortalPayment counts only outages. The phase has no usual duration, because that depends on the number of
// withdrawals and on L1's blocks. A finalizer that makes no progress reports that itself.
func (a *analysis) dividePortalPayment() {
	a.unassigned, a.delayLeftMs = intervalSet{a.phase.Interval}, a.phase.GetDurationMs()
	for _, service := range []Service{ServiceRecorder, ServiceL1, ServiceFinalizer} {
		a.assignOutages(service)
	}
	// The portal's delay starts with a withdrawal's proof, so an outage also stops the payments one hold later.
	for _, outage := range a.Outages {
		if outage.Service == ServiceFinalizer {
			a.assignInterval(causeKey{kind: CauseStuckFinalizer},
				Interval{StartUnixMs: outage.StartUnixMs + a.HoldMs, EndUnixMs: outage.EndUnixMs + a.HoldMs})
		}
	}
}

// assignDelay gives a cause up to durationMs of the phase's remaining delay.
func (a *analysis) assignDelay(key causeKey, durationMs int64) {
	durationMs = min(durationMs, a.delayLeftMs)
	a.delayLeftMs -= durationMs
	if key.kind != "" {
		a.phase.DelayMs += durationMs
		a.durationsMs[key] += float64(durationMs)
	}
}

func (a *analysis) assignInterval(key causeKey, interval Interval) {
	var inside intervalSet
	inside, a.unassigned = a.unassigned.split(intervalSet{interval})
	a.assignDelay(key, inside.getDurationMs())
}

func (a *analysis) assignOutages(service Service) {
	for _, outage := range a.Outages {
		if outage.Service == service {
			a.assignInterval(causeKey{outageCauses[service], outage.Machine}, outage.Interval)
		}
	}
}

// listCauses returns one cause of each kind, with the machine that has the largest part in it.
func (a *analysis) listCauses() []Cause {
	keys := slices.SortedFunc(maps.Keys(a.durationsMs), func(x, y causeKey) int {
		return cmp.Or(cmp.Compare(a.durationsMs[y], a.durationsMs[x]), cmp.Compare(x.machine, y.machine))
	})
	sumsMs, machines := map[CauseKind]float64{}, map[CauseKind]string{}
	for _, key := range keys {
		sumsMs[key.kind] += a.durationsMs[key]
		machines[key.kind] = cmp.Or(machines[key.kind], key.machine)
	}
	causes := []Cause{}
	for kind, sumMs := range sumsMs {
		if roundedMs := int64(sumMs + 0.5); roundedMs > 0 {
			causes = append(causes, Cause{Kind: kind, Machine: machines[kind], DurationMs: roundedMs})
		}
	}
	slices.SortFunc(causes, func(x, y Cause) int {
		return cmp.Or(cmp.Compare(y.DurationMs, x.DurationMs), cmp.Compare(x.Kind, y.Kind))
	})
	return causes
}
