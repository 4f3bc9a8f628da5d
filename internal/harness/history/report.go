package history

import "fmt"

// Promise names one property that Check tests.
type Promise string

// The promises. docs/promises.md states each with its assumptions.
const (
	PromiseDurability      Promise = "durability"
	PromiseMinorityRefusal Promise = "minority_refusal"
	PromiseRefusalIsFinal  Promise = "refused_not_saved"
	PromiseEqualRetries    Promise = "equal_retries"
	PromiseRules           Promise = "rules"
	PromiseOneRoot         Promise = "one_root"
	PromiseCorrectRoot     Promise = "correct_root"
	PromiseCertificate     Promise = "certificate"
	PromiseWindow          Promise = "window"
	PromiseConservation    Promise = "conservation"
	PromisePayouts         Promise = "payouts"
	PromiseWithdrawal      Promise = "withdrawal"
	PromiseHonestBond      Promise = "honest_bond"
	PromiseLinearizability Promise = "linearizability"
	PromiseMonotonicReads  Promise = "monotonic_reads"
	PromiseStreams         Promise = "streams"
	PromiseDelayBound      Promise = "delay_bound"
	PromiseStateHash       Promise = "state_hash"
	PromiseResumption      Promise = "resumption"
	PromiseRecovery        Promise = "recovery"
	// PromiseCompleteHistory fails if the history lacks what the other checks need, so that they cannot pass vacuously.
	PromiseCompleteHistory Promise = "complete_history"
)

// maxViolationsPerPromise limits the report, because one defect usually fails many later operations.
const maxViolationsPerPromise = 5

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Report is the result of Check.
type Report struct {
	Violations []Violation `json:"violations"`
	// FaultsInjected counts the faults of each kind.
	FaultsInjected map[string]int `json:"faultsInjected"`
	// AcknowledgedWrites counts distinct submissions.
	AcknowledgedWrites int `json:"acknowledgedWrites"`
	ResolvedEpochs     int `json:"resolvedEpochs"`
	Eliminations       int `json:"eliminatedIdentities"`
	// LinearizedCalls counts the responses that matched the model in real-time order.
	LinearizedCalls int `json:"linearizedCalls"`
	Deliveries      int `json:"deliveries"`
	// MaxResumeMs is the longest time for which an intact majority acknowledged no new submission.
	MaxResumeMs int64 `json:"maxResumeMs"`
	// MaxResumeStartMs is when that time began, counted from the start of the run.
	MaxResumeStartMs int64 `json:"maxResumeStartMs"`
}

func (c *checker) reportViolation(promise Promise, format string, args ...any) {
	if c.violationCounts[promise]++; c.violationCounts[promise] <= maxViolationsPerPromise {
		c.report.Violations = append(c.report.Violations, Violation{promise, fmt.Sprintf(format, args...)})
	}
}
