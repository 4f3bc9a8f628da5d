package consensus

import "time"

// uptimeClock returns the monotonic time since a host's start, as a positive number that fits an atomic integer.
type uptimeClock func() time.Duration

func startUptimeClock() uptimeClock {
	start := time.Now()
	return func() time.Duration { return time.Since(start) + 1 }
}
