package timeline

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// In the result of newPortalInput, L1 has the root at deadlineMs, and the portal's delay ends at holdEndMs.
const holdEndMs = deadlineMs + 60*second

func newPortalInput(paymentMs int64, outages ...Outage) Input {
	input := newInput(map[Milestone]int64{Paid: paymentMs})
	input.HasPortal, input.Outages = true, outages
	return input
}

func getLastPhase(input Input) Phase {
	phases := Analyze(input).Phases
	return phases[len(phases)-1]
}

func TestTimelineWithAPortalEndsWithTheLastPayment(t *testing.T) {
	input := newPortalInput(30 * second)
	assert.Equal(t, Phase{Name: PhasePayment, Interval: Interval{holdEndMs, holdEndMs + 30*second, false}},
		getLastPhase(input))

	input.Times[Cleared], input.Times[Paid] = 0, 0
	assert.Equal(t, Phase{Name: PhasePayment, Interval: Interval{holdEndMs, input.NowUnixMs, true}},
		getLastPhase(input))
	assert.False(t, Analyze(input).IsComplete)

	input.LastMilestone = Delivered // The replica knows no finalizer.
	assert.Equal(t, PhaseHold, getLastPhase(input).Name)
}

func TestEpochWithoutWithdrawalsKeepsThePortalsWholeHold(t *testing.T) {
	input := newPortalInput(0)
	input.Times[Cleared], input.Times[Paid] = deadlineMs+second, deadlineMs+second
	assert.Equal(t, Phase{Name: PhasePayment, Interval: Interval{holdEndMs, holdEndMs, false}}, getLastPhase(input))

	input.NowUnixMs = deadlineMs + 2*second
	assert.Equal(t, Phase{Name: PhaseHold, Interval: Interval{deadlineMs, input.NowUnixMs, true}}, getLastPhase(input))
	assert.True(t, Analyze(input).IsComplete)
}

func TestOnlyOutagesDelayAPortalsPayment(t *testing.T) {
	for name, test := range map[string]struct {
		outages  []Outage
		expected []Cause
	}{
		"many withdrawals": {nil, []Cause{}},
		"outage when the payments are due": {
			[]Outage{newOutage(ServiceFinalizer, "", holdEndMs, 25*second)},
			[]Cause{{Kind: CauseStuckFinalizer, DurationMs: 25 * second}},
		},
		"outage when the proofs are due": {
			[]Outage{newOutage(ServiceFinalizer, "", deadlineMs-5*second, 25*second)},
			[]Cause{{Kind: CauseStuckFinalizer, DurationMs: 20 * second}},
		},
		"outage between the proofs and the payments": {
			[]Outage{newOutage(ServiceFinalizer, "", deadlineMs+40*second, 10*second)}, []Cause{},
		},
		"outage of both steps counts once": {
			[]Outage{newOutage(ServiceFinalizer, "", deadlineMs, 80*second)},
			[]Cause{{Kind: CauseStuckFinalizer, DurationMs: 30 * second}},
		},
		"L1 stops the finalizer": {
			[]Outage{
				newOutage(ServiceFinalizer, "", holdEndMs, 25*second), newOutage(ServiceL1, "", holdEndMs, 25*second),
			},
			[]Cause{{Kind: CauseL1Outage, DurationMs: 25 * second}},
		},
		"the portal needs no bridge and no majority": {
			[]Outage{
				newOutage(ServiceBridge, "", holdEndMs, 25*second),
				newOutage(ServiceMajority, "", holdEndMs, 25*second),
			},
			[]Cause{},
		},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, test.expected, Analyze(newPortalInput(30*second, test.outages...)).Causes)
		})
	}
}

func TestRecordThatIsClosedDuringThePortalsHoldHasNoPayment(t *testing.T) {
	input := newPortalInput(30 * second)
	input.Times[Cleared], input.Times[Paid] = 0, 0
	input.OmitFuturePayment(holdEndMs)
	require.Equal(t, PhasePayment, getLastPhase(input).Name, "an overdue payment stays visible")
	input.OmitFuturePayment(holdEndMs - 1)
	assert.Equal(t, PhaseHold, getLastPhase(input).Name)
	assert.True(t, Analyze(input).IsComplete)
}
