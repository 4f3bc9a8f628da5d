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
