package consensus

import "time"

// MaxTimeLead is how far log time can run past its last committed value, and so the most that an outage takes
// from a challenge window.
const MaxTimeLead = time.Second

// clock is a leader's log time.
type clock struct {
	now time.Duration
	// limit is the cap that has held since the uptime readAt.
	limit, readAt time.Duration
}

func newClock(uptime, committed time.Duration) clock {
	return clock{now: committed, limit: committed + MaxTimeLead, readAt: uptime}
}

// advance adds the elapsed time up to the cap that held meanwhile, so that a late commit makes up no lost time.
func (c *clock) advance(uptime, committed time.Duration) {
	c.now = min(c.now+uptime-c.readAt, c.limit)
	c.limit = committed + MaxTimeLead
	c.readAt = uptime
}

// skip discards the elapsed time.
func (c *clock) skip(uptime time.Duration) { c.readAt = uptime }
