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

// clockReading is a lower bound of a leader's clock: the time in an entry, from the entry's arrival on.
type clockReading struct {
	stamp time.Duration
	// limit is at most the cap of that leader's clock at the uptime arrivedAt.
	limit, arrivedAt time.Duration
}

// getTimeCredit returns how far the clock of the previous leader would have run past committed by uptime. It returns 0
// after an outage, whose time is never made up.
func (r clockReading) getTimeCredit(uptime, committed time.Duration) time.Duration {
	elapsed := uptime - r.arrivedAt
	if r.stamp != committed || elapsed > MaxTimeLead {
		return 0
	}
	return min(elapsed, r.limit-committed)
}

// skip discards the elapsed time.
func (c *clock) skip(uptime time.Duration) { c.readAt = uptime }
