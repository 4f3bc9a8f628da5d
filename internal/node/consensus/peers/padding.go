package peers

import "time"

// A path MTU black hole blocks entries and proposals, but passes heartbeats and read requests, so it would cause
// neither an election nor an unready replica. Padded pings make it block the control connection too, as a partition
// does. Each replica pads its own requests, which covers both directions.

const (
	ethernetMTU = 1500
	jumboMTU    = 9216
	// jumboPaddingInterval is long because that padding takes seven packets at ethernetMTU, which delay heartbeats on
	// a lossy link.
	jumboPaddingInterval = 2 * time.Second
)

// paddingSchedule holds the times of the last ping with any padding, and of the last one with that of jumboMTU.
type paddingSchedule struct{ paddedAt, jumboPaddedAt time.Time }

// takeSize returns the padding of a ping that is sent at now. Pings at unreadyPingInterval add no further padding.
func (s *paddingSchedule) takeSize(now time.Time) int {
	switch {
	case now.Sub(s.jumboPaddedAt) >= jumboPaddingInterval:
		s.paddedAt, s.jumboPaddedAt = now, now
		return jumboMTU
	case now.Sub(s.paddedAt) >= pingInterval:
		s.paddedAt = now
		return ethernetMTU
	}
	return 0
}
