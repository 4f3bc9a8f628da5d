package history

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"arbiter/protocol"
)

// never is later than every time in a history.
const never = time.Duration(math.MaxInt64)

// write is one correctly signed submission, with what all its attempts have shown.
type write struct {
	protocol.Identified
	// firstSent is the start of the first attempt. earliestEffect is the start of the first that was not refused.
	firstSent, earliestEffect time.Duration
	// acknowledgement is the first successful attempt, and result is its result.
	acknowledgement *Call
	result          protocol.Result
}

// verifySubmission makes the checks that need no state.
func (c *checker) verifySubmission(call *Call) (protocol.Identified, error) {
	submission := new(protocol.Submission)
	if err := call.decodeParams(submission); err != nil {
		return protocol.Identified{}, err
	}
	identified, err := c.domain.Identify(submission)
	if err != nil {
		return identified, err
	}
	identified.Cosigners, err = c.domain.RecoverCosigners(submission)
	if err != nil {
		return identified, err
	}
	return identified, c.domain.VerifySignature(identified)
}

// indexInternalCommands adds the commands that the replicas may propose by themselves.
func (c *checker) indexInternalCommands() {
	var commands []*protocol.Internal
	for version := max(c.domain.RuleVersion, 1) + 1; version <= protocol.LatestRuleVersion; version++ {
		commands = append(commands, &protocol.Internal{RuleVersion: version})
	}
	if c.header.FirstGovernors != nil {
		commands = append(commands, &protocol.Internal{FirstGovernors: c.header.FirstGovernors})
	}
	for _, command := range commands {
		identified := c.domain.ComputeHashes(&protocol.Submission{Internal: command})
		c.writes[identified.ID] = &write{Identified: identified}
	}
}

func (c *checker) indexSubmit(call *Call) error {
	identified, err := c.verifySubmission(call)
	if err != nil {
		if call.Result != nil {
			c.reportViolation(PromiseRules, "%s accepted an invalid submission: %v", call, err)
		}
		return nil
	}
	w := c.writes[identified.ID]
	if w == nil {
		w = &write{Identified: identified, firstSent: never, earliestEffect: never}
		c.writes[w.ID] = w
	}
	w.firstSent = min(w.firstSent, call.Start)
	if call.Reason == "" || call.Reason == protocol.ReasonOutcomeUnknown {
		w.earliestEffect = min(w.earliestEffect, call.Start)
	}
	if call.Result != nil {
		return c.indexAcknowledgement(call, w)
	}
	if call.Reason != "" && !call.Reason.IsRetryable() {
		c.report.Rejections[call.Reason]++
		c.addOperation(call, getRulePromise(w), func() bool {
			// Only entry_closed and expired depend on the time. They are checked last, so the latest time hides no
			// other reason.
			return !c.model.isRetry(w.ID) && c.model.findAnswer(w.Identified, c.latestTimeMs) == call.Reason
		})
	}
	return nil
}

func getRulePromise(w *write) Promise {
	if w.Withdraw != nil {
		return PromiseWithdrawal
	}
	return PromiseRules
}

func (c *checker) indexAcknowledgement(call *Call, w *write) error {
	var result protocol.Result
	if err := json.Unmarshal(call.Result, &result); err != nil {
		return err
	}
	switch {
	case w.acknowledgement == nil && result.ID != w.ID:
		c.reportViolation(PromiseRules, "%s has the result of another submission, expected ID %s", call, w.ID)
		return nil
	case w.acknowledgement == nil:
		w.acknowledgement = call
		w.result = result
		c.acknowledged = append(c.acknowledged, w)
	case isProof(result.Kind) && result.Sequence != w.result.Sequence:
		// The replay decides whether the proof could take effect again.
	case result != w.result:
		c.reportViolation(PromiseEqualRetries, "%s differs from the earlier %s", call, w.acknowledgement)
		return nil
	}
	c.results.observeItem(c, result.Sequence, result, call.Replica, call.End)
	c.addOperation(
		call,
		PromiseLinearizability,
		func() bool { return c.model.results[w.ID].Sequence == result.Sequence },
	)
	return nil
}

// checkDurability reports acknowledged writes beyond the end of the final list of submissions. A write whose sequence
// another one has taken is reported when that one is observed.
func (c *checker) checkDurability() {
	for _, w := range c.acknowledged {
		if w.acknowledgement.End < c.lastSummaryStart && w.result.Sequence > c.lastSummary.SubmissionCount {
			c.reportViolation(
				PromiseDurability,
				"%s was lost: the last summary has %d submissions",
				w.acknowledgement,
				c.lastSummary.SubmissionCount,
			)
		}
	}
}

// checkMinorityRefusal reports writes that were both sent and acknowledged while the replica had no majority.
func (c *checker) checkMinorityRefusal() {
	for _, period := range slices.Concat(c.periods[PeriodOutage], c.periods[PeriodIsolated]) {
		for _, w := range c.acknowledged {
			hasNoMajority := period.Kind == PeriodOutage || slices.Contains(period.Targets, w.acknowledgement.Replica)
			if hasNoMajority && period.Start <= w.earliestEffect && w.acknowledgement.End <= period.End {
				c.reportViolation(PromiseMinorityRefusal, "%s succeeded, but the replica had no majority from %s to %s",
					w.acknowledgement, period.Start, period.End)
			}
		}
	}
}
