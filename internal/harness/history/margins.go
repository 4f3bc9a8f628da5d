package history

import "time"

// TimeCheck names one time limit. A promise can have several.
type TimeCheck string

// The time checks.
const (
	CheckProposal             TimeCheck = "honest_proposal"
	CheckProposalDuringFault  TimeCheck = "honest_proposal_during_fault"
	CheckDelivery             TimeCheck = "delay_bound"
	CheckResolution           TimeCheck = "delay_bound_in_arbiter_time"
	CheckDeliveryAfterRestore TimeCheck = "delay_bound_after_restore"
	CheckResumption           TimeCheck = "resumption"
)

// Margin describes the measurement of a TimeCheck that came closest to its limit, or exceeded it by the most.
type Margin struct {
	// MarginMs is LimitMs less the measured time.
	MarginMs int64 `json:"marginMs"`
	LimitMs  int64 `json:"limitMs"`
	// StartMs is when the measured time began, counted from the start of the run.
	StartMs int64 `json:"startMs"`
}

// recordMargin keeps the smallest margin of each check in the report.
func (c *checker) recordMargin(check TimeCheck, start, measured, limit time.Duration) {
	margin := Margin{
		MarginMs: (limit - measured).Milliseconds(), LimitMs: limit.Milliseconds(), StartMs: start.Milliseconds(),
	}
	if smallest, exists := c.report.Margins[check]; !exists || margin.MarginMs < smallest.MarginMs {
		c.report.Margins[check] = margin
	}
}
