package history

import (
	"fmt"

	"arbiter/protocol"
)

// Promise names one property that Check tests.
type Promise string

// The promises. docs/promises.md states each with its assumptions.
const (
	PromiseDurability       Promise = "durability"
	PromiseMinorityRefusal  Promise = "minority_refusal"
	PromiseRefusalIsFinal   Promise = "refused_not_saved"
	PromiseEqualRetries     Promise = "equal_retries"
	PromiseRules            Promise = "rules"
	PromiseOneRoot          Promise = "one_root"
	PromiseCorrectRoot      Promise = "correct_root"
	PromiseCertificate      Promise = "certificate"
	PromiseWindow           Promise = "window"
	PromiseConservation     Promise = "conservation"
	PromisePayouts          Promise = "payouts"
	PromiseWithdrawal       Promise = "withdrawal"
	PromiseHonestBond       Promise = "honest_bond"
	PromiseLinearizability  Promise = "linearizability"
	PromiseMonotonicReads   Promise = "monotonic_reads"
	PromiseStreams          Promise = "streams"
	PromiseDelayBound       Promise = "delay_bound"
	PromiseHonestProposal   Promise = "honest_proposal"
	PromiseRollupDurability Promise = "rollup_durability"
	PromiseReleasedOnce     Promise = "released_once"
	PromiseHold             Promise = "hold"
	PromiseRuleVersion      Promise = "rule_version"
	PromiseNoFalsePause     Promise = "no_false_pause"
	PromiseStateHash        Promise = "state_hash"
	PromiseResumption       Promise = "resumption"
	PromiseRecovery         Promise = "recovery"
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
	// MaxExcessDelayMs is the longest time from an honest proposal to its root's delivery, less W and the outages.
	MaxExcessDelayMs int64 `json:"maxExcessDelayMs"`
	// MaxProposalDelayMs is the longest time from a seal to its honest proposal, less the outages.
	MaxProposalDelayMs int64 `json:"maxProposalDelayMs"`
	// Margins holds the smallest margin of each time check that had anything to measure.
	Margins map[TimeCheck]Margin `json:"margins"`
	// WritesPerSecond is the mean rate of AcknowledgedWrites under load, outages included.
	WritesPerSecond int `json:"writesPerSecond"`
	// StarvedMs is the sum of the periods of kind PeriodStarved.
	StarvedMs int64 `json:"starvedMs"`
	// RuleVersion is the version in force at the end.
	RuleVersion int `json:"ruleVersion"`
	// MaxResumeMsByFault is MaxResumeMs for the stalls that overlap each kind of fault.
	MaxResumeMsByFault map[string]int64 `json:"maxResumeMsByFault"`
	Restores           []RestoreOutcome `json:"restores,omitempty"`
	// Rejections counts the calls with each final rejection.
	Rejections map[protocol.Reason]int `json:"rejections"`
	Load
}

func (c *checker) reportViolation(promise Promise, format string, args ...any) {
	c.violationCounts[promise]++
	if c.violationCounts[promise] <= maxViolationsPerPromise {
		c.report.Violations = append(c.report.Violations, Violation{promise, fmt.Sprintf(format, args...)})
	}
}
