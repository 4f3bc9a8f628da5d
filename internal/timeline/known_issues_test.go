package timeline

import (
	"slices"
	"testing"

	"arbiter/internal/harness/knownissue"
)

// Known issue portal-payment.
func TestTimelineWithAPortalEndsWithTheLastPayment(t *testing.T) {
	input := newInput(nil)
	input.HasPortal = true
	isPayment := func(phase Phase) bool { return phase.Name == PhasePayment }
	knownissue.ExpectFailure(t, !slices.ContainsFunc(Analyze(input).Phases, isPayment),
		"a timeline with a portal has no payment phase")
}
