package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockLosesTimePastItsCap(t *testing.T) {
	const ms = time.Millisecond
	c := newClock(0, 5000*ms)
	for _, step := range []struct{ uptime, committed, expected time.Duration }{
		{300 * ms, 5000 * ms, 5300 * ms},
		{time.Hour, 5300 * ms, 6000 * ms}, // The commit arrives after a pause.
		{time.Hour + 100*ms, 5300 * ms, 6100 * ms},
		{2 * time.Hour, 5300 * ms, 6300 * ms},
	} {
		c.advance(step.uptime, step.committed)
		require.Equal(t, step.expected, c.now)
	}
}

func TestTimeCreditStaysWithinThePreviousLeadersCap(t *testing.T) {
	const ms = time.Millisecond
	reading := clockReading{stamp: 5600 * ms, limit: 6000 * ms, arrivedAt: time.Hour}
	require.Equal(t, 100*ms, reading.getTimeCredit(time.Hour+100*ms, reading.stamp))
	require.Equal(t, 400*ms, reading.getTimeCredit(time.Hour+900*ms, reading.stamp))
	require.Zero(t, reading.getTimeCredit(time.Hour+1100*ms, reading.stamp), "an outage")
	require.Zero(t, reading.getTimeCredit(time.Hour+100*ms, 5500*ms), "the entry was replaced")
}
