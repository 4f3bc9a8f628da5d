package cost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProfilesDivideTheCostOfAProof(t *testing.T) {
	const ms = time.Millisecond
	for profile, expected := range map[Profile][]time.Duration{
		"":        {400 * ms, 18900 * ms, 315 * ms, 200 * ms, 700 * ms},
		Default:   {400 * ms, 18900 * ms, 315 * ms, 200 * ms, 700 * ms},
		Expensive: {400 * ms, 15600 * ms, 260 * ms, 1000 * ms, 4000 * ms},
	} {
		m := Model{Total: 20 * time.Second, Profile: profile}
		require.Equal(t, expected, []time.Duration{m.Execute(), m.Leaf(60, 60), m.Leaf(1, 60), m.Join(), m.Wrap()})
	}
}

func TestUnknownProfileIsRefused(t *testing.T) {
	var profile Profile
	require.EqualError(t, profile.UnmarshalText([]byte("cheap")),
		`the proof profile is "cheap", expected default or expensive`)
}

func TestCostCountsOnlyCPUTime(t *testing.T) {
	const cost = 50 * time.Millisecond
	meter := StartMeter()
	defer meter.Stop()
	start := readThreadCPUTime()
	spentBefore := meter.GetCPUTime()
	time.Sleep(cost) // Blocked time must not count toward the cost.
	require.NoError(t, meter.SpendUntil(t.Context(), spentBefore+cost, func(time.Duration) {}))
	require.GreaterOrEqual(t, readThreadCPUTime()-start, cost)
}
