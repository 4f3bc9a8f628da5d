package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

// In no case has a majority lost the leader, and in none does a majority find its probes slow.
func TestLeaderThatIsPartlySlowAndPartlyCutOffIsReplaced(t *testing.T) {
	const slow, cut = 1200 * time.Millisecond, time.Minute
	for name, roundTrips := range map[string][]time.Duration{
		"slow toward two followers": {slow, slow, cut, cut},
		"fast toward one follower":  {0, slow, cut, cut},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 5)
			leader, others := cluster.findLeader()
			cluster.setRoundTrip(cut, others[3])
			latencies := runFault(others[0], 3*time.Second, func(elapsed time.Duration) {
				for index, n := range others {
					roundTrip := roundTrips[index]
					if roundTrip == slow { // A step would be a silence.
						roundTrip = newRamp(slow, 500*time.Millisecond)(elapsed)
					}
					cluster.proxies[link{leader, n}].SetDelay(roundTrip / 2)
					cluster.proxies[link{n, leader}].SetDelay(roundTrip / 2)
				}
			})
			require.LessOrEqual(t, slices.Max(latencies), maxWriteLatency)
			require.LessOrEqual(t, latencies[len(latencies)-1], normalWriteLatency)
		})
	}
}
